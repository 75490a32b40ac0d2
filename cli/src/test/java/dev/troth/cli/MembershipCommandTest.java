package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.PortRange;
import dev.troth.node.deployment.ReplicaDirectory;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.Member;
import dev.troth.proto.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that changes an organization's members and exits with 0 has done what it was asked. */
class MembershipCommandTest {
    private static final String TIMEOUT = " --timeout 2m";

    @AutoClose
    private TemporaryCluster temporary;

    private Cluster cluster;
    private CommandRunner commands;

    @BeforeEach
    void startCluster() throws IOException {
        temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(4)));
        cluster = temporary.getCluster();
        cluster.start();
        commands = new CommandRunner(cluster.getDirectory());
    }

    @Test
    void removesTheReplacedMemberAlthoughTheNewOneHasJoined() {
        String command = "replica add " + getDirectory(3).path() + " --replaces replica-3" + TIMEOUT;

        assertThat(commands.succeed(command)).contains("epoch 1 with replica-1, replica-2, replica-4");
        assertThat(commands.succeed(command)).contains("epoch 1 with replica-1, replica-2, replica-4");
    }

    @Test
    void neverAddsAReplicaWithAKeyThatItHasRetired() {
        ReplicaDirectory directory = getDirectory(3);
        Member initial = directory.readMember();
        commands.succeed("replica rotate-key " + directory.path() + TIMEOUT);
        commands.succeed("replica remove org-01:replica-4" + TIMEOUT);

        assertThat(directory.readMember().getPublicKey()).isNotEqualTo(initial.getPublicKey());
        directory.writeMemberKey(getDirectory(0).readMember().getPublicKey());
        assertThat(commands.run("replica add " + directory.path()).err()).contains("could not sign");
    }

    @Test
    void refusesARetiredKeyFromACopyWithoutPrivateKeys(@TempDir Path copy) throws IOException {
        ReplicaDirectory directory = getDirectory(3);
        Files.copy(directory.getConfigFile(), copy.resolve("node.json"));
        Files.copy(directory.getMemberFile(), copy.resolve("member.json"));
        commands.succeed("replica rotate-key " + directory.path() + TIMEOUT);
        commands.succeed("replica remove org-01:replica-4" + TIMEOUT);

        CommandRunner.Result result = commands.run("replica add " + copy + TIMEOUT);

        assertThat(result.err()).contains("that it has retired");
        assertThat(result.exitStatus()).isNotZero();
    }

    @Test
    void refusesANewReplicaThatReusesAMembersId(@TempDir Path trash) throws IOException {
        ReplicaDirectory directory = getDirectory(3);
        String address = directory.readMember().getUrl().replace("https://", "");
        commands.succeed("replica rotate-key " + directory.path() + TIMEOUT);
        directory.writeMemberKey(getDirectory(0).readMember().getPublicKey());
        // The directory has the member's key, although its member.json is outdated.
        commands.succeed("replica add " + directory.path() + TIMEOUT);
        cluster.stop(List.of(cluster.getReplicas().get(3)));
        Files.move(directory.path(), trash.resolve("replica-4"));
        CommandRunner.Result created =
                CommandRunner.runExactly("replica create " + directory.path() + " --address " + address);
        assertThat(created.exitStatus()).as("%s", created).isZero();

        CommandRunner.Result result = commands.run("replica add " + directory.path() + TIMEOUT);

        assertThat(result.err()).contains("replica=replica-4 is already a member", "needs a new id");
        assertThat(result.exitStatus()).isNotZero();
    }

    /** The first replica, which a client asks first, is cut off from its group while it runs. */
    @Test
    void rejectsAnOutdatedKeyBackupWhileAReplicaIsCutOff(@TempDir Path files) throws IOException {
        Path passphrase = Files.writeString(files.resolve("passphrase"), "a passphrase of over 20 characters");
        String arguments = files.resolve("keys") + " --passphrase-file " + passphrase;
        CommandRunner.runExactly("backup create-keys " + getDirectory(1).path() + " " + arguments);
        assertThat(commands.succeed("backup verify-keys " + arguments + TIMEOUT))
                .contains("key epoch 0");
        try (PortRange ports = PortRange.reserve(2)) {
            cluster.stop(cluster.getReplicas().subList(0, 1));
            NodeConfig config = getDirectory(0).readConfig();
            ConfigFiles.writePublic(
                    getDirectory(0).getConfigFile(),
                    config.toBuilder().setPeerListenAddress("127.0.0.1:" + ports.getBasePort()));
            int peerPort = URI.create("tcp://" + config.getPeerListenAddress()).getPort();
            try (var _ = new PortForwarder(peerPort, ports.getBasePort())) {
                cluster.start();
            }
            commands.succeed("replica rotate-key " + getDirectory(1).path() + TIMEOUT);

            CommandRunner.Result result = commands.run("backup verify-keys " + arguments + TIMEOUT);

            assertThat(result.err()).contains("lacks the signing key of key epoch 1");
            assertThat(result.exitStatus()).isNotZero();
        }
    }

    /** A member votes until the replica that was added before its removal has caught up. */
    @Test
    void repeatedRemovalWaitsWhileTheFormerMemberVotes() {
        Path added = cluster.getDirectory().resolve("org-01/replica-4");
        commands.succeed("replica remove org-01:replica-4" + TIMEOUT);
        cluster.stop(List.of(cluster.getReplicas().get(3)));
        commands.succeed("replica add " + added + TIMEOUT);
        String command = "replica remove org-01:replica-3 --timeout 3s";

        // On a busy machine, an attempt can also time out before it has reached the organization.
        for (int loggedCount = 0, attempt = 0; loggedCount < 2; attempt++) {
            CommandRunner.Result result = commands.run(command);
            assertThat(result.exitStatus()).as("%s", result).isEqualTo(ExitStatus.UNKNOWN_RESULT);
            assertThat(attempt).isLessThan(40);
            loggedCount += result.err().contains("epoch=3 is logged") ? 1 : 0;
        }
        cluster.startReplica("org-01", "replica-4");

        assertThat(commands.succeed("replica remove org-01:replica-3" + TIMEOUT))
                .contains("epoch 3");
        assertThat(commands.succeed("replica remove org-01:replica-3" + TIMEOUT))
                .contains("epoch 3");
        assertThat(commands.run("replica remove org-01:replica-33" + TIMEOUT).err())
                .contains("is not one of");
    }

    @Test
    void repeatsTheRemovalOfAReplicaThatNoFileLists(@TempDir Path trash) throws IOException {
        Path added = cluster.getDirectory().resolve("org-01/replica-5");
        try (PortRange ports = PortRange.reserve(2)) {
            assertThat(CommandRunner.runExactly(
                                    "replica create " + added + " --address 127.0.0.1:" + ports.getBasePort())
                            .exitStatus())
                    .isZero();
            commands.succeed("replica add " + added + TIMEOUT);
            commands.succeed("replica remove org-01:replica-5" + TIMEOUT);
        }
        Files.move(added, trash.resolve("replica-5"));

        assertThat(commands.succeed("replica remove org-01:replica-5" + TIMEOUT))
                .contains("epoch 2");
    }

    private ReplicaDirectory getDirectory(int index) {
        return cluster.getReplicas().get(index).getDirectory();
    }
}
