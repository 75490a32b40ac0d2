package dev.troth.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ProcessEnvironmentTest {
    @TempDir
    Path directory;

    @Test
    void taskThatThrowsHaltsTheProcess() throws IOException, InterruptedException {
        assertThat(startFailingProgram().waitFor()).isEqualTo(ProcessEnvironment.HALT_EXIT_STATUS);
    }

    @Test
    void refusesDataDirectoryThatAnotherProcessUses() throws IOException, InterruptedException {
        try (var _ = createEnvironment(directory)) {
            Process process = startFailingProgram();
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("data_directory=" + directory + ": another process is using it");
            assertThat(process.waitFor()).isEqualTo(1);
        }
    }

    private Process startFailingProgram() throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailingProgram.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
    }

    private static ProcessEnvironment createEnvironment(Path dataDirectory) {
        var identity = CertificateAuthority.create("north").issue("replica-1", List.of("localhost"));
        return new ProcessEnvironment(dataDirectory, identity, "127.0.0.1:0");
    }

    static final class FailingProgram {
        static void main(String[] arguments) throws InterruptedException {
            createEnvironment(Path.of(arguments[0])).createExecutor("test").execute(() -> {
                throw new IllegalStateException("broken invariant");
            });
            new CountDownLatch(1).await();
        }
    }
}
