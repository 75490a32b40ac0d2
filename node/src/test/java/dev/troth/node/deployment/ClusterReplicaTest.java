package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A launch may directly follow a kill or a stop. It skips a replica that is running, and needs its lock. */
@Timeout(60)
class ClusterReplicaTest {
    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    private ClusterReplica replica;

    @BeforeEach
    void createReplica() {
        replica = Cluster.create(directory, new ClusterSpec(1, List.of(3)))
                .getReplicas()
                .getFirst();
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(Process::destroyForcibly);
    }

    @Test
    void isNotRunningAfterAKillAlthoughTheJvmHasNotReapedIt() throws IOException {
        replica.recordProcess(new UnreapedProcess(startProcess("sleep", "60")));
        assertThat(replica.isRunning()).isTrue();

        replica.kill();

        assertThat(replica.isRunning()).isFalse();
    }

    @Test
    void isNotRunningAfterAStopAlthoughTheJvmHasNotReapedIt() throws IOException {
        replica.recordProcess(new UnreapedProcess(startProcess("sleep", "60")));

        replica.stop(Duration.ofSeconds(10));

        assertThat(replica.isRunning()).isFalse();
    }

    @Test
    void holdsNoLockAfterAKillAlthoughItsMemoryTakesLongToFree() throws IOException {
        String lockFile = directory.resolve("lock").toString();
        Process process =
                startProcess("flock", "--no-fork", lockFile, "dd", "if=/dev/zero", "bs=512M", "iflag=fullblock");
        // The first byte arrives once the whole buffer is resident.
        assertThat(process.getInputStream().read()).isZero();
        String lockOwner = " WRITE " + process.pid() + " ";
        assertThat(Files.readString(Path.of("/proc/locks"))).contains(lockOwner);
        replica.recordProcess(process);

        replica.kill();

        assertThat(Files.readString(Path.of("/proc/locks"))).doesNotContain(lockOwner);
    }

    @Test
    void stopsAPausedProcessWithoutWaitingForTheGracePeriod() throws IOException, InterruptedException {
        Process process = startProcess("sh", "-c", "trap : TERM; kill -STOP $$");
        while (!Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("(stopped)")) {
            Thread.sleep(10);
        }
        replica.recordProcess(process);

        replica.stop(Duration.ofMinutes(2));

        assertThat(replica.isRunning()).isFalse();
    }

    private Process startProcess(String... command) throws IOException {
        processes.add(new ProcessBuilder(command).start());
        return processes.getLast();
    }

    /** A child whose exit the JVM's reaper thread has not yet reported. */
    private static final class UnreapedProcess extends Process {
        private final Process delegate;

        UnreapedProcess(Process delegate) {
            this.delegate = delegate;
        }

        @Override
        public int exitValue() {
            throw new IllegalThreadStateException("the process has not been reaped");
        }

        @Override
        public ProcessHandle toHandle() {
            return delegate.toHandle();
        }

        @Override
        public int waitFor() throws InterruptedException {
            return delegate.waitFor();
        }

        @Override
        public void destroy() {
            delegate.destroy();
        }

        @Override
        public OutputStream getOutputStream() {
            return delegate.getOutputStream();
        }

        @Override
        public InputStream getInputStream() {
            return delegate.getInputStream();
        }

        @Override
        public InputStream getErrorStream() {
            return delegate.getErrorStream();
        }
    }
}
