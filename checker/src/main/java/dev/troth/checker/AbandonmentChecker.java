package dev.troth.checker;

import dev.troth.proto.Condition;
import dev.troth.proto.Disposition;
import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Compares what a home decided with what its disconnected participants did. Work due by {@code settledByMillis} must be complete. */
record AbandonmentChecker(FederationModel federation, long settledByMillis, Violations violations) {
    void checkRound(RoundModel round) {
        Map<LocalClaim, Long> committedKwByClaim = new HashMap<>();
        Set<String> abandoningIds = new HashSet<>();
        for (HomePledge pledge : round.pledges) {
            LocalPledge local = federation.areDisconnected(round.homeId, pledge.organizationId)
                    ? federation.findLocalPledge(pledge.organizationId, pledge.name)
                    : null;
            if (local == null || !pledge.isCommitted()) {
                continue;
            }
            if (local.disposition == Disposition.DISPOSITION_ABANDONED) {
                abandoningIds.add(pledge.organizationId);
            }
            LocalClaim claim = local.disposition == Disposition.DISPOSITION_ABANDONED ? local.claim : null;
            boolean isConsumed = claim != null
                    ? claim.tryChargeAbandoned(committedKwByClaim.merge(claim, pledge.committedKw, Long::sum))
                    : pledge.committedKw
                            <= local.claimedKw + (local.predecessor == null ? 0 : local.predecessor.claimedKw);
            if (!isConsumed) {
                violations.add(
                        Check.NO_DOUBLE_COUNT,
                        "round %s committed %s, whose owner released the capacity",
                        round.id,
                        pledge.getId());
            }
        }
        abandoningIds.forEach(abandoningId -> checkWarned(round, abandoningId));
        round.pledges.forEach(pledge -> checkNotified(round, pledge));
        for (String memberId : round.audience) {
            Participation member = federation.findParticipation(memberId, round.id);
            if (member != null) {
                checkForwarded(round, memberId, member);
            }
        }
        round.releaseSolver();
    }

    /** Promise 1: whoever has asked a member that has the outcome gets it. */
    private void checkForwarded(RoundModel round, String memberId, Participation member) {
        if (member.findHomeOutcome() == null || member.abandonment.lastRequestOrOutcomeMillis > settledByMillis) {
            return;
        }
        for (String requesterId : member.abandonment.requesterIds) {
            Participation requester = federation.findParticipation(requesterId, round.id);
            if (requester != null
                    && requester.findHomeOutcome() == null
                    && !federation.areDisconnected(memberId, requesterId)) {
                violations.add(
                        Check.ONE_OUTCOME, "%s lacks the outcome of %s, which %s has", requesterId, round.id, memberId);
            }
        }
    }

    /** An issued effect needs a notice if its condition is false without the abandoning members and reported pledges that it names. */
    private void checkNotified(RoundModel round, HomePledge pledge) {
        LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
        if (local == null || !local.effectIssued || local.isCancelled() || local.invalidatedHeight != 0) {
            return;
        }
        Set<String> lostIds =
                new HashSet<>(federation.findAbandoningIds(pledge.organizationId, round.id, Long.MAX_VALUE));
        Participation participation = federation.findParticipation(pledge.organizationId, round.id);
        if (participation != null) {
            lostIds.addAll(participation.abandonment.findReportedIds(Long.MAX_VALUE));
        }
        if (lostIds.isEmpty()) {
            return;
        }
        Condition condition =
                round.getSolver().offers.get(pledge.number - 1).getTerms().getCondition();
        if (!canHoldWithout(condition, lostIds)) {
            violations.add(
                    Check.RETIREMENT,
                    "%s got no notice, although its condition needs one of %s, which are lost to %s",
                    pledge.getId(),
                    lostIds,
                    round.id);
        }
    }

    /** {@code lostIds} contains ids of organizations and of pledges. */
    private static boolean canHoldWithout(Condition condition, Set<String> lostIds) {
        Predicate<Condition> canHold = child -> canHoldWithout(child, lostIds);
        return switch (condition.getKindCase()) {
            case REQUIRES_PLEDGE ->
                !lostIds.contains(condition.getRequiresPledge())
                        && !lostIds.contains(Identifiers.getOrganizationId(condition.getRequiresPledge()));
            case REQUIRES_RESOURCE -> !lostIds.contains(Identifiers.getOrganizationId(condition.getRequiresResource()));
            case ALL_OF -> condition.getAllOf().getConditionsList().stream().allMatch(canHold);
            case ANY_OF -> condition.getAnyOf().getConditionsList().stream().anyMatch(canHold);
            case AT_LEAST ->
                condition.getAtLeast().getConditionsList().stream()
                                .filter(canHold)
                                .count()
                        >= condition.getAtLeast().getCount();
            case TOTAL_AT_LEAST_KW, ZONE_TOTAL_AT_LEAST, PARTICIPANTS_AT_LEAST, KIND_NOT_SET -> true;
        };
    }

    /** Whoever applied the outcome must learn that a committed pledge has no effect. */
    private void checkWarned(RoundModel round, String abandoningId) {
        Participation abandoned = federation.findParticipation(abandoningId, round.id);
        if (abandoned == null
                || abandoned.outcome == null
                || abandoned.outcome.getDecidedAtMillis() > settledByMillis
                || !round.version.includesVersion4()) {
            return;
        }
        for (String memberId : round.audience) {
            Participation other = federation.findParticipation(memberId, round.id);
            if (other != null
                    && !other.committed.isEmpty()
                    && other.announcedMillis < abandoned.outcome.getDecidedAtMillis()
                    && !federation.areDisconnected(memberId, abandoningId)
                    && !other.abandonedBy.contains(abandoningId)) {
                violations.add(
                        Check.RETIREMENT,
                        "%s has effects of %s, and no warning that %s abandoned it",
                        memberId,
                        round.id,
                        abandoningId);
            }
        }
    }
}
