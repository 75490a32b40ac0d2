package dev.troth.node.peer;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether this organization receives a peer's stream, which the heartbeats to that peer report. Durations are sums
 * of ticks, so a pause of this replica does not count. Thread-safe.
 */
final class ReceptionMonitor {
    /** A leader reports once a second, so this is at least 3 s without one, which is longer than a failover. */
    private static final long LEADER_TIMEOUT_MILLIS = 4_000;

    /** Longer than the interval between two reports of a member. */
    private static final long MEMBER_TIMEOUT_MILLIS = 1_000;

    private final AtomicLong leaderReportAgeMillis = new AtomicLong();
    /** Since another member reported that it has a leader, from which only this replica may be cut off. */
    private final AtomicLong memberReportAgeMillis = new AtomicLong();

    private volatile Set<String> silentPeerIds = Set.of();
    private volatile boolean hasLeaderReport;

    void onTick(long elapsedMillis, boolean resetsLeaderTimeout) {
        leaderReportAgeMillis.updateAndGet(ageMillis -> resetsLeaderTimeout ? 0 : ageMillis + elapsedMillis);
        memberReportAgeMillis.addAndGet(elapsedMillis);
    }

    void onLeaderReport(List<String> reportedSilentPeerIds) {
        silentPeerIds = Set.copyOf(reportedSilentPeerIds);
        leaderReportAgeMillis.set(0);
        hasLeaderReport = true;
    }

    void onMemberReport(boolean isMemberLeaderless) {
        if (!isMemberLeaderless) {
            memberReportAgeMillis.set(0);
        }
    }

    boolean isLeaderless() {
        return leaderReportAgeMillis.get() >= LEADER_TIMEOUT_MILLIS;
    }

    /** A process that has just started is within the timeout, but has no evidence of a leader to give the other members. */
    boolean confirmsLeader() {
        return hasLeaderReport && !isLeaderless();
    }

    boolean isReceiving(String peerId) {
        return isLeaderless() ? memberReportAgeMillis.get() < MEMBER_TIMEOUT_MILLIS : !silentPeerIds.contains(peerId);
    }
}
