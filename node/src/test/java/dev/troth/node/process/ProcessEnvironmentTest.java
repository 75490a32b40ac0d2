package dev.troth.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.node.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ProcessEnvironmentTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"invariant, 70", "corruption, 75", "memory, 75"})
    void taskThatThrowsHaltsTheProcess(String failure, int expectedStatus) throws IOException, InterruptedException {
        assertThat(startFailingProgram(failure).waitFor()).isEqualTo(expectedStatus);
    }

    @Test
    void waitsForTheLockOfAProcessThatExits() throws Exception {
        Process holder = startFailingProgram("none");
        var lock = new FutureTask<FileChannel>(() -> ProcessEnvironment.lockDirectory(directory));
        try {
            assertThat(holder.inputReader(UTF_8).lines().anyMatch("locked"::equals))
                    .isTrue();
            Thread waiter = Thread.ofPlatform().start(lock);
            while (!lock.isDone() && waiter.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
            }
        } finally {
            holder.destroyForcibly();
        }
        try (FileChannel file = lock.get()) {
            assertThat(file.isOpen()).isTrue();
        }
    }

    @Test
    void refusesDataDirectoryThatAnotherProcessUses() throws IOException, InterruptedException {
        try (var _ = createEnvironment(directory)) {
            Process process = startFailingProgram("invariant");
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("data_directory=" + directory + ": another process is using it");
            assertThat(process.waitFor()).isEqualTo(1);
        }
    }

    /** A replica starts again in the same process after it has discarded a corrupt state. */
    @Test
    void releasesTheMembershipLockOnClose() {
        Path lockFile = directory.resolve("membership.lock");
        try (var environment = createEnvironment(directory)) {
            environment.lockMembershipRecord(lockFile);
        }
        try (var environment = createEnvironment(directory)) {
            assertThatCode(() -> environment.lockMembershipRecord(lockFile)).doesNotThrowAnyException();
        }
    }

    @Test
    void keepsTheHostDirectoryIdUntilItsFilesAreRestoredFromACopy() throws IOException {
        String expectedId;
        try (var environment = createEnvironment(directory)) {
            expectedId = environment.getHostDirectoryId();
        }
        Path marker;
        try (Stream<Path> paths = Files.walk(directory)) {
            marker = paths.filter(path -> path.endsWith("marker")).findFirst().orElseThrow();
        }
        Files.setPosixFilePermissions(marker, PosixFilePermissions.fromString("rw-------"));

        try (var environment = createEnvironment(directory)) {
            assertThat(environment.getHostDirectoryId()).isEqualTo(expectedId);
            Path backup = Files.copy(marker, marker.resolveSibling("backup"), StandardCopyOption.COPY_ATTRIBUTES);
            Files.move(backup, marker, StandardCopyOption.REPLACE_EXISTING);
            assertThat(environment.getHostDirectoryId()).isNotEqualTo(expectedId);
        }
    }

    private Process startFailingProgram(String failure) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailingProgram.class.getName(),
                        directory.toString(),
                        failure)
                .redirectErrorStream(true)
                .start();
    }

    private static ProcessEnvironment createEnvironment(Path dataDirectory) {
        var identity = CertificateAuthority.create("north").issue("replica-1", List.of("localhost"));
        return new ProcessEnvironment(dataDirectory, dataDirectory.resolve("host"), identity, "127.0.0.1:0");
    }

    static final class FailingProgram {
        static void main(String[] arguments) throws InterruptedException {
            createEnvironment(Path.of(arguments[0])).createExecutor("test").execute(() -> {
                switch (arguments[1]) {
                    case "none" -> System.out.println("locked");
                    case "memory" -> throw new OutOfMemoryError("direct memory");
                    case "corruption" ->
                        throw new CompletionException(new RecoverableCorruptionException("bad checksum", null));
                    default -> throw new IllegalStateException("broken invariant");
                }
            });
            new CountDownLatch(1).await();
        }
    }
}
