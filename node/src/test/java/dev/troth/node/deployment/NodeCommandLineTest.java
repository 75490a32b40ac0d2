package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.LaunchSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandLineTest {
    @Test
    void scalesTheInitialSizesToASmallHeapAndLetsTheUserOverrideThem() throws IOException {
        assertThat(createCommand("1G"))
                .containsSubsequence("-Xms1g", "-Xms256m", "-Xmn64m", "-Xmx1024m", "-Xms700m")
                .noneMatch(argument -> argument.startsWith("#"));
        assertThat(createCommand("4096m"))
                .filteredOn(argument -> argument.startsWith("-Xms"))
                .containsExactly("-Xms1g", "-Xms700m");
    }

    @Test
    void noticesAJarThatWasReplacedWithAnOldTimestamp(@TempDir Path directory) throws IOException {
        Path installedFile = Path.of(System.getProperty("java.home"), "release");
        Path replacedJar =
                Files.setLastModifiedTime(Files.createFile(directory.resolve("a.jar")), FileTime.fromMillis(0));

        assertThat(NodeCommandLine.isUnchangedSinceStart(List.of(installedFile)))
                .isTrue();
        assertThat(NodeCommandLine.isUnchangedSinceStart(List.of(installedFile, replacedJar)))
                .isFalse();
    }

    private static List<String> createCommand(String heap) throws IOException {
        LaunchSettings settings = LaunchSettings.newBuilder()
                .setHeap(heap)
                .addJvmOptions("-Xms700m")
                .build();
        return NodeCommandLine.createProcessBuilder(Path.of("node.json"), settings, 1)
                .command();
    }
}
