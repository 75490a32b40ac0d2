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
    void putsTheUsersOptionsAfterTheBuiltInOnes() throws IOException {
        assertThat(createCommand("256m"))
                .containsSubsequence("-Xms1g", "-Xmx256m", "-Xms256m", "-Xms700m")
                .noneMatch(argument -> argument.startsWith("#"));
    }

    @Test
    void loadsNoMachineCodeFromACacheThatAnotherProcessorMayHaveRecorded() throws IOException {
        assertThat(createCommand("256m"))
                .containsSubsequence("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching");
    }

    @Test
    void startsWithAStatedHeapUpToTheReplicasShareOfMemory() {
        assertThat(NodeCommandLine.listHeapOptions("4G", 5_000)).containsExactly("-Xmx4096m", "-Xms4096m", "-Xmn384m");
        assertThat(NodeCommandLine.listHeapOptions("4g", 256)).containsExactly("-Xmx4096m", "-Xms256m", "-Xmn64m");
    }

    @Test
    void startsWithAQuarterOfADefaultHeapButAtLeast192Mib() {
        assertThat(NodeCommandLine.listHeapOptions("", 8_192)).containsExactly("-Xmx8192m", "-Xmn384m");
        assertThat(NodeCommandLine.listHeapOptions("", 256)).containsExactly("-Xmx256m", "-Xms192m", "-Xmn48m");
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
