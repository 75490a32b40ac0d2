package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;

import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.LinkedHashMap;
import java.util.Map;

/** Checks that an owner logs the home of each unended effect as unreachable if it has no recent answer from that home. */
final class HomeReachabilityChecker {
    private static final long PROBE_INTERVAL_MILLIS = 8_000;
    private static final long TIMEOUT_MILLIS = 5_001;

    /** An interval may be a quarter of the time from its beginning to the start, and so a third of that from its end. */
    private static final long LEAD_DIVISOR = 3;

    /** After that much of a window, the interval may be this part of the time since its start. */
    private static final long LONG_WINDOW_MILLIS = 4 * 3_600_000;

    private static final long LONG_WINDOW_DIVISOR = 16;

    /** An event must be missing in this many consecutive scans. */
    private static final int MAX_OVERDUE_SCAN_COUNT = 3;

    private static final long SCAN_INTERVAL_MILLIS = 1_000;

    private final String organizationId;
    private final ProbeModel probes;
    private final Violations violations;

    /** For each unended round, the consecutive scans that found its home wrongly reachable. */
    private final Map<Participation, Integer> overdueCountsByRound = new LinkedHashMap<>();

    private long nextScanMillis;

    HomeReachabilityChecker(String organizationId, ProbeModel probes, Violations violations) {
        this.organizationId = organizationId;
        this.probes = probes;
        this.violations = violations;
    }

    /** Call it when {@code round} has applied its outcome. */
    void addRound(Participation round) {
        if (round.version.includesVersion4()
                && !round.isAbandoned()
                && !Identifiers.getOrganizationId(round.roundId).equals(organizationId)) {
            overdueCountsByRound.put(round, 0);
        }
    }

    /** Call it for each logged change. A block's work is bounded, so the other rounds can follow in the next blocks. */
    void postponeScan(BlockContext block) {
        nextScanMillis = block.getTimeMillis() + 1;
    }

    /** Call it after {@link ProbeModel#endBlock}. */
    void endBlock(BlockContext block) {
        long timeMillis = block.getTimeMillis();
        if (block.behindStall || timeMillis < nextScanMillis) {
            return;
        }
        nextScanMillis = timeMillis + SCAN_INTERVAL_MILLIS;
        overdueCountsByRound
                .keySet()
                .removeIf(round -> timeMillis >= round.terms.getWindow().getEndMillis());
        overdueCountsByRound.replaceAll((round, previousCount) -> {
            int count = isOverdue(round, timeMillis) ? previousCount + 1 : 0;
            if (count == getMaxScanCount(round)) {
                violations.add(
                        WARNINGS,
                        "%s still counted the home of %s as reachable at %d without a recent answer",
                        organizationId,
                        round.roundId,
                        timeMillis);
            }
            return count;
        });
    }

    /** A probe of a retired home is in no stream, so its timeout is counted in scans from when that probe was due. */
    private long getMaxScanCount(Participation round) {
        return probes.isDisconnected(Identifiers.getOrganizationId(round.roundId))
                ? MAX_OVERDUE_SCAN_COUNT + TIMEOUT_MILLIS / SCAN_INTERVAL_MILLIS
                : MAX_OVERDUE_SCAN_COUNT;
    }

    private boolean isOverdue(Participation round, long timeMillis) {
        Window window = round.terms.getWindow();
        long elapsedMillis = timeMillis - window.getStartMillis();
        long intervalMillis = elapsedMillis < LONG_WINDOW_MILLIS
                ? Math.max(PROBE_INTERVAL_MILLIS, -elapsedMillis / LEAD_DIVISOR)
                : elapsedMillis / LONG_WINDOW_DIVISOR;
        return !round.committed.isEmpty()
                && !round.homeUnreachable
                && probes.lacksRecentAnswer(
                        Identifiers.getOrganizationId(round.roundId), intervalMillis, TIMEOUT_MILLIS);
    }
}
