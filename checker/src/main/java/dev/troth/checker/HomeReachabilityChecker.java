package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;

import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;

/** Checks that an owner logs the home of each unended effect as unreachable if it has no recent answer from that home. */
final class HomeReachabilityChecker implements ReachabilityScan.Rule {
    private static final long PROBE_INTERVAL_MILLIS = 8_000;
    private static final long TIMEOUT_MILLIS = 5_001;

    /** An interval may be a quarter of the time from its beginning to the start, and so a third of that from its end. */
    private static final long LEAD_DIVISOR = 3;

    /** After that much of a window, the interval may be this part of the time since its start. */
    private static final long LONG_WINDOW_MILLIS = 4 * 3_600_000;

    private static final long LONG_WINDOW_DIVISOR = 16;

    /** An event must be missing in this many consecutive scans. */
    private static final int MAX_OVERDUE_SCAN_COUNT = 3;

    final ReachabilityScan scan;

    private final String organizationId;
    private final ProbeModel probes;
    private final Violations violations;

    HomeReachabilityChecker(LogSummary log, ProbeModel probes, Violations violations) {
        this.scan = new ReachabilityScan(log, this);
        this.organizationId = log.organizationId;
        this.probes = probes;
        this.violations = violations;
    }

    /** Call it when {@code round} has applied its outcome. */
    void addRound(Participation round) {
        String homeId = Identifiers.getOrganizationId(round.roundId);
        if (round.version.includesVersion4() && !round.isAbandoned() && !homeId.equals(organizationId)) {
            scan.addRound(homeId, round);
        }
    }

    @Override
    public boolean isOverdue(String homeId, Window window, long timeMillis) {
        long elapsedMillis = timeMillis - window.getStartMillis();
        long intervalMillis = elapsedMillis < LONG_WINDOW_MILLIS
                ? Math.max(PROBE_INTERVAL_MILLIS, -elapsedMillis / LEAD_DIVISOR)
                : elapsedMillis / LONG_WINDOW_DIVISOR;
        return probes.lacksRecentAnswer(homeId, intervalMillis, TIMEOUT_MILLIS);
    }

    /** A probe of a retired home is in no stream, so its timeout is counted in scans from when that probe was due. */
    @Override
    public long getMaxScanCount(String homeId) {
        return probes.isDisconnected(homeId)
                ? MAX_OVERDUE_SCAN_COUNT + TIMEOUT_MILLIS / ReachabilityScan.SCAN_INTERVAL_MILLIS
                : MAX_OVERDUE_SCAN_COUNT;
    }

    @Override
    public void reportOverdue(String homeId, String roundId, long timeMillis) {
        violations.add(
                WARNINGS,
                "%s still counted the home of %s as reachable at %d without a recent answer",
                organizationId,
                roundId,
                timeMillis);
    }
}
