package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ReplicaDirectory;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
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

    /** Expected failure: the retired key should be refused. */
    @Test
    @Tag("known-issue")
    void addsARetiredKeyFromACopyWithoutPrivateKeys(@TempDir Path copy) throws IOException {
        ReplicaDirectory directory = getDirectory(3);
        Files.copy(directory.getConfigFile(), copy.resolve("node.json"));
        Files.copy(directory.getMemberFile(), copy.resolve("member.json"));
        String retiredKey = Base64.getEncoder()
                .encodeToString(directory.readMember().getPublicKey().toByteArray());
        commands.succeed("replica rotate-key " + directory.path() + TIMEOUT);
        commands.succeed("replica remove org-01:replica-4" + TIMEOUT);

        assertThat(commands.succeed("replica add " + copy + " --json" + TIMEOUT))
                .contains(retiredKey);
    }

    private ReplicaDirectory getDirectory(int index) {
        return cluster.getReplicas().get(index).getDirectory();
    }
}
