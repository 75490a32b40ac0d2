package dev.troth.node.detector;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The local replica, as its {@link FailureDetector} uses it. The detector's thread calls these methods, which must not block. */
public interface MonitoredReplica {
    /**
     * The replica's role and progress.
     *
     * @param followedId the leader, or null if it is unknown or is this replica
     * @param canLead whether this replica votes, and knows of no fault that would keep it from leading
     * @param syncNanos the shortest of the last few syncs
     * @param logDelayNanos the age of the log's running task, or {@code syncNanos} if that is longer
     */
    record State(
            long term,
            @Nullable String followedId,
            boolean canLead,
            long committedHeight,
            long executedHeight,
            long syncNanos,
            long logDelayNanos) {}

    State getState();

    /** A majority suspects the leader of {@code term}. */
    void replaceLeader(long term);

    /** The members that a majority suspects have changed. */
    void setFailedIds(List<String> failedIds);
}
