package dev.troth.testkit.load;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the CPU time, memory and disk usage of the replicas that run on this host. Thread-safe. */
final class UsageMonitor {
    private static final double TICKS_PER_SECOND = 100;
    private static final int STEAL_COLUMN = 8;

    /** CPU and steal times are cumulative. */
    record Sample(
            long nanos,
            double serverCpuSeconds,
            double driverCpuSeconds,
            double stealSeconds,
            long totalResidentBytes,
            long maxResidentBytes) {}

    private final List<ClusterReplica> replicas;
    /** A killed process keeps its last reading. */
    private final Map<Long, Double> cpuSecondsByPid = new HashMap<>();

    private final boolean local;

    UsageMonitor(Cluster cluster) {
        replicas = cluster.getReplicas();
        local = replicas.stream().allMatch(ClusterReplica::isRunning);
    }

    /** Returns whether the server figures cover every replica. */
    boolean isLocal() {
        return local;
    }

    synchronized Sample takeSample(long nowNanos) {
        long totalResidentBytes = 0;
        long maxResidentBytes = 0;
        for (ProcessHandle process : replicas.stream()
                .flatMap(replica -> replica.findProcess().stream())
                .toList()) {
            cpuSecondsByPid.merge(process.pid(), getCpuSeconds(process), Math::max);
            long residentBytes = 1024 * readProcValue(process.pid() + "/status", "VmRSS:", 1);
            totalResidentBytes += residentBytes;
            maxResidentBytes = Math.max(maxResidentBytes, residentBytes);
        }
        return new Sample(
                nowNanos,
                cpuSecondsByPid.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum(),
                getCpuSeconds(ProcessHandle.current()),
                readProcValue("stat", "cpu ", STEAL_COLUMN) / TICKS_PER_SECOND,
                totalResidentBytes,
                maxResidentBytes);
    }

    /** Returns the size of one copy of the federation: the sum of each organization's mean data directory. */
    static long measureStoredBytes(Cluster cluster) {
        return cluster.getOrganizations().stream()
                .mapToLong(organization -> organization.replicas().stream()
                                .mapToLong(replica ->
                                        measureBytes(replica.getDataDirectory().toFile()))
                                .sum()
                        / organization.replicas().size())
                .sum();
    }

    /** Unlike {@code Files.walk}, this tolerates files that a running replica deletes meanwhile. */
    private static long measureBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(UsageMonitor::measureBytes).sum();
    }

    private static double getCpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    /** Returns 0 if the process has exited. */
    private static long readProcValue(String file, String linePrefix, int column) {
        try {
            return Files.readAllLines(Path.of("/proc", file)).stream()
                    .filter(line -> line.startsWith(linePrefix))
                    .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[column]))
                    .findFirst()
                    .orElse(0);
        } catch (IOException _) {
            return 0;
        }
    }
}
