package dev.troth.node.api;

import dev.troth.core.view.StateQueries;
import dev.troth.proto.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/**
 * What one scrape reports. The counts are since this process started.
 *
 * @param overdue null if the replica cannot read its state, or does not know the organization's time
 */
public record MetricsSnapshot(
        ReplicaStatus status, @Nullable Overdue overdue, FeedCounts feed, long admittedBytes, long refusedCount) {
    /**
     * Milliseconds since the earliest deadline that has passed without an outcome, or 0.
     *
     * @param roundMillis among all rounds that this organization knows
     * @param holdMillis among the rounds in which it has a live pledge
     */
    public record Overdue(long roundMillis, long holdMillis) {
        static Overdue read(StateQueries queries, long nowMillis) {
            long roundDeadlineMillis = queries.listRounds(false, "", 1).getRoundsList().stream()
                    .mapToLong(round -> round.getTerms().getDeadlineMillis())
                    .min()
                    .orElse(Long.MAX_VALUE);
            return new Overdue(
                    Math.max(0, nowMillis - roundDeadlineMillis),
                    Math.max(0, nowMillis - queries.getOldestHoldDeadlineMillis(nowMillis)));
        }
    }
}
