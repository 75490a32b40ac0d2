package dev.troth.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.process.ProcessEnvironment;
import dev.troth.node.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** It is in this module because it needs the command's logging configuration. */
@Timeout(60)
class HaltLogTest {
    @Test
    void lastLineGivesTheCauseWhileAnotherThreadLogs(@TempDir Path directory) throws IOException {
        Process process = startProgram(directory, "unblocked");

        assertThat(process.inputReader(UTF_8).lines().toList().getLast())
                .contains("halting the replica", "broken invariant");
    }

    @Test
    void haltsWhileNobodyReadsTheOutput(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = startProgram(directory, "blocked");
        try {
            assertThat(process.waitFor()).isEqualTo(ProcessEnvironment.HALT_EXIT_STATUS);
        } finally {
            process.destroyForcibly();
        }
    }

    private static Process startProgram(Path directory, String outputState) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        // Without the launcher's options, the JVM itself writes warnings to the blocked output.
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HaltingProgram.class.getName(),
                        directory.toString(),
                        outputState)
                .redirectErrorStream(true)
                .start();
    }

    static final class HaltingProgram {
        static void main(String[] arguments) {
            if (arguments[1].equals("blocked")) {
                // This exceeds the capacity of a pipe.
                LoggerFactory.getLogger(HaltingProgram.class).warn("{}", "x".repeat(2 << 20));
            }
            var identity = CertificateAuthority.create("north").issue("replica-1", List.of("localhost"));
            new ProcessEnvironment(Path.of(arguments[0]), Path.of(arguments[0], "host"), identity, "127.0.0.1:0")
                    .createExecutor("test")
                    .execute(() -> {
                        throw new IllegalStateException("broken invariant");
                    });
            while (true) {
                LoggerFactory.getLogger(HaltingProgram.class).warn("unrelated {}", System.nanoTime());
            }
        }
    }
}
