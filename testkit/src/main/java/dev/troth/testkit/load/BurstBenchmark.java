package dev.troth.testkit.load;

import dev.troth.core.store.MemoryStateStore;
import dev.troth.node.warmup.InMemoryFederation;
import dev.troth.node.warmup.Warmup;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Measures what a new process spends on its first common deadline: 12,500 rounds among 60 organizations, under steady
 * traffic. One process records the blocks, and each measurement needs another. {@code tools/burst-benchmark} runs both.
 */
public final class BurstBenchmark {
    private static final int ORGANIZATION_COUNT = 60;
    /** The busiest and the median one. */
    private static final List<String> RECORDED_IDS = List.of("org-01", "org-30");

    private static final Duration LINK_DELAY = Duration.ofMillis(20);
    /** Long enough before the deadline for the homes to measure their round trips at the short block interval. */
    private static final Duration SHORT_BLOCKS_LEAD = Duration.ofSeconds(4);

    private static final Duration BURST_LEAD = Duration.ofMillis(500);
    private static final Duration BURST_TAIL = Duration.ofMillis(500);
    /** The earlier blocks run faster than real time, so the compiler gets this long to empty its queue. */
    private static final Duration COMPILATION_PAUSE = Duration.ofSeconds(4);

    private BurstBenchmark() {}

    /** Arguments: "record DIRECTORY", or "measure RECORDING EMPTY_DIRECTORY". */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments[0].equals("record")) {
            recordBlocks(Path.of(arguments[1]));
        } else {
            measureBurst(Path.of(arguments[1]), Path.of(arguments[2]));
        }
    }

    private static void recordBlocks(Path directory) throws IOException {
        List<String> ids = IntStream.rangeClosed(1, ORGANIZATION_COUNT)
                .mapToObj(number -> String.format(Locale.ROOT, "org-%02d", number))
                .toList();
        var traffic = new Traffic(ids, 5_560, 40, Duration.ofSeconds(16), Duration.ofSeconds(12), true, 1);
        Workload workload = Workloads.createAligned(traffic, Duration.ofSeconds(10), 12_500, 11_000);
        Map<String, ListBlocksResponse.Builder> recordings = new HashMap<>();
        RECORDED_IDS.forEach(id -> recordings.put(id, ListBlocksResponse.newBuilder()));
        var federation = new InMemoryFederation(ids, _ -> new MemoryStateStore(), LINK_DELAY, block -> {
            var recording = recordings.get(block.sealed().getHeader().getOrganizationId());
            if (recording != null) {
                recording.addBlocks(MeasuredExecutor.recordBlock(block));
            }
        });
        var recorder = new TrafficRecorder(workload, ids, federation);
        long deadlineNanos = workload.rounds().getLast().deadlineNanos();
        recorder.runUntil(deadlineNanos - SHORT_BLOCKS_LEAD.toNanos(), Duration.ofMillis(200), /* flush= */ true);
        recorder.runUntil(deadlineNanos + BURST_TAIL.toNanos(), Duration.ofMillis(10), /* flush= */ false);
        for (var entry : recordings.entrySet()) {
            Files.write(
                    directory.resolve(entry.getKey()), entry.getValue().build().toByteArray());
        }
    }

    private static void measureBurst(Path recording, Path directory) throws IOException, InterruptedException {
        List<ArchivedBlock> blocks =
                ListBlocksResponse.parseFrom(Files.readAllBytes(recording)).getBlocksList();
        long burstStartMillis = MeasuredExecutor.getTimeMillis(blocks.getLast())
                - BURST_LEAD.plus(BURST_TAIL).toMillis();
        int earlierCount = (int) blocks.stream()
                .filter(block -> MeasuredExecutor.getTimeMillis(block) < burstStartMillis)
                .count();
        if (Warmup.isEnabled()) {
            Warmup.clearMarkets(() -> {});
        }
        try (var executor = new MeasuredExecutor(directory)) {
            blocks.subList(0, earlierCount).forEach(block -> executor.executeBlock(block, new StageCosts()));
            Thread.sleep(COMPILATION_PAUSE);
            System.out.println(recording.getFileName() + ": "
                    + executeBurst(executor, blocks.subList(earlierCount, blocks.size())));
        }
    }

    private static String executeBurst(MeasuredExecutor executor, List<ArchivedBlock> blocks) {
        long startCollectionMillis = MeasuredExecutor.sumCollectionMillis();
        long startCompilationMillis = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
        StageCosts costs = new StageCosts();
        blocks.forEach(block -> executor.executeBlock(block, costs));
        return costs.formatTotals() + " | collections "
                + (MeasuredExecutor.sumCollectionMillis() - startCollectionMillis) + " ms | compilations "
                + (ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - startCompilationMillis) + " ms";
    }
}
