package dev.troth.node.health;

import dev.troth.proto.HealthReport;
import java.time.Duration;

/**
 * This replica's measurements of one other member. Its <em>delay</em> is the round trip of the reports, or the age of the oldest
 * one that it has not echoed. A pause, a blocking sync, a lack of CPU time, and any fault of a link in either direction all raise that.
 */
final class Sibling {
    /** A silence of about 140 ms reaches this sum, as do three round trips of 120 ms, or ten of 50 ms. */
    private static final long SUSPICION_THRESHOLD_NANOS = Duration.ofMillis(220).toNanos();

    /** Once the delay is normal, this sum takes about 1.5 s to drain, and the suspicion ends then. */
    private static final long MAX_EXCESS_NANOS = 4 * SUSPICION_THRESHOLD_NANOS;

    /** Above this delay, one report is in flight at a time. More would lengthen the queue in which Raft's messages wait. */
    private static final long MAX_PIPELINED_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final long creationNanos;
    private final BacklogMeter lagMeter = new BacklogMeter();
    private final RecentMaximum peakDelay = new RecentMaximum();
    private HealthReport report = HealthReport.getDefaultInstance();
    private boolean hasReport;
    private boolean hasEcho;
    private long receivedNanos;
    private long echoNanos;
    private long roundTripNanos;
    private long sentNanos;
    private long excessNanos;
    private boolean suspected;

    Sibling(long creationNanos) {
        this.creationNanos = creationNanos;
        this.sentNanos = creationNanos;
    }

    void recordReport(HealthReport received, long nowNanos) {
        report = received;
        hasReport = true;
        receivedNanos = nowNanos;
        long sampleNanos = nowNanos - received.getEchoNanos();
        // Otherwise the echo is of an earlier process's clock.
        if (received.hasEchoNanos() && sampleNanos >= 0 && sampleNanos <= nowNanos - creationNanos) {
            hasEcho = true;
            echoNanos = received.getEchoNanos();
            roundTripNanos = sampleNanos;
        }
    }

    boolean needsReport(long nowNanos) {
        boolean isPrompt = hasEcho
                ? getDelayNanos(nowNanos) < MAX_PIPELINED_DELAY_NANOS || echoNanos - sentNanos >= 0
                : hasReport || nowNanos - creationNanos < RESEND_INTERVAL_NANOS;
        return isPrompt || nowNanos - sentNanos >= RESEND_INTERVAL_NANOS;
    }

    HealthReport addEcho(HealthReport outgoing, long nowNanos) {
        sentNanos = nowNanos;
        long heldNanos = Math.min(nowNanos - receivedNanos, HealthMonitor.INTERVAL.toNanos());
        return hasReport
                ? outgoing.toBuilder()
                        .setEchoNanos(report.getSentNanos() + heldNanos)
                        .build()
                : outgoing;
    }

    /** Call it once for each tick, on every sibling before the first {@link #updateSuspicion}. */
    void sampleDelay(long nowNanos) {
        peakDelay.addSample(getDelayNanos(nowNanos));
    }

    /**
     * Accumulates the part of the delay that exceeds {@code allowedDelayNanos} (a CUSUM test). The time by which this member
     * certifies blocks later than {@code certifiedHeight} is a delay too, beyond {@code allowedLagNanos}.
     */
    void updateSuspicion(long nowNanos, long allowedDelayNanos, long certifiedHeight, long allowedLagNanos) {
        long lagNanos = hasEcho ? lagMeter.measureAgeNanos(certifiedHeight, report.getCertifiedHeight()) : 0;
        long delayNanos = Math.max(getDelayNanos(nowNanos), lagNanos - allowedLagNanos);
        excessNanos = Math.clamp(excessNanos + delayNanos - allowedDelayNanos, 0, MAX_EXCESS_NANOS);
        suspected = excessNanos > (suspected ? 0 : SUSPICION_THRESHOLD_NANOS);
    }

    boolean isSuspected() {
        return suspected;
    }

    boolean canLead() {
        return hasEcho && report.getCanLead();
    }

    long getPeakDelayNanos() {
        return peakDelay.getValue();
    }

    /** Returns an empty report if the last one is outdated. */
    HealthReport getRecentReport(long nowNanos) {
        return nowNanos - receivedNanos <= 4 * HealthMonitor.INTERVAL.toNanos()
                ? report
                : HealthReport.getDefaultInstance();
    }

    private long getDelayNanos(long nowNanos) {
        return hasEcho ? Math.max(roundTripNanos, nowNanos - echoNanos - HealthMonitor.INTERVAL.toNanos()) : 0;
    }
}
