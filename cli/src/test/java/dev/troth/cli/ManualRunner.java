package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Runs the shell examples of the documentation as they are written, on real processes. It changes only what concurrent
 * runs cannot share: the cluster directory and the ports.
 */
public final class ManualRunner implements AutoCloseable {
    static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
    static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final int DOCUMENTED_BASE_PORT = 7400;
    private static final int PORT_COUNT = 30;
    private static final Duration SCRIPT_TIMEOUT = Duration.ofMinutes(10);

    private final Path directory;
    private final PortRange ports = PortRange.reserve(PORT_COUNT);

    /** Puts a {@code troth} in {@code directory} that runs the classes under test, which Maven has not packaged yet. */
    public ManualRunner(Path directory) throws IOException {
        this.directory = directory;
        Path launcher = Files.writeString(
                directory.resolve("troth"), """
                #!/bin/sh
                exec '%s' --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \\
                  -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Dtroth.warmup=false -cp '%s' dev.troth.cli.Main "$@"
                """.formatted(JAVA, System.getProperty("java.class.path")));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    }

    /** Returns the contents of the page's code blocks that open with {@code ```sh LABEL}. */
    public static List<String> readBlocks(String page, String label) throws IOException {
        return readBlocks(page, "sh", label);
    }

    public static List<String> readBlocks(String page, String language, String label) throws IOException {
        List<String> blocks = Pattern.compile("```" + language + " " + label + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(REPOSITORY.resolve(page)))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(blocks).as("blocks labelled %s in %s", label, page).isNotEmpty();
        return blocks;
    }

    Path getClusterDirectory() {
        return directory.resolve("grid");
    }

    /** Rewrites {@code script} so that no deadline passes between its {@code troth open} and its {@code troth watch}. */
    String addBlockTimeFreeze(String script) throws IOException {
        Path freezeFile = BlockTimeFreeze.getFreezeFile(directory);
        String withAgent = script.contains(" --base-port ")
                ? script.replace(
                        " --base-port ",
                        " --jvm-option=" + BlockTimeFreeze.createJvmOption(directory) + " --base-port ")
                : script;
        return withAgent
                .replace("troth open ", "touch " + freezeFile + "\ntroth open ")
                .replace("troth watch ", "rm " + freezeFile + "\ntroth watch ");
    }

    /** Returns the script's output, and fails if any of its commands does. */
    public String runScript(String script) throws IOException, InterruptedException {
        String localScript = Pattern.compile("\\b74[0-2][0-9]\\b")
                .matcher(script)
                .replaceAll(port ->
                        Integer.toString(Integer.parseInt(port.group()) - DOCUMENTED_BASE_PORT + ports.getBasePort()))
                .replace("/tmp/troth-grid", getClusterDirectory().toString());
        Path outputFile = Files.createTempFile(directory, "output", ".txt");
        var builder = new ProcessBuilder("bash", "-euo", "pipefail", "-c", localScript)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("TROTH_"));
        builder.environment().put("PATH", directory + File.pathSeparator + System.getenv("PATH"));
        Process shell = builder.start();
        if (!shell.waitFor(SCRIPT_TIMEOUT)) {
            shell.descendants().forEach(ProcessHandle::destroyForcibly);
            shell.destroyForcibly();
        }
        int exitStatus = shell.waitFor();
        String output = Files.readString(outputFile);
        assertThat(exitStatus)
                .as("exit status of%n%s%nwhich printed%n%s", localScript, output)
                .isZero();
        return output;
    }

    @Override
    public void close() {
        try (ports) {
            if (Cluster.exists(getClusterDirectory())) {
                Cluster.open(getClusterDirectory()).stop();
            }
        }
    }
}
