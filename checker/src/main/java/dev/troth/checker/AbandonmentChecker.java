package dev.troth.checker;

import dev.troth.proto.Condition;
import dev.troth.proto.Disposition;
import dev.troth.proto.NoticeReason;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Compares what a home decided with what its disconnected participants did. Work due by {@code settledByMillis} must be complete. */
record AbandonmentChecker(FederationModel federation, FeedChecker feeds, long settledByMillis, Violations violations) {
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
                    ? committedKwByClaim.merge(claim, pledge.committedKw, Long::sum) <= claim.consumedKw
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
        if (!abandoningIds.isEmpty()) {
            round.pledges.forEach(pledge -> checkNotified(round, pledge));
        }
        for (String memberId : round.audience) {
            Participation member = federation.findParticipation(memberId, round.id);
            if (member != null) {
                checkForwarded(round, memberId, member);
                checkReportedLosses(round, memberId, member.abandonment);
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

    /** Solves with the home's amounts and conditions, without the pledges that the member knew as lost. */
    private void checkReportedLosses(RoundModel round, String memberId, AbandonmentModel member) {
        if (member.evaluationHeights.isEmpty() || !member.hasConditionInputs) {
            return;
        }
        long height = member.evaluationHeights.last();
        Predicate<HomePledge> isReportedLost = member.matchReportedLosses(height);
        RoundSolver solver = round.getSolver();
        BitSet holding = solver.solveCalled(pledge -> {
            LocalPledge own =
                    pledge.organizationId.equals(memberId) ? federation.findLocalPledge(memberId, pledge.name) : null;
            return own == null ? !isReportedLost.test(pledge) : !own.hasEndedBy(height);
        });
        boolean missesTarget = solver.sumCalledKw(holding) < round.terms.getTargetKw();
        for (HomePledge pledge : round.pledges) {
            LocalPledge own =
                    pledge.organizationId.equals(memberId) ? federation.findLocalPledge(memberId, pledge.name) : null;
            if (own == null || !own.effectIssued || own.effectHeight > height) {
                continue;
            }
            Set<NoticeReason> notices = feeds.findNotices(memberId, own);
            boolean hasEnded =
                    own.hasEndedBy(height) || (own.invalidatedHeight != 0 && own.invalidatedHeight <= height);
            boolean lacksTargetNotice =
                    missesTarget && notices != null && !notices.contains(NoticeReason.NOTICE_REASON_TARGET_LOST);
            if (!hasEnded && (!holding.get(pledge.number - 1) || lacksTargetNotice)) {
                violations.add(
                        Check.RETIREMENT,
                        "%s got no notice, although the reported losses of %s end its condition or the target",
                        pledge.getId(),
                        round.id);
            }
        }
    }

    /** An issued effect needs a notice if its condition is false without the abandoning members that it names. */
    private void checkNotified(RoundModel round, HomePledge pledge) {
        LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
        if (local == null || !local.effectIssued || local.isCancelled() || local.invalidatedHeight != 0) {
            return;
        }
        Set<String> abandoningIds = federation.findAbandoningIds(pledge.organizationId, round.id, Long.MAX_VALUE);
        Condition condition =
                round.getSolver().offers.get(pledge.number - 1).getTerms().getCondition();
        if (!canHoldWithout(condition, abandoningIds)) {
            violations.add(
                    Check.RETIREMENT,
                    "%s got no notice, although its condition needs one of %s, which abandoned %s",
                    pledge.getId(),
                    abandoningIds,
                    round.id);
        }
    }

    private static boolean canHoldWithout(Condition condition, Set<String> ownerIds) {
        Predicate<Condition> canHold = child -> canHoldWithout(child, ownerIds);
        return switch (condition.getKindCase()) {
            case REQUIRES_PLEDGE -> !ownerIds.contains(Identifiers.getOrganizationId(condition.getRequiresPledge()));
            case REQUIRES_RESOURCE ->
                !ownerIds.contains(Identifiers.getOrganizationId(condition.getRequiresResource()));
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
