package dev.troth.client.failover;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that takes new calls, and decides when to hedge or cancel the open calls of another.
 *
 * <p>A slow call proves nothing: long polls and pledges to a distant home are slow by design. So the policy times probes,
 * which depend on the replica and its group alone. When a probe is late, it probes the other replicas, and leaves only
 * for one that is clearly faster at the same moment. An overload or an unreachable home therefore causes no hedges. See
 * journal/client-hedging.md.
 *
 * <p>Use it on one thread. Any thread may call the two getters.
 */
public final class FailoverPolicy {
    public static final Duration DEFAULT_FAILOVER_TIMEOUT = Duration.ofMillis(480);

    /** How often all replicas are probed without a suspicion. It also keeps their connections open. */
    private static final long COMPARISON_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** For how long a retry avoids a replica that was slow or failed a call. */
    private static final long AVOIDANCE_NANOS = Duration.ofSeconds(5).toNanos();

    /** A replica that is only overloaded answers a command within this time, if only with PENDING. */
    private static final long MAX_ANSWER_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int BASELINE_SMOOTHING_DIVISOR = 8;

    /** The client's connections. No method may call the policy before it returns. */
    public interface Replicas {
        boolean hasOpenCalls(int index);

        /** Returns whether all open calls are long polls or subscriptions. */
        default boolean hasOnlyWaitingCalls(int index) {
            return false;
        }

        /** Returns when a call last received data, or when the replica last went from no open call to one. */
        long getLastProgressNanos(int index);

        /** Returns when a part of a large response last arrived, or any earlier time. A probe queues behind it. */
        long getLastBulkTransferNanos(int index);

        /** Must lead to one call of {@link #onProbeAnswered} or, at the latest after a timeout, {@link #onProbeFailed}. */
        void sendProbe(int index);

        /**
         * Moves subscriptions to {@code targetIndex}. If {@code mayHedge}, also sends a copy of each open request there,
         * unless it has one, and records the copies in the budget. It repeats while the replica is slow and has calls.
         */
        void leaveReplica(int index, int targetIndex, boolean mayHedge);

        /** Fails the open calls, which are then retried, and closes the connection. */
        void abandonReplica(int index);
    }

    private final Replicas replicas;
    private final List<ReplicaHealth> healths;
    private final HedgeBudget hedgeBudget;
    private final long failoverTimeoutNanos;
    private final long probeIntervalNanos;
    private final long marginNanos;
    private long comparedAtNanos;
    private volatile int preferredIndex;

    public FailoverPolicy(Replicas replicas, int replicaCount, Duration failoverTimeout, long nowNanos) {
        this.replicas = replicas;
        failoverTimeoutNanos = failoverTimeout.toNanos();
        probeIntervalNanos = failoverTimeoutNanos / 6;
        marginNanos = failoverTimeoutNanos / 12;
        long distantPastNanos = nowNanos - COMPARISON_INTERVAL_NANOS - AVOIDANCE_NANOS - failoverTimeoutNanos;
        comparedAtNanos = distantPastNanos;
        healths = IntStream.range(0, replicaCount)
                .mapToObj(index -> new ReplicaHealth(index, distantPastNanos))
                .toList();
        hedgeBudget = new HedgeBudget(nowNanos);
    }

    public int getPreferredIndex() {
        return preferredIndex;
    }

    public HedgeBudget getHedgeBudget() {
        return hedgeBudget;
    }

    /** Does what is due, and returns the nanoseconds until the next call. Also call it after each probe's result. */
    public long poll(long nowNanos) {
        long delayNanos = probeIntervalNanos;
        for (ReplicaHealth health : healths) {
            if (replicas.hasOpenCalls(health.index)) {
                leaveIfSlow(health, nowNanos);
                sendDueProbes(health, nowNanos);
                delayNanos = Math.min(
                        delayNanos,
                        health.unanswered
                                ? marginNanos / 4
                                : health.probeSentAtNanos + getProbeIntervalNanos(health) - nowNanos);
            }
        }
        return delayNanos;
    }

    /** {@code readLatencyNanos} is the replica's own figure. It exceeds the round trip if the probe joined another. */
    public void onProbeAnswered(int index, long readLatencyNanos, long nowNanos) {
        ReplicaHealth health = healths.get(index);
        health.latencyNanos = Math.max(readLatencyNanos, getWaitNanos(index, health.probeSentAtNanos, nowNanos));
        health.probeInFlight = false;
        health.unanswered = false;
        long excessNanos = Math.min(health.latencyNanos, getLimitNanos(health.baselineNanos)) - health.baselineNanos;
        health.baselineNanos += excessNanos < 0 ? excessNanos : excessNanos / BASELINE_SMOOTHING_DIVISOR;
    }

    /** The probe timed out, or the replica is unreachable or not ready. */
    public void onProbeFailed(int index) {
        healths.get(index).probeInFlight = false;
    }

