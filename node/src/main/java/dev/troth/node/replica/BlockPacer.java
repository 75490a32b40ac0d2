package dev.troth.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Decides when the leader may propose its next block. Each block has a fixed cost, so an idle organization proposes at
 * once, and a loaded one makes fewer, larger blocks. The measurements are in journal/block-pacing.md.
 */
final class BlockPacer {
    /**
     * At full load the limit doubles, to keep every stage busy. It must not exceed {@code
     * ReplicatedLog.MAX_UNCERTIFIED_BLOCKS} then.
     */
    private static final int MAX_UNCERTIFIED_COUNT = 4;

    /** About 30,000 commands and messages a second. */
    private static final long FULL_LOAD_BYTES_PER_SECOND = 2 << 20;

    /** An acknowledgement passes every stage three times, and its p99 should stay under 100 ms. */
    private static final long FULL_LOAD_INTERVAL_NANOS = Duration.ofMillis(6).toNanos();

    private static final long MAX_LATENCY_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

    /** One pause delays all uncertified blocks, and must not move the median. */
    private static final int LATENCY_SAMPLE_COUNT = 2 * MAX_UNCERTIFIED_COUNT + 1;

    private final long minIntervalNanos;
    private final LoadMeter meter;
    private final Deque<Long> proposalTimesNanos = new ArrayDeque<>();
    private final long[] latenciesNanos = new long[LATENCY_SAMPLE_COUNT];
    private int nextLatencyIndex;
    private long nextProposalNanos;
    private double load;

    BlockPacer(Duration minInterval, long nowNanos) {
        this.minIntervalNanos = minInterval.toNanos();
        this.meter = new LoadMeter(FULL_LOAD_BYTES_PER_SECOND, nowNanos);
        this.nextProposalNanos = nowNanos;
    }

    boolean isPipelineFull() {
        return proposalTimesNanos.size() >= (int) (MAX_UNCERTIFIED_COUNT * (1 + load));
    }

    long getDelayNanos(long nowNanos) {
        return Math.max(0, nextProposalNanos - nowNanos);
    }

    /**
     * @param payloadBytes the size of the block's commands and messages
     * @param full whether inputs were left over, so that waiting would not make the next block larger
     */
    void onProposed(long nowNanos, long payloadBytes, boolean full) {
        proposalTimesNanos.add(nowNanos);
        load = meter.recordBatch(nowNanos, payloadBytes);
        nextProposalNanos = nowNanos + (full ? 0 : Math.max(minIntervalNanos, computeIntervalNanos()));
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
    private long computeIntervalNanos() {
        double maxNanos = Math.min((double) MAX_LATENCY_INTERVAL_NANOS, FULL_LOAD_INTERVAL_NANOS / load);
        return (long) Math.max(FULL_LOAD_INTERVAL_NANOS * load, Math.min(getMedianLatencyNanos() / 2.0, maxNanos));
    }

    private long getMedianLatencyNanos() {
        long[] sortedNanos = latenciesNanos.clone();
        Arrays.sort(sortedNanos);
        return sortedNanos[LATENCY_SAMPLE_COUNT / 2];
    }
}
