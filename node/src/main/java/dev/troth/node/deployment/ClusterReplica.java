package dev.troth.node.deployment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.troth.proto.LaunchSettings;
import dev.troth.proto.Member;
import dev.troth.proto.NodeConfig;
import dev.troth.protocol.Identifiers;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One replica of a cluster directory, and its process on this host. */
public final class ClusterReplica {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    private final String organizationId;
    private final ReplicaDirectory directory;
    private final Member member;
    private final ReplicaAddress address;
    /** Cleared once the process has exited, because it counts as alive until another thread has reaped it. */
    private volatile @Nullable Process child;

    ClusterReplica(String organizationId, ReplicaDirectory directory) {
        this.organizationId = organizationId;
        this.directory = directory;
        this.member = directory.readMember();
        this.address = directory.getAddress();
    }

    public String getOrganizationId() {
        return organizationId;
    }

    public String getId() {
        return member.getId();
    }

    public String getUrl() {
        return member.getUrl();
    }

    public ReplicaAddress getAddress() {
        return address;
    }

    public ReplicaDirectory getDirectory() {
        return directory;
    }

    public Path getDataDirectory() {
        return directory.getDataDirectory();
    }

    public Path getLogFile() {
        return directory.path().resolve("node.log");
    }

    /** Returns the process only if it runs this replica's configuration, whatever the pid file says. */
    public Optional<ProcessHandle> findProcess() {
        Process process = child;
        if (process != null && process.isAlive()) {
            // A child's command line is briefly unreadable while it calls exec.
            return Optional.of(process.toHandle());
        }
        return findRecordedProcess().filter(handle -> NodeCommandLine.runsConfig(handle, directory.getConfigFile()));
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Sends SIGKILL, as in a crash, and returns when the process has exited. */
    public void kill() {
        findProcess().ifPresent(process -> {
            process.destroyForcibly();
            if (!awaitExit(process, EXIT_TIMEOUT)) {
                throw new DeploymentException(this + " (pid " + process.pid() + ") did not exit after SIGKILL");
            }
            child = null;
        });
    }

    /** Sends SIGTERM, then SIGKILL if the process is paused or outlasts {@code gracePeriod}. */
    void stop(Duration gracePeriod) {
        findProcess().ifPresent(process -> {
            process.destroy();
            if (hasStatusLines(process, "State:\tT (stopped)") || !awaitExit(process, gracePeriod)) {
                kill();
            }
            child = null;
        });
    }

    void limitRulesVersion(int version) {
        if (directory.readConfig().getMaxRulesVersion() == 0) {
            overrideConfig(NodeConfig.newBuilder().setMaxRulesVersion(version).build());
        }
    }

    /** It takes effect at the next start. */
    public void setPledgeMemoryGib(int gib) {
        overrideConfig(NodeConfig.newBuilder().setPledgeMemoryGib(gib).build());
    }

    /** Replaces the fields of {@code node.json} that are set in {@code overrides}. */
    void overrideConfig(NodeConfig overrides) {
        if (!overrides.equals(NodeConfig.getDefaultInstance())) {
            ConfigFiles.writePublic(
                    directory.getConfigFile(),
                    directory.readConfig().toBuilder().mergeFrom(overrides));
        }
    }

    void launch(LaunchSettings settings, int colocatedCount) {
        // A killed predecessor loses its command line before it releases its ports.
        findRecordedProcess()
                .filter(process -> process.info().commandLine().isEmpty())
                .ifPresent(process -> awaitExit(process, EXIT_TIMEOUT));
        overrideConfig(NodeConfig.newBuilder()
                .setMinBlockIntervalMillis(Math.max(0, settings.getMinBlockIntervalMillis()))
                .setMaxRulesVersion(settings.getMaxRulesVersion())
                .build());
        try {
            Process process = NodeCommandLine.createProcessBuilder(directory.getConfigFile(), settings, colocatedCount)
                    .directory(directory.path().toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                    .start();
            recordProcess(process);
        } catch (IOException e) {
            throw new DeploymentException("cannot start " + this, e);
        }
    }

    void recordProcess(Process process) {
        child = process;
        ConfigFiles.writePublic(getPidFile(), process.pid() + "\n");
    }

    private Optional<ProcessHandle> findRecordedProcess() {
        return Files.exists(getPidFile())
                ? ProcessHandle.of(Long.parseLong(ConfigFiles.read(getPidFile()).strip()))
                : Optional.empty();
    }

    /** Waits until the process has released its ports and its lock on the data directory. */
    private static boolean awaitExit(ProcessHandle process, Duration timeout) {
        long startNanos = System.nanoTime();
        while (process.isAlive() && !isZombie(process)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }

    /**
     * The last thread frees the memory before it closes the files, so an empty command line is not enough. The main thread
     * can be a zombie while others still run.
     */
    private static boolean isZombie(ProcessHandle process) {
        return hasStatusLines(process, "State:\tZ (zombie)", "Threads:\t1");
    }

    private static boolean hasStatusLines(ProcessHandle process, String... lines) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), ISO_8859_1)
                    .containsAll(List.of(lines));
        } catch (IOException alreadyReaped) {
            return false;
        }
    }

    String readLogTail(int lineCount) {
        List<String> lines = ConfigFiles.read(getLogFile()).lines().toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - lineCount), lines.size()));
    }

    private Path getPidFile() {
        return directory.path().resolve("node.pid");
    }

    @Override
    public String toString() {
        return Identifiers.join(organizationId, getId());
    }
}
