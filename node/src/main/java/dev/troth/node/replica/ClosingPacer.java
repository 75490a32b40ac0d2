package dev.troth.node.replica;

import dev.troth.core.view.ClosingBacklog;
import dev.troth.node.replication.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Schedules the blocks in which a home decides the rounds of a common deadline, for one term. They are proposed together, also
 * beyond the pipeline's usual depth. So they have about one block time, and the home's own lag makes no answer stale for them.
 * They also precede the outcomes of other homes. The measurements are in journal/home-cohorts.md.
 */
public final class ClosingPacer {
    /** Of the slices that a block takes while it {@linkplain #defersLargeSlices defers large ones}: about 30 offers. */
    public static final int MAX_SMALL_SLICE_BYTES = 4 << 10;

    /** A round of 40 pledges, with some searching. */
    private static final int WORK_PER_ROUND = 60;

    /** About 20 ms. */
    private static final int MIN_ROUNDS_PER_BLOCK = 1_000;

    /** The usual pipeline may hold as many blocks again. A larger backlog makes each block larger. */
    private static final int MAX_BLOCK_COUNT = ReplicatedLog.MAX_UNCERTIFIED_BLOCKS / 2;

    private static final long MAX_DEFERRAL_MILLIS = 1_500;

    private record ProposedBlock(long height, int roundCount) {}

    /** The blocks since the deadline that {@link #backlog} does not reflect. */
    private final Deque<ProposedBlock> unsealedBlocks = new ArrayDeque<>();

    private ClosingBacklog backlog = ClosingBacklog.NONE;
    private long proposedRoundCount;
    private long proposedTimeMillis;

    /** Takes the backlog after the last sealed block. */
    public void setBacklog(ClosingBacklog sealedBacklog, long sealedHeight) {
        backlog = sealedBacklog;
        while (!unsealedBlocks.isEmpty() && unsealedBlocks.getFirst().height() <= sealedHeight) {
            proposedRoundCount -= unsealedBlocks.removeFirst().roundCount();
        }
    }

    /** Returns whether rounds are due at {@code timeMillis} that the proposed blocks will probably leave unevaluated. */
    public boolean isBlockDue(long timeMillis) {
        return backlog.isDue() && timeMillis >= backlog.deadlineMillis() && backlog.roundCount() > proposedRoundCount;
    }

    /** Returns whether a block may follow {@code uncertifiedCount} others, which omits those behind a stall. */
    public boolean mayExceedPipeline(long timeMillis, long uncertifiedCount) {
        return isBlockDue(timeMillis) && uncertifiedCount < ReplicatedLog.MAX_UNCERTIFIED_BLOCKS;
    }

    /** Returns the next block's {@code common_deadline_work}. */
    public int getWork(long timeMillis) {
        return Math.clamp((long) WORK_PER_ROUND * getRoundCount(timeMillis), 0, Integer.MAX_VALUE);
    }

    /** The deadline's first block takes every slice, because those have the last offers and answers for its rounds. */
    public boolean defersLargeSlices(long timeMillis) {
        return isBlockDue(timeMillis)
                && proposedTimeMillis >= backlog.deadlineMillis()
                && timeMillis - backlog.deadlineMillis() < MAX_DEFERRAL_MILLIS;
    }

    /** Takes each block that is not behind a stall. */
    public void onProposed(long height, long timeMillis) {
        proposedTimeMillis = timeMillis;
        if (timeMillis >= backlog.deadlineMillis()) {
            unsealedBlocks.addLast(new ProposedBlock(height, getRoundCount(timeMillis)));
            proposedRoundCount += unsealedBlocks.getLast().roundCount();
        }
    }

    /**
     * Any other block after the deadline may bring the answers that the rounds await. The leader would learn of that only once it
     * is executed, when they can be stale again, so that block may decide every round.
     */
    private int getRoundCount(long timeMillis) {
        boolean isDivided = timeMillis < backlog.deadlineMillis() || isBlockDue(timeMillis);
        return Math.max(MIN_ROUNDS_PER_BLOCK, Math.ceilDiv(backlog.roundCount(), isDivided ? MAX_BLOCK_COUNT : 1));
    }
}
