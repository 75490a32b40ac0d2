package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Federation;
import dev.troth.proto.LaunchSettings;
import dev.troth.proto.Organization;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterTest {
    @TempDir
    Path directory;

    @Test
    void spreadsEachOrganizationOverDistinctHostsAndPorts() {
        var spec = new ClusterSpec(4, List.of(3, 4, 5), 7400, List.of("h0", "h1", "h2", "h3", "h4"), Rules.NEWEST);

        Cluster cluster = Cluster.create(directory, spec);

        assertThat(cluster.getOrganizations())
                .extracting(organization -> organization.replicas().size())
                .containsExactly(3, 4, 5, 3);
        assertThat(cluster.getOrganizations())
                .allSatisfy(organization -> assertThat(organization.replicas())
                        .extracting(replica -> replica.getAddress().host())
                        .doesNotHaveDuplicates());
        assertThat(cluster.getReplicas())
                .extracting(replica -> replica.getAddress().apiPort())
                .doesNotHaveDuplicates();
        assertThat(cluster.getHosts())
                .allSatisfy(host -> assertThat(cluster.getReplicasOnHost(host)).hasSize(3));
    }

    @Test
    void refusesFewerHostsThanReplicas() {
        assertThatThrownBy(() -> new ClusterSpec(2, List.of(3), 7400, List.of("h0", "h1"), Rules.NEWEST))
                .hasMessageContaining("at least 3 distinct hosts");
    }

    @Test
    void keepsEverySecretInAFileOfMode0600() throws IOException {
        Cluster cluster = Cluster.create(directory, new ClusterSpec(1, List.of(3)));
        String token = cluster.getOrganizations().getFirst().adminToken();

        try (Stream<Path> files = Files.walk(directory)) {
            assertThat(files.filter(Files::isRegularFile)
                            .filter(file -> ConfigFiles.read(file).contains("PRIVATE KEY")
                                    || ConfigFiles.read(file).contains(token)))
                    .hasSize(9)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------"));
        }
    }

    @Test
    void neverOverwritesKeys() {
        Federation federation =
                Cluster.create(directory, new ClusterSpec(1, List.of(3))).getFederation();

        assertThatThrownBy(() -> Cluster.create(directory, new ClusterSpec(1, List.of(3))))
                .hasMessageContaining("not empty");
        assertThat(Cluster.open(directory).getFederation()).isEqualTo(federation);
    }

    @Test
    void doesNotSignalAProcessThatReusedAPid() throws Exception {
        Cluster cluster = Cluster.create(directory, new ClusterSpec(1, List.of(3)));
        ClusterReplica replica = cluster.getReplicas().getFirst();
        Process unrelated = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(replica.getDirectory().path().resolve("node.pid"), unrelated.pid() + "\n");

            cluster.stop();
            replica.kill();

            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly().waitFor();
        }
    }

    @Test
    void reportsWhyAReplicaExited() throws IOException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(3)))) {
            Cluster cluster = temporary.getCluster();
            cluster.setLaunchSettings(LaunchSettings.newBuilder()
                    .addJvmOptions("-XX:+NoSuchOption")
                    .build());

            assertThatThrownBy(cluster::start).hasMessageContainingAll("has exited", "NoSuchOption");
        }
    }

    @Test
    void assemblesTheSameFederationInAnyOrder() {
        Federation federation =
                Cluster.create(directory, new ClusterSpec(3, List.of(3))).getFederation();
        List<Organization> organizations = federation.getOrganizationsList();

        assertThat(Federations.assemble(federation.getId(), Rules.DEFAULT, organizations.reversed()))
                .isEqualTo(federation);
        assertThatThrownBy(() -> Federations.assemble(
                        "grid", Rules.NEWEST, List.of(organizations.getFirst(), organizations.getFirst())))
                .hasMessageContaining("appears twice");
    }

    @Test
    void refusesToAssembleAFederationWithATruncatedCa() {
        Organization valid = Cluster.create(directory, new ClusterSpec(1, List.of(3)))
                .getFederation()
                .getOrganizations(0);
        String truncated = valid.getCaCertificate().substring(0, 200);

        for (String pem : List.of(truncated, valid.getCaCertificate() + truncated)) {
            List<Organization> organizations =
                    List.of(valid.toBuilder().setCaCertificate(pem).build());
            assertThatThrownBy(() -> Federations.assemble("grid", Rules.NEWEST, organizations))
                    .hasMessageContaining("ca_certificate of org-01 is not a PEM X.509 certificate");
        }
    }
}
