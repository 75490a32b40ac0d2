package dev.troth.testkit.load;

import dev.troth.ledger.hash.Hashes;
import dev.troth.node.store.RocksStateStore;
import dev.troth.node.warmup.InMemoryFederation;
import dev.troth.proto.ArchivedBlock;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Measures what one replica spends on its blocks, by stage, without Raft, a network or an API. It records the steady
 * workload once, and then executes the busiest organization's blocks on one thread, several times. Costs are per
 * pledge on both of its sides: the organization's own pledges and the offers to its rounds count as half a pledge each.
 *
 * <p>{@code tools/executor-benchmark} runs it, and lists the system properties that it reads.
 */
public final class ExecutorBenchmark {
    /** Longer than the 3.25 s for which a round receives pledges, so that the live state has reached its size. */
    private static final Duration WARMUP = Duration.ofSeconds(4);

    private static final Duration SETTLING_TIME = Duration.ofMillis(100);

    private final Path directory;
    private final List<ArchivedBlock> blocks = new ArrayList<>();
    private final double pledgeCount;

    private ExecutorBenchmark(Path directory, Traffic traffic, Duration duration, Duration blockInterval) {
        this.directory = directory;
        Workload workload = Workloads.createSteady(traffic, duration);
        List<RocksStateStore> stores = traffic.organizationIds().stream()
                .map(id -> new RocksStateStore(directory.resolve(id)))
                .toList();
        List<String> ids = traffic.organizationIds();
        var federation = new InMemoryFederation(ids, id -> stores.get(ids.indexOf(id)), Duration.ZERO, block -> {
            if (block.sealed().getHeader().getOrganizationId().equals(ids.getFirst())) {
                blocks.add(MeasuredExecutor.recordBlock(block));
            }
        });
        new TrafficRecorder(workload, ids, federation)
                .runUntil(workload.measureEndNanos() + SETTLING_TIME.toNanos(), blockInterval, /* flush= */ false);
        stores.forEach(RocksStateStore::close);
        pledgeCount = workload.pledges().stream()
                .filter(pledge -> pledge.sendNanos() >= workload.measureStartNanos()
                        && pledge.sendNanos() < workload.measureEndNanos())
                .mapToDouble(pledge -> (workload.getOrganizationIndex(pledge) == 0 ? 0.5 : 0)
                        + (workload.rounds().get(pledge.roundIndex()).homeIndex() == 0 ? 0.5 : 0))
                .sum();
    }

    /** {@code arguments} names an empty directory for the stores and the archives. */
    public static void main(String[] arguments) {
        Traffic traffic = new Traffic(
                IntStream.rangeClosed(1, Integer.getInteger("organizations", 4))
                        .mapToObj(number -> String.format(Locale.ROOT, "org-%02d", number))
                        .toList(),
                Integer.getInteger("rate", 60_000),
                Integer.getInteger("round-size", 40),
                WARMUP,
                Duration.ZERO,
                Boolean.getBoolean("grid"),
                1);
        ExecutorBenchmark benchmark = new ExecutorBenchmark(
                Path.of(arguments[0]),
                traffic,
                Duration.ofSeconds(Integer.getInteger("seconds", 4)),
                Duration.ofMillis(Integer.getInteger("block-millis", 10)));
        benchmark.printLastHeaderHash();
        for (int pass = 1; pass <= Integer.getInteger("passes", 3); pass++) {
            benchmark.runPass(pass);
        }
    }

    /** The recording is deterministic, so two builds that print one hash wrote the same events, messages and state. */
    private void printLastHeaderHash() {
        System.out.println("last header: "
                + Hashes.toHex(
                        Hashes.hashHeader(blocks.getLast().getCertificate().getHeader())));
    }

    private void runPass(int pass) {
        try (var replica = new MeasuredExecutor(directory.resolve("pass-" + pass))) {
            long measureStartMillis = TrafficRecorder.START_MILLIS + WARMUP.toMillis();
            int warmupCount = (int) blocks.stream()
                    .filter(block -> MeasuredExecutor.getTimeMillis(block) < measureStartMillis)
                    .count();
            blocks.subList(0, warmupCount).forEach(block -> replica.executeBlock(block, new StageCosts()));

            long startArchiveBytes = replica.sumArchiveBytes();
            long startCollectionMillis = MeasuredExecutor.sumCollectionMillis();
            StageCosts costs = new StageCosts();
            long eventCount = 0;
            for (ArchivedBlock block : blocks.subList(warmupCount, blocks.size())) {
                eventCount += replica.executeBlock(block, costs);
            }
            int blockCount = blocks.size() - warmupCount;
            long archiveBytes = replica.sumArchiveBytes() - startArchiveBytes;
            System.out.println("pass " + pass + ", per pledge: " + costs.formatPerUnit(pledgeCount));
            System.out.printf(
                    Locale.ROOT,
                    "  collection pauses %.2f us, %.2f events, %.0f B archived; %d blocks of %.1f pledges and %d B%n",
                    (MeasuredExecutor.sumCollectionMillis() - startCollectionMillis) * 1_000 / pledgeCount,
                    eventCount / pledgeCount,
                    archiveBytes / pledgeCount,
                    blockCount,
                    pledgeCount / blockCount,
                    archiveBytes / blockCount);
        }
    }
}
