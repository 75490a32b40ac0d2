package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open faults of a deployment's files. Each test passes only while its fault exists. */
@Tag("known-issue")
class DeploymentKnownIssueTest {
    @TempDir
    Path directory;

    @Test
    void refusesToStartWithATruncatedOwnerFile() throws IOException {
        Cluster cluster = Cluster.create(directory.resolve("cluster"), new ClusterSpec(1, List.of(3)));
        var files =
                new ReplicaFiles(cluster.getReplicas().getFirst().getDirectory().getConfigFile());
        files.claimDataDirectory();
        Path ownerFile = files.getDataDirectory().resolve("owner.json");

        Files.writeString(ownerFile, Files.readString(ownerFile).substring(0, 40));

        // Expected failure: the replica should recover, as it does from other damage to its data directory.
        assertThatThrownBy(files::claimDataDirectory).hasMessageContainingAll("owner.json", "JSON");
    }

    /** {@code troth cluster start} calls {@link FirstStartPermit#adoptCopy}. */
    @Test
    void authorizesTwoFirstStartsIfAnUnusedClusterIsCopied(@TempDir Path copyDirectory) throws IOException {
        var original = new FirstStartPermit(directory);
        original.createFile();
        Files.copy(directory.resolve("first-start"), copyDirectory.resolve("first-start"));
        var copy = new FirstStartPermit(copyDirectory);

        copy.adoptCopy();

        // Expected failure: only one of the permits should be valid, so that only one history can begin.
        assertThat(List.of(original, copy)).allMatch(FirstStartPermit::isValid);
    }
}
