package dev.troth.node.health;

import static dev.troth.node.health.HealthMonitor.TICK_NANOS;

import dev.troth.proto.HealthReport;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The exchange of reports with one other replica, and its adaptive timeout. */
final class Sibling {
    /** The longest interval between reports to or from a leader. */
    private static final long LEADER_INTERVAL_NANOS = 2 * TICK_NANOS;

    private static final long FOLLOWER_INTERVAL_NANOS = 10 * TICK_NANOS;
    private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(150).toNanos();

    /** A longer gap was a fault, and says nothing about the gaps of a working replica. */
    private static final long MAX_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();

    private static final int GAP_DECAY_TICKS = 400;

    /** A pause or a lost packet ends with a fresh report, so two ticks with this round trip show a queue or a long path. */
    private static final long EVIDENT_ROUND_TRIP_NANOS = Duration.ofMillis(90).toNanos();

    private final String id;
    private final BacklogMeter lagMeter = new BacklogMeter();
    private final long creationNanos;
    private final LatencySeries roundTrips = new LatencySeries(LocalLatency.SUSTAINED_TICKS);
    private final LatencySeries lastRoundTrips = new LatencySeries(2);
    private @Nullable HealthReport report;
    private long receivedNanos;
    private long silenceNanos;
    private long lagNanos;
    private long roundTripNanos;
    private long previousRoundTripNanos;
    private long peakGapNanos;
    private long pendingGapNanos;
    private long intervalNanos = LEADER_INTERVAL_NANOS;
    private long promisedIntervalNanos;
    private long unreportedNanos;

    Sibling(String id, long creationNanos) {
        this.id = id;
        this.creationNanos = creationNanos;
    }

    void onTick(long nowNanos, boolean isLeaderLink, long executedHeight) {
        lagNanos = report == null ? 0 : lagMeter.measureAgeNanos(executedHeight, report.getExecutedHeight());
        // A pause of this process adds one tick at most.
        silenceNanos = Math.min(silenceNanos + TICK_NANOS, nowNanos - receivedNanos);
        peakGapNanos -= peakGapNanos / GAP_DECAY_TICKS;
        roundTrips.addSample(roundTripNanos);
        lastRoundTrips.addSample(roundTripNanos);
        intervalNanos = isLeaderLink ? LEADER_INTERVAL_NANOS : FOLLOWER_INTERVAL_NANOS;
        unreportedNanos += TICK_NANOS;
    }

    void onReport(HealthReport received, long nowNanos) {
        long gapNanos = nowNanos - receivedNanos - getExtraIntervalNanos();
        if (report != null && gapNanos < MAX_TIMEOUT_NANOS) {
            pendingGapNanos = Math.max(pendingGapNanos, gapNanos);
        }
        long sampleNanos = nowNanos - received.getEchoNanos();
        // Otherwise the echo is of an earlier process's clock.
        if (received.hasEchoNanos() && sampleNanos >= 0 && sampleNanos <= nowNanos - creationNanos) {
            previousRoundTripNanos = roundTripNanos;
            roundTripNanos = sampleNanos;
        }
        // A gap counts only once the replica has caught up, or the onset of a fault would postpone its detection.
        if (roundTripNanos < pendingGapNanos / 4) {
            peakGapNanos = Math.max(peakGapNanos, pendingGapNanos);
            pendingGapNanos = 0;
        }
        report = received;
        receivedNanos = nowNanos;
        silenceNanos = 0;
    }

    /** Returns whether no report has left since the last tick. */
    boolean isReportDue() {
        return unreportedNanos > 0;
    }

    /** Returns whether the report cannot wait for another message any longer. */
    boolean isReportOverdue() {
        return unreportedNanos >= Math.min(intervalNanos, promisedIntervalNanos);
    }

    HealthReport stampReport(HealthReport.Builder outgoing, long nowNanos) {
        unreportedNanos = 0;
        promisedIntervalNanos = intervalNanos;
        if (report != null) {
            outgoing.setEchoNanos(report.getSentNanos() + nowNanos - receivedNanos);
        }
        return outgoing.setSentNanos(nowNanos).setIntervalNanos(intervalNanos).build();
    }

    /** Returns null if the replica has sent none, as one of release 0.1.0 never does. */
    @Nullable
    HealthReport getReport() {
        return report;
    }

    /** Returns the lesser of the last two samples, because an idle link keeps a sample for many ticks. */
    long getRoundTripNanos() {
        return Math.min(previousRoundTripNanos, roundTripNanos);
    }

    long computeSustainedRoundTripNanos() {
        long lastNanos = lastRoundTrips.computeMin();
        return lastNanos >= EVIDENT_ROUND_TRIP_NANOS ? lastNanos : roundTrips.computeSustained();
    }

    long getTimeoutNanos() {
        return report == null ? MAX_TIMEOUT_NANOS : Math.clamp(2 * peakGapNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    }

    /** Returns the time since the last report, less what a longer interval than the leader's explains. */
    long getSilenceNanos() {
        return report == null ? Long.MAX_VALUE : silenceNanos - getExtraIntervalNanos();
    }

    boolean isSilent() {
        return report != null && getSilenceNanos() >= getTimeoutNanos();
    }

    /** Returns whether the replica has not reported a block long after this one executed it, whatever the cause. */
    boolean isLagging() {
        return lagNanos - getExtraIntervalNanos() >= MIN_TIMEOUT_NANOS;
    }

    boolean isDegraded() {
        return report != null && report.getUnavailableIdsList().contains(id);
    }

    private long getExtraIntervalNanos() {
        return report == null ? 0 : report.getIntervalNanos() - LEADER_INTERVAL_NANOS;
    }
}
