package dev.troth.testkit.workload;

import org.jspecify.annotations.Nullable;

/**
 * A round to open before the run.
 *
 * @param deadlineNanos a whole number of milliseconds
 * @param windowIndex one of a series of consecutive delivery windows
 * @param cap null if every pledge that holds takes effect
 */
public record PlannedRound(
        int homeIndex,
        long deadlineNanos,
        int windowIndex,
        long targetKw,
        Group group,
        @Nullable Cap cap) {
    /** The terms of a round that calls pledges in merit order. */
    public record Cap(long capKw, long maxKw, long standbyKw) {}

    public PlannedRound(int homeIndex, long deadlineNanos, int windowIndex, long targetKw, Group group) {
        this(homeIndex, deadlineNanos, windowIndex, targetKw, group, null);
    }

    PlannedRound withCap(Cap newCap) {
        return new PlannedRound(homeIndex, deadlineNanos, windowIndex, targetKw, group, newCap);
    }

    /** Rounds whose latency is reported together. */
    public enum Group {
        STEADY,
        STAMPEDE,
        ALIGNED,
        /** Needs a shared resource that 29 other rounds also need. */
        CONTENDED,
        /** As CONTENDED, but its home or that resource's organization is paused. */
        BLOCKED,
        /** Is offered a contended resource, but can finalize without it. */
        FALLBACK
    }
}
