package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.CommitmentsPruned;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.Window;

/** How far one resource's commitments have been pruned. {@link ResourceHeadRow} describes the fields. */
final class PruningState {
    private long prunedUntilMillis;
    private long discardedUntilMillis;
    private long examinedUntilMillis;
    private long nextEndMillis = TimerQueue.NEVER;

    PruningState(ResourceHeadRow head) {
        prunedUntilMillis = head.getPrunedUntilMillis();
        discardedUntilMillis =
                head.hasPruning() ? head.getPruning().getDiscardedUntilMillis() : head.getPrunedUntilMillis();
        examinedUntilMillis = head.getPruning().getExaminedUntilMillis();
        if (head.getPruning().hasNextEndMillis()) {
            nextEndMillis = head.getPruning().getNextEndMillis();
        }
    }

    void captureFields(ResourceHeadRow.Builder head) {
        head.setPrunedUntilMillis(prunedUntilMillis);
        if (hasAppliedEvent()) {
            head.getPruningBuilder()
                    .setDiscardedUntilMillis(discardedUntilMillis)
                    .setExaminedUntilMillis(examinedUntilMillis);
            if (nextEndMillis != TimerQueue.NEVER) {
                head.getPruningBuilder().setNextEndMillis(nextEndMillis);
            }
        }
    }

    /** Until the first event, the row omits the next end, which is then that of the earliest commitment. */
    void restoreCommitment(Window window) {
        if (!hasAppliedEvent()) {
            addCommitment(window);
        }
    }

    void addCommitment(Window window) {
        nextEndMillis = Math.min(nextEndMillis, window.getEndMillis());
    }

    /** Leaves what {@link #restoreCommitment} would. The earliest remaining commitment ends at {@code firstEndMillis}. */
    void removeCommitment(long firstEndMillis) {
        if (!hasAppliedEvent()) {
            nextEndMillis = firstEndMillis;
        }
    }

    /** The commitments that were retained for a live pledge in {@code window} must be examined again. */
    void endLivePledge(Window window) {
        if (window.getStartMillis() < examinedUntilMillis) {
            nextEndMillis = Math.min(nextEndMillis, window.getStartMillis());
        }
    }

    void applyEvent(CommitmentsPruned event) {
        for (Window window : event.getWindowsList()) {
            prunedUntilMillis = Math.max(prunedUntilMillis, window.getEndMillis());
        }
        examinedUntilMillis = Math.max(examinedUntilMillis, event.getExaminedUntilMillis());
        nextEndMillis = event.hasNextEndMillis() ? event.getNextEndMillis() : TimerQueue.NEVER;
    }

    /** Accounts for a checkpoint of rules version 1, after which the earliest commitment ends at {@code firstEndMillis}. */
    void discardUntil(long untilMillis, long firstEndMillis) {
        prunedUntilMillis = Math.max(prunedUntilMillis, untilMillis);
        discardedUntilMillis = prunedUntilMillis;
        nextEndMillis = firstEndMillis;
    }

    long getPrunedUntilMillis() {
        return prunedUntilMillis;
    }

    long getDiscardedUntilMillis() {
        return discardedUntilMillis;
    }

    /** Returns whether {@code period} continues after a commitment that rules version 1 discarded, and may overlap it. */
    boolean omitsEnergy(Window period) {
        return period.getStartMillis() < discardedUntilMillis && discardedUntilMillis < period.getEndMillis();
    }

    long getExaminedUntilMillis() {
        return examinedUntilMillis;
    }

    long getNextEndMillis() {
        return nextEndMillis;
    }

    private boolean hasAppliedEvent() {
        return examinedUntilMillis != 0;
    }
}
