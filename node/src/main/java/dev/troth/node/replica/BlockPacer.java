package dev.troth.node.replica;

import dev.troth.node.replica.request.LoadMeter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Decides when the leader may propose its next block. Each block has a fixed cost, so an idle organization proposes at
 * once, and a loaded one makes fewer, larger blocks, unless an input of a higher {@link InputPriority} waits. The
 * measurements are in journal/block-pacing.md and journal/early-commit.md.
 */
final class BlockPacer {
    /**
     * At full load the limit doubles, to keep every stage busy. It must not exceed {@code
     * ReplicatedLog.MAX_UNCERTIFIED_BLOCKS} then.
     */
    private static final int MAX_UNCERTIFIED_COUNT = 4;

    /** Above this latency one stage is the bottleneck, and further blocks would only queue ahead of a closing round's. */
    private static final long MAX_PIPELINE_LATENCY_NANOS =
            Duration.ofMillis(250).toNanos();

    /** With full blocks at twice that latency, one block in the slowest stage and one behind it keep that stage busy. */
    private static final int MAX_SATURATED_UNCERTIFIED_COUNT = 2;

    /** About 30,000 commands and messages a second. */
    private static final long FULL_LOAD_BYTES_PER_SECOND = 2 << 20;

    /** An acknowledgement passes every stage three times, and its p99 should stay under 100 ms. */
    private static final long FULL_LOAD_INTERVAL_NANOS = Duration.ofMillis(6).toNanos();

    private static final long MAX_LATENCY_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

    /** Without it, faster blocks would only become more frequent, and save no CPU. */
    private static final long BATCHING_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    /** 32 KiB/s, about one client's small sequential writes. The batching interval begins here, and is full at twice this. */
    private static final double MIN_BATCHING_LOAD = 1.0 / 64;

    private static final long BACKGROUND_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
    /** One pause delays all uncertified blocks, and must not move the median. */
    private static final int LATENCY_SAMPLE_COUNT = 2 * MAX_UNCERTIFIED_COUNT + 1;

    /**
     * Immediate inputs wait only once this many of their blocks have exceeded the rate that the load allows. At full load a
     * deadline is due every millisecond, and a block for each would saturate the replicas.
     */
    private static final int MAX_IMMEDIATE_BURST_COUNT = 16;

    private final long minIntervalNanos;
    private final LoadMeter meter;
    private final Deque<Long> proposalTimesNanos = new ArrayDeque<>();
    private final long[] latenciesNanos = new long[LATENCY_SAMPLE_COUNT];
    private int nextLatencyIndex;
    private long lastProposalNanos;
    /** When the blocks with immediate inputs would have ended, at one for each {@link #loadIntervalNanos}. */
    private long immediateDebtEndNanos;

    private long loadIntervalNanos;
    /** The median latency when the last block was proposed. */
    private long latencyNanos;
    /** False at first and after a full block. */
    private boolean pacing;

    private double load;

    BlockPacer(Duration minInterval, long nowNanos) {
        this.minIntervalNanos = minInterval.toNanos();
        this.immediateDebtEndNanos = nowNanos;
        this.meter = new LoadMeter(FULL_LOAD_BYTES_PER_SECOND, nowNanos);
    }

    boolean isPipelineFull() {
        if (!pacing && latencyNanos > 2 * MAX_PIPELINE_LATENCY_NANOS) {
            return proposalTimesNanos.size() >= MAX_SATURATED_UNCERTIFIED_COUNT;
        }
        return proposalTimesNanos.size()
                >= (int) (MAX_UNCERTIFIED_COUNT * (latencyNanos > MAX_PIPELINE_LATENCY_NANOS ? 1 : 1 + load));
    }

    long getDelayNanos(long nowNanos, InputPriority priority) {
        if (!pacing) {
            return 0;
        }
        long delayNanos = lastProposalNanos + computeIntervalNanos(priority) - nowNanos;
        if (priority.isImmediate()) {
            long burstDelayNanos = immediateDebtEndNanos - MAX_IMMEDIATE_BURST_COUNT * loadIntervalNanos - nowNanos;
            delayNanos = Math.clamp(burstDelayNanos, lastProposalNanos + minIntervalNanos - nowNanos, delayNanos);
        }
        return Math.max(0, delayNanos);
    }

    /** Call it before {@link #onProposed} for a block with an {@link InputPriority#IMMEDIATE} input. */
    void recordImmediateBlock(long nowNanos) {
        immediateDebtEndNanos = nowNanos + Math.max(0, immediateDebtEndNanos - nowNanos) + loadIntervalNanos;
    }

    /**
     * @param payloadBytes the size of the block's commands and messages
     * @param full whether inputs were left over, so that waiting would not make the next block larger
     */
    void onProposed(long nowNanos, long payloadBytes, boolean full) {
        proposalTimesNanos.add(nowNanos);
        load = meter.recordBatch(nowNanos, payloadBytes);
        lastProposalNanos = nowNanos;
        loadIntervalNanos = Math.max(minIntervalNanos, (long) (FULL_LOAD_INTERVAL_NANOS * load));
        latencyNanos = getMedianLatencyNanos();
        pacing = !full;
    }

    /** Reports that all but the last {@code count} proposed blocks were certified by {@code certifiedNanos}. */
    void setUncertifiedCount(long count, long certifiedNanos) {
        while (proposalTimesNanos.size() > count) {
            latenciesNanos[nextLatencyIndex] = certifiedNanos - proposalTimesNanos.removeFirst();
            nextLatencyIndex = (nextLatencyIndex + 1) % LATENCY_SAMPLE_COUNT;
        }
    }

    /**
     * The interval grows with the load. It also follows the latency, which grows when the replicas lack CPU, but only
     * until blocks are as large as at full load: beyond that, a larger block saves little and adds to the latency.
     */
    private long computeIntervalNanos(InputPriority priority) {
        double maxNanos = Math.min((double) MAX_LATENCY_INTERVAL_NANOS, FULL_LOAD_INTERVAL_NANOS / load);
        double batchingNanos = BATCHING_INTERVAL_NANOS * Math.clamp(load / MIN_BATCHING_LOAD - 1, 0, 1);
        double normalNanos = Math.min(Math.max((double) latencyNanos, batchingNanos), maxNanos);
        double intervalNanos = switch (priority) {
            case IMMEDIATE, OUTCOME -> 0;
            case CLOSING -> Math.min(latencyNanos / 2.0, maxNanos);
            case NORMAL -> normalNanos;
            case BACKGROUND, DEFERRABLE -> Math.max(normalNanos, (double) BACKGROUND_INTERVAL_NANOS);
        };
        return Math.max(loadIntervalNanos, (long) intervalNanos);
    }

    private long getMedianLatencyNanos() {
        long[] sortedNanos = latenciesNanos.clone();
        Arrays.sort(sortedNanos);
        return sortedNanos[LATENCY_SAMPLE_COUNT / 2];
    }
}
