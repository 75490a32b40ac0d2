package dev.troth.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Installs release archives as the manual does, and runs their launcher on a {@code java} that prints its input. */
class LauncherTest {
    private static final List<String> SDK_MODULES = List.of("client", "ledger", "protocol");

    @TempDir
    Path directory;

    private Path installation;

    @BeforeEach
    void createJavaHome() throws IOException {
        installation = Files.createDirectory(directory.resolve("opt"));
        Path java = Files.createDirectories(directory.resolve("jdk/bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nprintf '%s\\n' \"$CLASSPATH\" \"$@\"\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        Files.writeString(directory.resolve("jdk/release"), "JAVA_VERSION=\"25\"\n");
    }

    @Test
    void runsOnlyTheReleaseThatWasUnpackedLast() throws Exception {
        // The layout of release 0.1.0.
        Files.createFile(Files.createDirectory(installation.resolve("lib")).resolve("troth-cli-0.1.0.jar"));

        installRelease("0.3.0", "netty-1.jar");
        assertThat(listClassPath()).containsExactly("netty-1.jar", "troth-cli-0.3.0.jar");

        installRelease("0.3.0", "netty-2.jar");
        assertThat(listClassPath()).containsExactly("netty-2.jar", "troth-cli-0.3.0.jar");

        installRelease("0.2.0", "netty-1.jar");
        assertThat(listClassPath()).containsExactly("netty-1.jar", "troth-cli-0.2.0.jar");
    }

    @Test
    void appendsOnlyTheTestToolsOfTheCurrentBuild() throws Exception {
        installRelease("0.4.0", "netty-1.jar");
        assertThat(listClassPath("bench")).containsExactly("netty-1.jar", "troth-cli-0.4.0.jar");

        unpackArchive(directory.resolve("troth-0.4.0-testtools.tar.gz").toString());
        assertThat(listClassPath("bench")).containsExactly("netty-1.jar", "troth-cli-0.4.0.jar", "troth-checker.jar");
        assertThat(listClassPath("node")).containsExactly("netty-1.jar", "troth-cli-0.4.0.jar");
        assertThat(listClassPath("audit", "export")).containsExactly("netty-1.jar", "troth-cli-0.4.0.jar");

        installRelease("0.4.0", "netty-2.jar");
        assertThat(listClassPath("bench")).containsExactly("netty-2.jar", "troth-cli-0.4.0.jar");
    }

    @Test
    void containsTheSdkAsAMavenRepositoryAndItsSchemas() throws Exception {
        installRelease("0.4.0", "netty-1.jar");

        Path repository = installation.resolve("sdk/maven/dev/troth");
        assertThat(repository.resolve("troth/0.4.0/troth-0.4.0.pom")).isNotEmptyFile();
        for (String module : SDK_MODULES) {
            String prefix = "troth-%1$s/0.4.0/troth-%1$s-0.4.0".formatted(module);
            assertThat(repository.resolve(prefix + ".pom")).content().contains("<artifactId>troth-" + module);
            // The SHA-1 of an empty file.
            assertThat(repository.resolve(prefix + ".jar.sha1")).hasContent("da39a3ee5e6b4b0d3255bfef95601890afd80709");
        }
        assertThat(installation.resolve("sdk/proto/troth/v1/api.proto")).isNotEmptyFile();
    }

    /** Otherwise the driver extracts its library, which fails if the temporary directory is read-only or has noexec. */
    @Test
    void loadsSqlitesLibraryFromTheRelease() throws Exception {
        installRelease("0.5.0", "netty-1.jar");

        assertThat(runLauncher(Map.of(), "history", "rounds"))
                .contains("-Dorg.sqlite.lib.path="
                        + installation.resolve("lib/current").toRealPath());
    }

    @Test
    void containsTheTargetOfEveryRelativeLink() throws Exception {
        installRelease("0.4.0", "netty-1.jar");

        assertThat(installation.resolve("docs/guarantees.md")).isNotEmptyFile();
        assertThat(MarkdownLinks.findBrokenLinks(installation)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TROTH_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
    void selectsACollectorOnlyIfTheUserSelectsNone(String variable) throws Exception {
        installRelease("0.2.0", "netty-1.jar");
        Map<String, String> withCollector = Map.of(variable, "-Xss1m -XX:+UseG1GC");
        Map<String, String> withoutCollector = Map.of(variable, "-XX:+UseCompressedOops -XX:MaxGCPauseMillis=5");

        assertThat(runLauncher(withCollector, "--version")).doesNotContain("-XX:+UseSerialGC");
        assertThat(runLauncher(withCollector, "bench", "growth")).doesNotContain("-XX:+UseParallelGC");
        assertThat(runLauncher(withoutCollector, "--version")).contains("-XX:+UseSerialGC");
        assertThat(runLauncher(withoutCollector, "bench", "growth")).contains("-XX:+UseParallelGC");
    }

    private void installRelease(String version, String dependencyName) throws Exception {
        Path libraries = Files.createTempDirectory(directory, "lib");
        for (String name : List.of("troth-cli-" + version + ".jar", dependencyName, "libnative.so")) {
            Files.createFile(libraries.resolve(name));
        }
        for (String module : SDK_MODULES) {
            Files.createFile(libraries.resolve("troth-" + module + "-" + version + ".jar"));
        }
        Files.createFile(Files.createDirectory(libraries.resolve("testtools")).resolve("troth-checker.jar"));
        String script = ManualRunner.REPOSITORY.resolve("deploy/write-archive").toString();
        String archive = runCommand(Map.of(), List.of(script, version, libraries.toString(), directory.toString()))
                .getFirst();
        unpackArchive(archive);
    }

    private void unpackArchive(String archive) throws Exception {
        runCommand(Map.of(), List.of("tar", "-xzf", archive, "-C", installation.toString(), "--strip-components=1"));
    }

    /** Omits the SDK's jars. */
    private List<String> listClassPath(String... arguments) throws Exception {
        return Stream.of(runLauncher(Map.of(), arguments).getFirst().split(":", -1))
                .map(entry -> Path.of(entry).getFileName().toString())
                .filter(name -> SDK_MODULES.stream().noneMatch(module -> name.startsWith("troth-" + module)))
                .toList();
    }

    private List<String> runLauncher(Map<String, String> variables, String... arguments) throws Exception {
        Map<String, String> environment = new HashMap<>(variables);
        environment.put("JAVA_HOME", directory.resolve("jdk").toString());
        return runCommand(
                environment,
                Stream.concat(Stream.of(installation.resolve("troth").toString()), Stream.of(arguments))
                        .toList());
    }

    private static List<String> runCommand(Map<String, String> variables, List<String> command) throws Exception {
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment().putAll(variables);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("exit status of %s: %s", command, output)
                .isZero();
        return output.lines().toList();
    }
}
