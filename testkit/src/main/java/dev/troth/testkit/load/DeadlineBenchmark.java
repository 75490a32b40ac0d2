package dev.troth.testkit.load;

import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.ExecutedBlock;
import dev.troth.core.block.PreparedBlock;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.testkit.load.RecordedOrganization.RecordedBlock;
import dev.troth.testkit.workload.FleetWorkload;
import dev.troth.testkit.workload.GateWorkload;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays the busiest organization's blocks of the aligned workload, and prints their cost around the common deadline. */
final class DeadlineBenchmark {
    private static final int PRELOAD_PLEDGES_PER_SECOND = 100_000;
    private static final Duration MEASURED_DURATION = Duration.ofSeconds(4);
    /** The deadline is in its middle. */
    private static final Duration GATE_DURATION =
            RecordedOrganization.getMaxAcknowledgementDelay().plusSeconds(3).multipliedBy(2);

    private static final boolean COMPARES_HEADERS = !Boolean.getBoolean("ignore-headers");

    private final List<RecordedBlock> blocks;
    private final long deadlineMillis;
    private final MemoryStateStore store = new MemoryStateStore();
    private final BlockExecutor executor = BlockExecutor.load(store, Long.getLong("heap-budget-mib", 0) << 20);
    private int height;
    private long storedHeight;

    private DeadlineBenchmark(List<RecordedBlock> blocks, long deadlineMillis) {
        this.blocks = blocks;
        this.deadlineMillis = deadlineMillis;
    }

    /** @param gate "plain" or "market" for a {@link GateWorkload} whose effects are acknowledged, "fleet" for one round of devices, or null */
    static void runPasses(
            Traffic traffic,
            int roundCount,
            @Nullable String gate,
            Rules rules,
            Duration blockInterval,
            int passCount) {
        Workload workload = switch (gate) {
            case null -> Workloads.createAligned(traffic, MEASURED_DURATION, roundCount, PRELOAD_PLEDGES_PER_SECOND);
            case "plain", "market" ->
                new GateWorkload(1, roundCount, PRELOAD_PLEDGES_PER_SECOND, gate.equals("market"))
                        .create(traffic, GATE_DURATION);
            case "fleet" ->
                FleetWorkload.create(traffic.meanRoundSize(), PRELOAD_PLEDGES_PER_SECOND, GATE_DURATION.dividedBy(2));
            default -> throw new IllegalArgumentException("-Dgate=" + gate + " is not plain, market or fleet");
        };
        List<String> organizationIds = traffic.organizationIds();
        Supplier<TrafficRecorder.Recording> recorder = () -> TrafficRecorder.recordWorkload(
                workload,
                organizationIds,
                Stream.generate(MemoryStateStore::new)
                        .limit(organizationIds.size())
                        .toList(),
                blockInterval,
                new RecordedOrganization.Settings(rules, /* closesGates= */ gate != null));
        String file = System.getProperty("recording");
        TrafficRecorder.Recording recording =
                file == null ? recorder.get() : TrafficRecorder.readOrRecord(Path.of(file), recorder);
        long deadlineMillis = recording.startMillis()
                + TimeUnit.NANOSECONDS.toMillis(workload.rounds().getLast().deadlineNanos());
        for (int pass = 1; pass <= passCount; pass++) {
            System.out.println("pass " + pass + ", per aligned round of the federation:");
            var benchmark = new DeadlineBenchmark(recording.blocks(), deadlineMillis);
            benchmark.executeUntil(-1_100, roundCount);
            System.out.println(benchmark.executeBeforeDeadline(roundCount));
            System.out.println(benchmark.executeAtDeadline(roundCount));
            System.out.println(benchmark.executeSettlement(gate == null ? 2_000 : 2_900, roundCount));
            if (gate != null) {
                System.out.println(benchmark.executeAcknowledgements(roundCount));
            }
        }
    }

    // These four name their interval in a profile.
    private String executeBeforeDeadline(int roundCount) {
        return executeUntil(0, roundCount);
    }

    private String executeAtDeadline(int roundCount) {
        return executeUntil(300, roundCount);
    }

    private String executeSettlement(long offsetMillis, int roundCount) {
        return executeUntil(offsetMillis, roundCount);
    }

    private String executeAcknowledgements(int roundCount) {
        return executeUntil(GATE_DURATION.toMillis() / 2, roundCount);
    }

    /** Executes the blocks before {@code offsetMillis} from the deadline, and describes their cost. */
    private String executeUntil(long offsetMillis, int roundCount) {
        StageCosts costs = new StageCosts();
        long inputBytes = 0;
        long eventCount = 0;
        long effectCount = 0;
        long messageCount = 0;
        long messageBytes = 0;
        long eventBytes = 0;
        while (height < blocks.size() && blocks.get(height).timeMillis() < deadlineMillis + offsetMillis) {
            RecordedBlock block = blocks.get(height++);
            var output = executeBlock(block, costs).getOutput();
            inputBytes += block.bytes().size();
            eventCount += output.events().getCount();
            eventBytes += output.events().getBytes().size();
            messageBytes += output.outgoing().stream()
                    .mapToLong(batch -> batch.messages().getByteCount())
                    .sum();
            effectCount += output.effects().size();
            messageCount += output.outgoing().stream()
                    .mapToLong(batch -> batch.messages().size())
                    .sum();
        }
        return String.format(
                Locale.ROOT,
                "  until %+5d ms: %s; in all %d KiB of input, %d events of %d KiB, %d effects, %d messages of %d KiB sent; longest fold %.1f ms",
                offsetMillis,
                costs.formatPerUnit(roundCount),
                inputBytes >> 10,
                eventCount,
                eventBytes >> 10,
                effectCount,
                messageCount,
                messageBytes >> 10,
                costs.getMaxCpuNanos("fold") / 1e6);
    }

    private SealedBlock executeBlock(RecordedBlock block, StageCosts costs) {
        PreparedBlock prepared =
                costs.measureStage("prepare", () -> executor.prepare(height, block.bytes(), storedHeight));
        ExecutedBlock executed = costs.measureStage("fold", () -> executor.execute(prepared));
        while (costs.measureStage("ahead", executor::prepareDecisions)) {}
        SealedBlock sealed = costs.measureStage("seal", () -> executor.seal(executed));
        if (COMPARES_HEADERS
                && !sealed.getHeaderBytes().equals(block.certificate().getHeader())) {
            throw new IllegalStateException("the header at height=" + height + " differs from the recorded one");
        }
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            store.write(costs.measureStage("rows", checkpoint::getRows));
            storedHeight = checkpoint.getHeight();
        }
        return sealed;
    }
}
