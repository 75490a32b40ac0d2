package dev.troth.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Paces the blocks that a leader proposes beyond its full pipeline while one block takes long to execute. They give each
 * input a block time near its arrival, so that the stall does not make it late.
 */
final class StallPacer {
    static final Duration INTERVAL = Duration.ofMillis(50);

    /** A block that is merely full executes in less. */
    private static final long MIN_STALL_NANOS = Duration.ofMillis(100).toNanos();

    /** 10 s of blocks. With the pipeline's, they stay below {@link Readiness#MAX_LAG_BLOCKS}. */
    private static final int MAX_UNCERTIFIED_COUNT = 200;

    /** About 8,000 offers. Under overload, more would only move the command queue's excess into the log. */
    private static final long MAX_UNCERTIFIED_BYTES = 1 << 20;

    private record StallBlock(long height, long payloadBytes) {}

    private final Deque<StallBlock> uncertifiedBlocks = new ArrayDeque<>();
    private long uncertifiedBytes;
    private long lastProposalNanos;

    /** {@code sealedNanos} is when the leader last finished the execution of a block. */
    boolean isDue(long nowNanos, long sealedNanos) {
        return nowNanos - sealedNanos >= MIN_STALL_NANOS
                && (uncertifiedBlocks.isEmpty() || nowNanos - lastProposalNanos >= INTERVAL.toNanos())
                && uncertifiedBlocks.size() < MAX_UNCERTIFIED_COUNT
                && uncertifiedBytes < MAX_UNCERTIFIED_BYTES;
    }

    void onProposed(long nowNanos, long height, long payloadBytes) {
        uncertifiedBlocks.add(new StallBlock(height, payloadBytes));
        uncertifiedBytes += payloadBytes;
        lastProposalNanos = nowNanos;
    }

    void setCertifiedHeight(long height) {
        while (!uncertifiedBlocks.isEmpty() && uncertifiedBlocks.getFirst().height() <= height) {
            uncertifiedBytes -= uncertifiedBlocks.removeFirst().payloadBytes();
        }
    }

    int getUncertifiedCount() {
        return uncertifiedBlocks.size();
    }
}
