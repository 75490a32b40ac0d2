package dev.troth.node.peer;

import java.util.HashSet;
import java.util.Set;

/**
 * Finds the replicas of one sender that answer, but do not deliver the messages that they report. Its timeouts double
 * with each route that the stream leaves, so a backlog also drains if every route is slow.
 */
final class StallDetector {
    /** Above the longest batching interval. */
    private static final long STALL_TIMEOUT_MILLIS = 2_000;
    /** A relay can forge heartbeats and withhold slices, so one that delivers nothing for this long is replaced. */
    private static final long RELAY_TIMEOUT_MILLIS = 3_000;
    /** A large slice extends that timeout for as long as it arrives at this rate. */
    private static final long MIN_RELAY_BYTES_PER_MILLI = 250;

    private static final int MAX_BACKOFF_EXPONENT = 12;

    private final Set<String> failedReplicaIds = new HashSet<>();
    private int backoffExponent;

    boolean isStalled(Subscription subscription) {
        return subscription.stalledMillis > STALL_TIMEOUT_MILLIS << backoffExponent;
    }

    boolean isRelayOverdue(Subscription subscription, long marginMillis) {
        long timeoutMillis = RELAY_TIMEOUT_MILLIS + subscription.getPartialBytes() / MIN_RELAY_BYTES_PER_MILLI;
        return subscription.unproductiveMillis > marginMillis + (timeoutMillis << backoffExponent);
    }

    /** Returns whether the replica that serves {@code subscription} has failed to deliver the present backlog. */
    boolean hasFailed(Subscription subscription) {
        return !subscription.relayed
                && failedReplicaIds.contains(subscription.link.getMember().getId());
    }

    void onTick(Subscription active) {
        if (active.stalledMillis > 2 * (STALL_TIMEOUT_MILLIS << backoffExponent)) {
            // No other replica has taken over, so those that failed earlier get another attempt.
            failedReplicaIds.clear();
        }
        if (isStalled(active)) {
            recordFailure(active);
        }
    }

    void recordFailure(Subscription subscription) {
        if (!subscription.relayed) {
            failedReplicaIds.add(subscription.link.getMember().getId());
        }
    }

    long applyBackoff(long durationMillis) {
        return durationMillis << backoffExponent;
    }

    void doubleTimeouts() {
        backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
    }

    void onBacklogDrained() {
        failedReplicaIds.clear();
        backoffExponent = 0;
    }
}
