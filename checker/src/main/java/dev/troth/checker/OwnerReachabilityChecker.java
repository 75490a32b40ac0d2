package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;

import dev.troth.proto.OwnerReachabilityChanged;
import dev.troth.proto.Window;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that a home of rules version 5 counts an owner as unreachable only if its probes show that, and that it does so
 * for each owner of an imminent or running effect that has no recent answer.
 */
final class OwnerReachabilityChecker implements ReachabilityScan.Rule {
    private static final long LEAD_MILLIS = 600_000;
    private static final long PROBE_INTERVAL_MILLIS = 8_000;
    private static final long TIMEOUT_MILLIS = 5_001;

    /** After that much of a window, the interval may be this part of the time since its start. */
    private static final long LONG_WINDOW_MILLIS = 4 * 3_600_000;

    private static final long LONG_WINDOW_DIVISOR = 16;

    /** A backlog of timers can delay an event, so it must be missing in this many consecutive scans. */
    private static final int MAX_OVERDUE_SCAN_COUNT = 3;

    final ReachabilityScan scan;

    private final ProbeModel probes;
    private final RetirementModel retirements;
    private final Violations violations;

    OwnerReachabilityChecker(LogSummary log, ProbeModel probes, RetirementModel retirements, Violations violations) {
        this.scan = new ReachabilityScan(log, this);
        this.probes = probes;
        this.retirements = retirements;
        this.violations = violations;
    }

    /** Call it after a decision in a block of rules version 5. */
    void addRound(RoundModel round) {
        if (round.warnings != null) {
            round.warnings.findReceiverIds().stream()
                    .filter(ownerId -> !ownerId.equals(round.homeId))
                    .forEach(ownerId -> scan.addRound(ownerId, round));
        }
    }

    /** Call it before {@code round} applies the event. */
    void checkChange(RoundModel round, OwnerReachabilityChanged change, BlockContext block) {
        if (round.warnings == null) {
            return;
        }
        long timeMillis = block.getTimeMillis();
        scan.postponeScan(block);
        Set<String> previousIds = round.warnings.unreachableIds;
        Set<String> ownerIds = new TreeSet<>(change.getUnreachableOrganizationsList());
        if (!block.getVersion().includesVersion5()
                || ownerIds.equals(previousIds)
                || !List.copyOf(ownerIds).equals(change.getUnreachableOrganizationsList())
                || ownerIds.contains(round.homeId)
                || !round.warnings.findReceiverIds().containsAll(ownerIds)) {
            violations.add(WARNINGS, "round %s logged the invalid unreachable owners %s", round.id, ownerIds);
        }
        Window window = round.terms.getWindow();
        for (String ownerId : ownerIds) {
            boolean isUnreachable =
                    isRetired(ownerId) || (timeMillis >= window.getStartMillis() - LEAD_MILLIS && isSilent(ownerId));
            if (!previousIds.contains(ownerId) && !(isUnreachable && timeMillis < window.getEndMillis())) {
                violations.add(WARNINGS, "round %s counted %s as unreachable without a cause", round.id, ownerId);
            }
        }
        for (String ownerId : previousIds) {
            boolean isReachable = !isRetired(ownerId)
                    && (probes.getEvidence(ownerId).getRequestTimeMillis() >= window.getEndMillis()
                            || !(probes.lacksRecentAnswer(ownerId, Long.MAX_VALUE, TIMEOUT_MILLIS)
                                    || probes.hasAnsweredLate(ownerId)));
            if (!ownerIds.contains(ownerId) && !isReachable) {
                violations.add(WARNINGS, "round %s counted %s as reachable without a timely answer", round.id, ownerId);
            }
        }
    }

    @Override
    public boolean isOverdue(String ownerId, Window window, long timeMillis) {
        long elapsedMillis = timeMillis - window.getStartMillis();
        long intervalMillis =
                elapsedMillis < LONG_WINDOW_MILLIS ? PROBE_INTERVAL_MILLIS : elapsedMillis / LONG_WINDOW_DIVISOR;
        return isRetired(ownerId)
                || (elapsedMillis >= -LEAD_MILLIS && probes.lacksRecentAnswer(ownerId, intervalMillis, TIMEOUT_MILLIS));
    }

    @Override
    public long getMaxScanCount(String ownerId) {
        return MAX_OVERDUE_SCAN_COUNT;
    }

    @Override
    public void reportOverdue(String ownerId, String roundId, long timeMillis) {
        violations.add(
                WARNINGS, "round %s still counted on %s at %d without a recent answer", roundId, ownerId, timeMillis);
    }

    private boolean isSilent(String ownerId) {
        return probes.isUnreachable(ownerId) || probes.hasAnsweredLate(ownerId);
    }

    private boolean isRetired(String ownerId) {
        return retirements.retiredMillis.containsKey(ownerId);
    }
}
