package dev.troth.testkit.workload;

/**
 * A round to open before the run.
 *
 * @param deadlineNanos a whole number of milliseconds
 * @param windowIndex one of a series of consecutive delivery windows
 */
public record PlannedRound(int homeIndex, long deadlineNanos, int windowIndex, long targetKw, Group group) {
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