    /** Moves new calls to another replica, unless an earlier failure has already moved them. */
    public void onCallFailed(int index, long nowNanos) {
        healths.get(index).callFailedAtNanos = nowNanos;
        if (index != preferredIndex) {
            return;
        }
        preferredIndex = IntStream.range(1, healths.size())
                .mapToObj(offset -> healths.get((index + offset) % healths.size()))
                .filter(health -> nowNanos - health.leftAtNanos > AVOIDANCE_NANOS
                        && nowNanos - health.callFailedAtNanos > AVOIDANCE_NANOS)
                .mapToInt(health -> health.index)
                .findFirst()
                .orElse((index + 1) % healths.size());
    }

    /** A hedged poll needs no trip to a round's home, so its client can detect a fault later, unless its own link is slow. */
    private long getProbeIntervalNanos(ReplicaHealth health) {
        return !health.unanswered && replicas.hasOnlyWaitingCalls(health.index)
                ? Math.max(probeIntervalNanos, 2 * (probeIntervalNanos - health.latencyNanos))
                : probeIntervalNanos;
    }

    private void sendDueProbes(ReplicaHealth health, long nowNanos) {
        boolean late = getLatencyNanos(health, nowNanos) > getLimitNanos(health.baselineNanos);
        boolean sent =
                nowNanos - health.probeSentAtNanos >= getProbeIntervalNanos(health) && sendProbeIfDue(health, nowNanos);
        if ((late && health.unanswered) || (sent && nowNanos - comparedAtNanos > COMPARISON_INTERVAL_NANOS)) {
            comparedAtNanos = nowNanos;
            healths.forEach(other -> sendProbeIfDue(other, nowNanos));
        }
    }

    private boolean sendProbeIfDue(ReplicaHealth health, long nowNanos) {
        if (health.probeInFlight || nowNanos - health.probeSentAtNanos < probeIntervalNanos) {
            return false;
        }
        if (!health.unanswered) {
            health.unanswered = true;
            health.unansweredSinceNanos = nowNanos;
        }
        health.probeInFlight = true;
        health.probeSentAtNanos = nowNanos;
        replicas.sendProbe(health.index);
        return true;
    }

    private void leaveIfSlow(ReplicaHealth suspect, long nowNanos) {
        long latencyNanos = getLatencyNanos(suspect, nowNanos);
        ReplicaHealth fastest = findFastestAlternative(suspect, nowNanos);
        if (fastest == null
                || latencyNanos <= getLimitNanos(fastest.latencyNanos)
                || nowNanos - suspect.leftAtNanos < marginNanos) {
            return;
        }
        suspect.leftAtNanos = nowNanos;
        if (preferredIndex == suspect.index) {
            preferredIndex = fastest.index;
        }
        if (shouldAbandon(suspect, nowNanos)) {
            replicas.abandonReplica(suspect.index);
            return;
        }
        boolean mayHedge = hedgeBudget.isAvailable(nowNanos);
        if (mayHedge) {
            suspect.hedgedAtNanos = nowNanos;
        }
        replicas.leaveReplica(suspect.index, preferredIndex, mayHedge);
    }

    /** Cancelling calls that have no hedge resends them outside the budget, so it needs a far longer silence. */
    private boolean shouldAbandon(ReplicaHealth suspect, long nowNanos) {
        boolean hedged = suspect.hedgedAtNanos - suspect.unansweredSinceNanos > 0;
        long silenceNanos = failoverTimeoutNanos + (hedged ? 0 : MAX_ANSWER_NANOS);
        return suspect.unanswered
                && getLatencyNanos(suspect, nowNanos) > silenceNanos - probeIntervalNanos
                && nowNanos - replicas.getLastProgressNanos(suspect.index) > silenceNanos;
    }

    /**
     * Considers only probes that ran at the same time as the suspect's, because a pause of the client or of the whole
     * group delays those alike.
     */
    private @Nullable ReplicaHealth findFastestAlternative(ReplicaHealth suspect, long nowNanos) {
        ReplicaHealth fastest = null;
        for (ReplicaHealth other : healths) {
            boolean concurrent = suspect.unanswered
                    ? other.probeSentAtNanos - suspect.unansweredSinceNanos >= 0
                    : other.probeSentAtNanos == suspect.probeSentAtNanos;
            boolean recent = nowNanos - other.probeSentAtNanos - other.latencyNanos < failoverTimeoutNanos;
            if (other.index != suspect.index
                    && !other.unanswered
                    && concurrent
                    && recent
                    && (fastest == null || other.latencyNanos < fastest.latencyNanos)) {
                fastest = other;
            }
        }
        return fastest;
    }

    /** Returns a lower bound while the replica has not answered. */
    private long getLatencyNanos(ReplicaHealth health, long nowNanos) {
        return health.unanswered
                ? getWaitNanos(health.index, health.unansweredSinceNanos, nowNanos)
                : health.latencyNanos;
    }

    private long getWaitNanos(int index, long sinceNanos, long nowNanos) {
        return Math.max(0, Math.min(nowNanos - sinceNanos, nowNanos - replicas.getLastBulkTransferNanos(index)));
    }

    /** Returns the highest latency that is not clearly worse than {@code referenceNanos}. */
    private long getLimitNanos(long referenceNanos) {
        return referenceNanos + referenceNanos / 2 + marginNanos;
    }
}
