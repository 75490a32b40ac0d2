package dev.troth.node.detector;

import dev.troth.proto.DelayReport;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * This replica's measurements of one other member. Its <em>delay</em> is the longest of the reports' round trip, the age of the oldest
 * report that it has not echoed, and the duration of its syncs. A pause, a slow disk, a lack of CPU time, and any fault of a link
 * in either direction all raise that.
 */
final class Sibling {
    /** Above this round trip, a report only follows a received one. More would lengthen the queue in which Raft's messages wait. */
    private static final long MAX_PIPELINED_NANOS = Duration.ofMillis(200).toNanos();

    private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    final Suspicion suspicion = new Suspicion();

    private final long intervalNanos;
    private final RecentMaximum recentDelay;
    private DelayReport report = DelayReport.getDefaultInstance();
    private boolean hasReport;
    private long receivedNanos;
    private long lastProgressNanos;
    private long echoNanos;
    private long lastRoundTripNanos;
    /** The lesser of the last two round trips, which one pause does not raise. */
    private long roundTripNanos;

    private long sentNanos;
    private long outageNanos;

    Sibling(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        receivedNanos = nowNanos;
        recentDelay = new RecentMaximum(nowNanos);
        outageNanos = nowNanos - RecentMaximum.MIN_OUTAGE_NANOS;
        restartMeasurement(nowNanos);
    }

    /** Call it when reports resume, because the time without them is no delay. */
    void restartMeasurement(long nowNanos) {
        echoNanos = nowNanos;
        sentNanos = nowNanos;
        lastProgressNanos = nowNanos;
        lastRoundTripNanos = 0;
        roundTripNanos = 0;
        suspicion.clear();
    }

    /** The next process may be of a release that sends no reports. */
    void onDisconnected() {
        report = DelayReport.getDefaultInstance();
        hasReport = false;
        suspicion.clear();
    }

    /** Returns whether {@code received} ends a gap, during which this replica's reports have had an outdated echo. */
    boolean recordReport(DelayReport received, long nowNanos) {
        boolean endsGap = hasReport && nowNanos - receivedNanos > 3 * intervalNanos / 2;
        long endedDelayNanos = Math.max(getDelayNanos(nowNanos), hasReport ? 0 : RecentMaximum.MIN_OUTAGE_NANOS);
        if (!hasReport) {
            restartMeasurement(nowNanos);
        }
        report = received;
        hasReport = true;
        receivedNanos = nowNanos;
        lastProgressNanos = nowNanos;
        long sampleNanos = nowNanos - received.getEchoNanos();
        // An echo from before the measurement began, or of an earlier process's clock, is no sample.
        if (received.hasEchoNanos() && sampleNanos >= 0 && sampleNanos <= nowNanos - echoNanos) {
            echoNanos = received.getEchoNanos();
            roundTripNanos = Math.min(lastRoundTripNanos, sampleNanos);
            lastRoundTripNanos = sampleNanos;
            endedDelayNanos = Math.max(endedDelayNanos, sampleNanos);
        }
        if (endedDelayNanos >= RecentMaximum.MIN_OUTAGE_NANOS) {
            outageNanos = nowNanos;
        }
        // The reports that an outage has queued arrive with every shorter delay.
        boolean followsOutage = nowNanos - outageNanos < RecentMaximum.MIN_OUTAGE_NANOS;
        recentDelay.addSample(followsOutage ? RecentMaximum.MIN_OUTAGE_NANOS : endedDelayNanos, nowNanos);
        return endsGap;
    }

    /** Call it while bytes arrive from this member, behind which its reports wait. */
    void recordProgress(long nowNanos) {
        lastProgressNanos = nowNanos;
    }

    boolean needsReport(long nowNanos) {
        return getLinkDelayNanos(nowNanos) < MAX_PIPELINED_NANOS
                || receivedNanos - sentNanos > 0
                || nowNanos - sentNanos >= RESEND_INTERVAL_NANOS;
    }

    DelayReport addTimes(DelayReport outgoing, long nowNanos) {
        sentNanos = nowNanos;
        DelayReport.Builder timed = outgoing.toBuilder().setSentNanos(nowNanos);
        if (hasReport) {
            timed.setEchoNanos(report.getSentNanos() + Math.min(nowNanos - receivedNanos, intervalNanos));
        }
        return timed.build();
    }

    boolean canLead() {
        return report.getCanLead();
    }

    /** Returns whether nothing has arrived for so long that this member has certainly failed. */
    boolean isSilent(long nowNanos) {
        return nowNanos - lastProgressNanos >= RecentMaximum.MIN_OUTAGE_NANOS;
    }

    /** Returns 0 for a member that sends no reports. */
    long getDelayNanos(long nowNanos) {
        return hasReport
                ? Math.max(getLinkDelayNanos(nowNanos), TimeUnit.MICROSECONDS.toNanos(report.getLogDelayMicros()))
                : 0;
    }

    long getSyncNanos() {
        return TimeUnit.MICROSECONDS.toNanos(report.getSyncMicros());
    }

    /** Returns the longest of the recent delays that have ended. */
    long getRecentDelayNanos(long nowNanos) {
        return recentDelay.getDelayNanos(nowNanos);
    }

    /** Returns an empty report if the last one is outdated. */
    DelayReport getRecentReport(long nowNanos) {
        return nowNanos - receivedNanos <= 4 * intervalNanos ? report : DelayReport.getDefaultInstance();
    }

    private long getLinkDelayNanos(long nowNanos) {
        return Math.max(roundTripNanos, nowNanos - echoNanos - intervalNanos);
    }
}
