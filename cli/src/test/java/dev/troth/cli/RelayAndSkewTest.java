package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.Federation;
import dev.troth.proto.LaunchSettings;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real processes, of which org-01 and org-02 cannot resolve each other's hosts. Every clock of org-02 is behind, and one
 * of org-01 is far ahead.
 */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class RelayAndSkewTest {
    private static final Duration ORGANIZATION_OFFSET = Duration.ofMinutes(-1);
    private static final Duration REPLICA_OFFSET = Duration.ofMinutes(30);
    private static final long TOLERANCE_MILLIS = 10_000;
    private static final Map<String, String> RESOLVABLE_HOSTS = Map.of(
            "org-01", "org-01.test org-03.test",
            "org-02", "org-02.test org-03.test",
            "org-03", "org-01.test org-02.test org-03.test");

    @TempDir
    Path directory;

    @Test
    void roundFinalizesThroughARelayByTheMajorityOfItsHomesClocks() throws IOException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(3, List.of(3)));
                var monitor = new ClusterMonitor(temporary.getCluster())) {
            Cluster cluster = temporary.getCluster();
            assignPeerHostNames(cluster);
            for (ClusterReplica replica : cluster.getReplicas()) {
                launchReplica(cluster, replica);
            }
            cluster.start();
            var commands = new CommandRunner(cluster.getDirectory());

            commands.succeed("resource put org-02:plant --capacity 40MW");
            commands.succeed("open org-01:round --target 40MW --deadline +8s --window +1h/1h");
            commands.succeed("pledge org-01:round org-02:pledge --resource org-02:plant --power 40MW");

            assertThat(commands.succeed("watch org-01:round --organization org-02"))
                    .containsIgnoringCase("finalized");
            assertThat(commands.succeed("effects --resource org-02:plant")).contains("delivers 40 MW");
            ReplicaStatus home = monitor.fetchStatuses(
                            cluster.getOrganization("org-01").replicas())
                    .getFirst();
            assertThat(home.getBlockTimeMillis()).isLessThan(System.currentTimeMillis() + TOLERANCE_MILLIS);
            assertThat(home.getClockSkewMillis()).isCloseTo(REPLICA_OFFSET.toMillis(), within(TOLERANCE_MILLIS));
            assertThat(findPeer(home, "org-02").getRelayId()).isEqualTo("org-03");
            assertThat(findPeer(home, "org-02").getClockSkewMillis())
                    .isCloseTo(ORGANIZATION_OFFSET.toMillis(), within(TOLERANCE_MILLIS));
            ReplicaStatus participant = monitor.fetchStatuses(
                            cluster.getOrganization("org-02").replicas())
                    .getFirst();
            assertThat(findPeer(participant, "org-01").getRelayId()).isEqualTo("org-03");
        }
    }

    private static void assignPeerHostNames(Cluster cluster) {
        Federation.Builder federation = cluster.getFederation().toBuilder();
        for (Organization.Builder organization : federation.getOrganizationsBuilderList()) {
            organization
                    .getKeySetBuilder()
                    .getMembersBuilderList()
                    .forEach(member -> member.setPeerAddress(member.getPeerAddress()
                            .replace(ClusterSpec.LOOPBACK_HOST, organization.getId() + ".test")));
        }
        ConfigFiles.writePublic(cluster.getFederationFile(), federation);
    }

    private void launchReplica(Cluster cluster, ClusterReplica replica) throws IOException {
        String organizationId = replica.getOrganizationId();
        Path hostsFile = Files.writeString(
                Files.createTempFile(directory, "hosts", ""),
                ClusterSpec.LOOPBACK_HOST + " " + RESOLVABLE_HOSTS.get(organizationId));
        LaunchSettings original = cluster.getLaunchSettings();
        LaunchSettings.Builder settings = original.toBuilder().addJvmOptions("-Djdk.net.hosts.file=" + hostsFile);
        if (organizationId.equals("org-02")) {
            settings.addJvmOptions(ClockOffsetAgent.createJvmOption(directory, ORGANIZATION_OFFSET));
        } else if (replica.equals(cluster.getReplicas().getFirst())) {
            settings.addJvmOptions(ClockOffsetAgent.createJvmOption(directory, REPLICA_OFFSET));
        }
        cluster.setLaunchSettings(settings.build());
        cluster.launch(List.of(replica));
        cluster.setLaunchSettings(original);
    }

    private static PeerStatus findPeer(ReplicaStatus status, String organizationId) {
        return status.getPeersList().stream()
                .filter(peer -> peer.getOrganizationId().equals(organizationId))
                .findFirst()
                .orElseThrow();
    }
}
