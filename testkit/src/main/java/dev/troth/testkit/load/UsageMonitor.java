package dev.troth.testkit.load;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import io.vertx.core.json.JsonObject;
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
    private static final int MIB_SHIFT = 20;
    private static final int STEAL_COLUMN = 8;

    /** CPU and steal times are cumulative. The server figures cover every replica only if {@code local}. */
    record Sample(
            long nanos,
            boolean local,
            double serverCpuSeconds,
            double driverCpuSeconds,
            double stealSeconds,
            long totalResidentBytes,
            long maxResidentBytes) {

        /** Describes the memory now, and the CPU time of the {@code pledgeCount} pledges since {@code start}. */
        JsonObject describeSince(Sample start, int pledgeCount) {
            double serverCpu = getCpuPerThousand(serverCpuSeconds - start.serverCpuSeconds, pledgeCount);
            return new JsonObject()
                    .put("server_cpu_s_per_1000", local ? serverCpu : null)
                    .put(
                            "driver_cpu_s_per_1000",
                            getCpuPerThousand(driverCpuSeconds - start.driverCpuSeconds, pledgeCount))
                    .put("steal_s", Math.round(10 * (stealSeconds - start.stealSeconds)) / 10.0)
                    .put("server_rss_total_mib", local ? totalResidentBytes >> MIB_SHIFT : null)
                    .put("server_rss_max_mib", local ? maxResidentBytes >> MIB_SHIFT : null);
        }

        private static double getCpuPerThousand(double cpuSeconds, int pledgeCount) {
            return Math.round(1e7 * cpuSeconds / Math.max(1, pledgeCount)) / 1e4;
        }
    }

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
                local,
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
