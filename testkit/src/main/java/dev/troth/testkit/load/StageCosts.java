package dev.troth.testkit.load;

import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The CPU time and the allocation of the calling thread, by stage. */
final class StageCosts {
    private static final class Cost {
        long cpuNanos;
        long maxCpuNanos;
        long allocatedBytes;
    }

    private final com.sun.management.ThreadMXBean threads =
            ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
    private final Map<String, Cost> costs = new LinkedHashMap<>();

    <T> T measureStage(String stage, Supplier<T> work) {
        Cost cost = costs.computeIfAbsent(stage, _ -> new Cost());
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        long startNanos = threads.getCurrentThreadCpuTime();
        T result = work.get();
        long cpuNanos = threads.getCurrentThreadCpuTime() - startNanos;
        cost.cpuNanos += cpuNanos;
        cost.maxCpuNanos = Math.max(cost.maxCpuNanos, cpuNanos);
        cost.allocatedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
        return result;
    }

    void measureStage(String stage, Runnable work) {
        measureStage(stage, () -> {
            work.run();
            return stage;
        });
    }

    /** Returns the CPU time of the longest run of {@code stage}, or 0. */
    long getMaxCpuNanos(String stage) {
        return costs.getOrDefault(stage, new Cost()).maxCpuNanos;
    }

    /** Returns each stage's cost and their sum, divided by {@code unitCount}. */
    String formatPerUnit(double unitCount) {
        StringBuilder text = new StringBuilder();
        Cost total = new Cost();
        costs.forEach((stage, cost) -> {
            text.append(formatCost(stage, cost, unitCount)).append(" | ");
            total.cpuNanos += cost.cpuNanos;
            total.allocatedBytes += cost.allocatedBytes;
        });
        return text.append(formatCost("total", total, unitCount)).toString();
    }

    private static String formatCost(String stage, Cost cost, double unitCount) {
        return String.format(
                Locale.ROOT,
                "%s %.2f us %.0f B",
                stage,
                cost.cpuNanos / unitCount / 1_000,
                cost.allocatedBytes / unitCount);
    }
}
