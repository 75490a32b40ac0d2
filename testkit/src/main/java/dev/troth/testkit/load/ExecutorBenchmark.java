package dev.troth.testkit.load;

import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.ExecutedBlock;
import dev.troth.core.block.PreparedBlock;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.replica.HeapBudget;
import dev.troth.node.store.RocksStateStore;
import dev.troth.proto.ArchivedBlock;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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

    private final Path directory;
    private final TrafficRecorder.Recording recording;
    private final double pledgeCount;

    private ExecutorBenchmark(Path directory, Traffic traffic, Duration duration, Duration blockInterval, Rules rules) {
        this.directory = directory;
        Workload workload = Workloads.createSteady(traffic, duration);
        List<RocksStateStore> stores = traffic.organizationIds().stream()
                .map(id -> new RocksStateStore(directory.resolve(id)))
                .toList();
        recording = TrafficRecorder.recordWorkload(
                workload,
                traffic.organizationIds(),
                stores,
                blockInterval,
                new RecordedOrganization.Settings(rules, /* closesGates= */ false));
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
        Duration blockInterval = Duration.ofMillis(Integer.getInteger("block-millis", 10));
        int passCount = Integer.getInteger("passes", 3);
        Rules rules = Rules.decode(Integer.getInteger("rules-version", Rules.NEWEST.getVersion()), "-Drules-version");
        Integer alignedRoundCount = Integer.getInteger("aligned-rounds");
        String slowdowns = System.getProperty("slowdowns");
        if (alignedRoundCount != null && slowdowns != null) {
            SlowDeadlineBenchmark.runPasses(
                    traffic,
                    alignedRoundCount,
                    Arrays.stream(slowdowns.split(",")).map(Integer::valueOf).toList());
            return;
        }
        if (alignedRoundCount != null) {
            DeadlineBenchmark.runPasses(
                    traffic, alignedRoundCount, System.getProperty("gate"), rules, blockInterval, passCount);
            return;
        }
        ExecutorBenchmark benchmark = new ExecutorBenchmark(
                Path.of(arguments[0]),
                traffic,
                Duration.ofSeconds(Integer.getInteger("seconds", 4)),
                blockInterval,
                rules);
        benchmark.printLastHeaderHash();
        for (int pass = 1; pass <= passCount; pass++) {
            benchmark.runPass(pass);
        }
    }

    /** The recording is deterministic, so two builds that print one hash wrote the same events, messages and state. */
    private void printLastHeaderHash() {
        System.out.println("last header: "
                + Hashes.toHex(Hashes.hashHeader(
                        recording.blocks().getLast().certificate().getHeader())));
    }

    private void runPass(int pass) {
        Path passDirectory = directory.resolve("pass-" + pass);
        LocalDisk disk = new LocalDisk(passDirectory.resolve(BlockArchive.DIRECTORY_NAME));
        try (RocksStateStore store = new RocksStateStore(passDirectory.resolve("state"));
                BlockArchive archive = BlockArchive.open(disk)) {
            Pass replica = new Pass(store, archive);
            long measureStartMillis = recording.startMillis() + WARMUP.toMillis();
            List<RecordedOrganization.RecordedBlock> blocks = recording.blocks();
            int warmupCount = (int) blocks.stream()
                    .filter(block -> block.timeMillis() < measureStartMillis)
                    .count();
            blocks.subList(0, warmupCount).forEach(block -> replica.executeBlock(block, new StageCosts()));

            long startArchiveBytes = sumFileSizes(disk);
            long startCollectionMillis = sumCollectionMillis();
            StageCosts costs = new StageCosts();
            long eventCount = 0;
            for (RecordedOrganization.RecordedBlock block : blocks.subList(warmupCount, blocks.size())) {
                eventCount += replica.executeBlock(block, costs);
            }
            int blockCount = blocks.size() - warmupCount;
            long archiveBytes = sumFileSizes(disk) - startArchiveBytes;
            System.out.println("pass " + pass + ", per pledge: " + costs.formatPerUnit(pledgeCount));
            System.out.printf(
                    Locale.ROOT,
                    "  collection pauses %.2f us, %.2f events, %.0f B archived; %d blocks of %.1f pledges and %d B%n",
                    (sumCollectionMillis() - startCollectionMillis) * 1_000 / pledgeCount,
                    eventCount / pledgeCount,
                    archiveBytes / pledgeCount,
                    blockCount,
                    pledgeCount / blockCount,
                    archiveBytes / blockCount);
        }
    }

    private static long sumFileSizes(Disk disk) {
        long size = 0;
        for (String name : disk.listFiles()) {
            try (DiskFile file = disk.open(name)) {
                size += file.getSize();
            }
        }
        return size;
    }

    private static long sumCollectionMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    /** One execution of the recorded blocks, from an empty store. */
    private static final class Pass {
        private final StateStore store;
        private final BlockArchive archive;
        private final BlockExecutor executor;
        private final List<ArchivedBlock> unwrittenBlocks = new ArrayList<>();
        private long unwrittenBytes;
        private long height;
        private long storedHeight;

        Pass(StateStore store, BlockArchive archive) {
            this.store = store;
            this.archive = archive;
            executor = BlockExecutor.load(
                    store, new HeapBudget(Runtime.getRuntime().maxMemory()).getMaxChargedBytes());
        }

        /** Returns the number of events. Archiving fails unless the header is the recorded one. */
        int executeBlock(RecordedOrganization.RecordedBlock block, StageCosts costs) {
            PreparedBlock prepared =
                    costs.measureStage("prepare", () -> executor.prepare(++height, block.bytes(), storedHeight));
            ExecutedBlock executed = costs.measureStage("fold", () -> executor.execute(prepared));
            SealedBlock sealed = costs.measureStage("seal", () -> executor.seal(executed));
            costs.measureStage("archive", () -> archiveBlock(sealed.toArchived(block.certificate())));
            Checkpoint checkpoint = sealed.getCheckpoint();
            if (checkpoint != null) {
                var rows = costs.measureStage("rows", checkpoint::getRows);
                costs.measureStage("store", () -> store.write(rows));
                storedHeight = checkpoint.getHeight();
            }
            return sealed.getOutput().events().getCount();
        }

        private void archiveBlock(ArchivedBlock block) {
            unwrittenBlocks.add(block);
            unwrittenBytes += block.getSerializedSize();
            if (unwrittenBytes >= BlockArchive.FULL_RECORD_SIZE) {
                archive.appendAll(unwrittenBlocks);
                unwrittenBlocks.clear();
                unwrittenBytes = 0;
            }
        }
    }
}
