package dev.troth.checker;

import static dev.troth.checker.Check.ACKNOWLEDGED_IS_COUNTED;
import static dev.troth.checker.Check.CORRECT_ANSWERS;
import static dev.troth.checker.Check.DECLINES;
import static dev.troth.checker.Check.DEFERRED_EFFECTS;
import static dev.troth.checker.Check.EFFECTS_MATCH_OUTCOME;
import static dev.troth.checker.Check.LIVENESS;
import static dev.troth.checker.Check.NOTICES;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.checker.Check.NO_LEAKED_HOLD;
import static dev.troth.checker.Check.ONE_OUTCOME;
import static dev.troth.checker.Check.RULES_VERSION;
import static dev.troth.checker.Check.SETTLEMENT;
import static dev.troth.checker.Check.WARNINGS;

import dev.troth.proto.Disposition;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.StandDown;
import dev.troth.proto.Vote;
import dev.troth.proto.Warning;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Compares the logs of different organizations. */
final class AgreementChecker {
    private final FederationModel federation;
    private final Set<String> faultyIds;
    private final long settledByMillis;
    private final Violations violations;

    /** Work that was due at or before {@code settledByMillis} must be complete. */
    AgreementChecker(FederationModel federation, Set<String> faultyIds, long settledByMillis, Violations violations) {
        this.federation = federation;
        this.faultyIds = faultyIds;
        this.settledByMillis = settledByMillis;
        this.violations = violations;
    }

    void check() {
        federation.rounds().parallelStream().forEach(this::checkRound);
        federation.organizations().values().parallelStream().forEach(this::checkOrganization);
    }

    private void checkOrganization(OrganizationModel organization) {
        federation.listParticipations(organization).parallelStream()
                .forEach(participation -> checkParticipation(organization.id, participation));
        List<LocalPledge> pledges = federation.listPledges(organization);
        pledges.parallelStream().forEach(pledge -> checkLocalPledge(organization.id, pledge.name, pledge));
        pledges.stream()
                .map(pledge -> pledge.claim)
                .filter(claim -> claim != null && claim.resource.grants.contains(claim))
                .distinct()
                .forEach(grant -> checkGrant(organization.id, grant));
        pledges.stream()
                .map(pledge -> pledge.claim == null ? null : pledge.claim.findPool())
                .filter(pool -> pool != null && pool.isComplete)
                .distinct()
                .filter(pool -> pool.streamClaims()
                        .flatMap(claim -> claim.pledges.stream())
                        .allMatch(pledge -> pledge.isResolved() || pledge.number == 0))
                .forEach(pool -> violations.add(NO_LEAKED_HOLD, "%s remains after its last outcome", pool));
    }

    private boolean isDue(RoundModel round) {
        return round.terms.getDeadlineMillis() <= settledByMillis
                || (round.outcome != null && round.outcome.getDecidedAtMillis() <= settledByMillis);
    }

    private List<String> listConnectedMembers(RoundModel round) {
        return round.audience.stream()
                .filter(id -> !federation.areDisconnected(round.homeId, id))
                .toList();
    }

    private void checkRound(RoundModel round) {
        for (HomePledge pledge : round.pledges) {
            checkHomePledge(round, pledge);
        }
        checkNoticesArrived(round);
        checkWarnings(round);
        checkOwnLosses(round);
        checkOwnDeclines(round);
        checkStandDownArrived(round);
        if (!isDue(round)
                || (!round.settled
                        && (round.contingencies.mayDelaySettlement(settledByMillis)
                                || round.mayAwaitExpiry(settledByMillis)))) {
            return;
        }
        if (!round.settled) {
            violations.add(LIVENESS, "round %s is not %s", round.id, round.outcome == null ? "decided" : "settled");
            return;
        }
        for (String organizationId : listConnectedMembers(round)) {
            Participation participation = federation.findParticipation(organizationId, round.id);
            if (!faultyIds.contains(organizationId) && (participation == null || participation.outcome == null)) {
                violations.add(LIVENESS, "%s has not applied the outcome of %s", organizationId, round.id);
            }
        }
    }

    /** A loss that an owner logs without a Notice follows from its own log up to that block, whatever is declined later. */
    private void checkOwnLosses(RoundModel round) {
        record OwnerBlock(String ownerId, long height) {}
        Map<OwnerBlock, Set<HomePledge>> lostByBlock = new LinkedHashMap<>();
        for (HomePledge pledge : round.pledges) {
            LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
            if (local != null && local.isInvalidatedWithoutNotice()) {
                lostByBlock
                        .computeIfAbsent(
                                new OwnerBlock(pledge.organizationId, local.invalidatedHeight),
                                _ -> new LinkedHashSet<>())
                        .add(pledge);
            }
        }
        lostByBlock.forEach((block, lost) -> {
            Set<String> abandoningIds = federation.findAbandoningIds(block.ownerId(), round.id, block.height());
            Set<String> reportedIds = findReportedIds(block.ownerId(), round.id, block.height());
            BitSet holding = round.getSolver().solveCalled(other -> {
                LocalPledge local = other.organizationId.equals(block.ownerId())
                        ? federation.findLocalPledge(block.ownerId(), other.name)
                        : null;
                return !abandoningIds.contains(other.organizationId)
                        && !reportedIds.contains(other.getId())
                        && (local == null || lost.contains(other) || !local.hasEndedBy(block.height()));
            });
            for (HomePledge pledge : lost) {
                if (holding.get(pledge.number - 1)) {
                    violations.add(
                            EFFECTS_MATCH_OUTCOME,
                            "%s was logged as lost at height=%d, where its condition held",
                            pledge.getId(),
                            block.height());
                }
            }
        });
    }

    /** Returns the pledges that were reported to {@code ownerId} up to {@code height}, and that their own logs show as lost. */
    private Set<String> findReportedIds(String ownerId, String roundId, long height) {
        Participation participation = federation.findParticipation(ownerId, roundId);
        Set<String> ids = participation == null ? new HashSet<>() : participation.abandonment.findReportedIds(height);
        ids.removeIf(id -> {
            LocalPledge reported = federation.findLocalPledge(id);
            return reported == null || (!reported.isCancelled() && reported.invalidatedHeight == 0);
        });
        return ids;
    }

    /** No organization issues an effect whose condition is false without the pledges that it declined in earlier blocks. */
    private void checkOwnDeclines(RoundModel round) {
        Map<HomePledge, Long> declineHeights = new HashMap<>();
        Map<String, NavigableSet<Long>> heightsByOwner = new HashMap<>();
        for (HomePledge pledge : round.pledges) {
            LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
            if (local != null && local.isCancelled() && pledge.isCommitted()) {
                declineHeights.put(pledge, local.cancelledHeight);
                heightsByOwner
                        .computeIfAbsent(pledge.organizationId, _ -> new TreeSet<>())
                        .add(local.cancelledHeight);
            }
        }
        heightsByOwner.forEach((ownerId, heights) -> {
            Map<Long, BitSet> holdingByHeight = new HashMap<>();
            for (HomePledge pledge : round.pledges) {
                LocalPledge local =
                        pledge.organizationId.equals(ownerId) ? federation.findLocalPledge(ownerId, pledge.name) : null;
                Long lastHeight = local == null ? null : heights.lower(local.checkedEffectHeight);
                if (lastHeight == null) {
                    continue;
                }
                BitSet holding = holdingByHeight.computeIfAbsent(
                        lastHeight,
                        height -> round.getSolver()
                                .restrictToOwner(ownerId)
                                .solveCallable(other -> !other.organizationId.equals(ownerId)
                                        || declineHeights.getOrDefault(other, Long.MAX_VALUE) > height));
                if (!holding.get(pledge.number - 1)) {
                    violations.add(
                            DECLINES, "the effect of %s rests on a pledge that its owner had declined", pledge.getId());
                }
            }
        });
        round.releaseSolver();
    }

    private void checkStandDownArrived(RoundModel round) {
        StandDown order = round.contingencies.standDown;
        if (order == null || order.getOrderedAtMillis() > settledByMillis) {
            return;
        }
        for (String organizationId : listConnectedMembers(round)) {
            Participation participation = federation.findParticipation(organizationId, round.id);
            if (participation != null && !order.equals(participation.standDown)) {
                violations.add(Check.STAND_DOWN, "%s has not logged the stand-down of %s", organizationId, round.id);
            }
        }
    }

    private void checkNoticesArrived(RoundModel round) {
        SettlementModel settlement = round.settlement;
        if (settlement == null
                || settlement.remainingAmountsKw.isEmpty()
                || settlement.noticeMillis > settledByMillis) {
            return;
        }
        for (String organizationId : listConnectedMembers(round)) {
            Participation participation = federation.findParticipation(organizationId, round.id);
            if (participation != null && !participation.remainingAmountsKw.equals(settlement.remainingAmountsKw)) {
                violations.add(NOTICES, "%s has not received every notice of %s", organizationId, round.id);
            }
        }
    }

    private void checkWarnings(RoundModel round) {
        WarningModel warnings = round.warnings;
        if (warnings == null) {
            return;
        }
        warnings.checkIsCurrent(settledByMillis);
        Set<String> receiverIds = warnings.findReceiverIds();
        for (String organizationId : listConnectedMembers(round)) {
            Participation participation = federation.findParticipation(organizationId, round.id);
            if (participation == null) {
                continue;
            }
            List<Warning> expected = warnings.sentWarnings.stream()
                    .filter(_ -> receiverIds.contains(organizationId))
                    .limit(warnings.warningMillis > settledByMillis ? participation.warnings.size() : Long.MAX_VALUE)
                    .map(warning -> warnings.restrictWarning(warning, organizationId))
                    .toList();
            if (!participation.warnings.equals(expected)) {
                violations.add(WARNINGS, "%s has not logged exactly the warnings of %s", organizationId, round.id);
            }
        }
    }

    private void checkHomePledge(RoundModel round, HomePledge pledge) {
        LocalPledge local = federation.findLocalPledge(pledge.organizationId, pledge.name);
        if (local == null
                || (local.status == PledgeStatus.PLEDGE_STATUS_REFUSED
                        && local.disposition != Disposition.DISPOSITION_ABANDONED)
                || local.fingerprint != pledge.fingerprint
                || !local.roundId.equals(round.id)) {
            violations.add(Check.NO_DOUBLE_COUNT, "round %s counts %s, which has no escrow", round.id, pledge.getId());
            return;
        }
        if (pledge.vote == Vote.VOTE_TAKEN && !local.votedTaken) {
            violations.add(NO_AVOIDABLE_ABORT, "round %s treats %s as taken, but it is not", round.id, pledge.getId());
        }
        if (round.appliedBy.contains(pledge.organizationId)
                && local.getFinalDisposition() == Disposition.DISPOSITION_UNSPECIFIED) {
            violations.add(NO_LEAKED_HOLD, "%s is unresolved, but its organization sent Applied", pledge.getId());
        }
        if (federation.areDisconnected(round.homeId, pledge.organizationId)) {
            // The remaining checks need messages to arrive. AbandonmentChecker has those for this case.
            return;
        }
        if (pledge.deferred && isDue(round) && !local.effectIssued && !local.isCancelled() && !pledge.lost) {
            violations.add(DEFERRED_EFFECTS, "the deferred effect of %s was never issued", pledge.getId());
        }
        if (round.version.includesVersion4()
                && (pledge.activated ? pledge.activationApplied : round.appliedBy.contains(pledge.organizationId))
                && pledge.reportedUnissued != (pledge.isCommitted() && !local.effectIssued)) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "the owner of %s wrongly reported unissued=%b",
                    pledge.getId(),
                    pledge.reportedUnissued);
        }
        if (pledge.activationApplied && !local.effectIssued && !local.isCancelled() && local.withheldAtMillis == 0) {
            violations.add(SETTLEMENT, "%s was acknowledged as activated, but has no effect", pledge.getId());
        }
        // A reported loss may never reach the home. checkOwnLosses requires the proof in that case too.
        if (local.withheldAtMillis != 0
                && local.withheldAtMillis <= settledByMillis
                && (!local.isInvalidatedWithoutNotice()
                        || findReportedIds(pledge.organizationId, round.id, local.invalidatedHeight)
                                .isEmpty())
                && !pledge.lost
                && (!pledge.cancelled
                        || round.getSolver()
                                .solveCalled(other -> other.number == pledge.number || !other.cancelled)
                                .get(pledge.number - 1))) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME, "the effect of %s was withheld, but its condition holds", pledge.getId());
        }
        if (local.acknowledgedAtMillis == 0
                ? pledge.acknowledged
                : local.acknowledgedAtMillis <= settledByMillis && !pledge.responded) {
            violations.add(WARNINGS, "only one of the owner and the home has an acknowledgement of %s", pledge.getId());
        }
        boolean takesReport = pledge.withdrawn ? round.version.includesVersion3() : round.version.includesVersion2();
        boolean reportIsDue = takesReport && local.cancelledAtMillis <= settledByMillis;
        boolean awaitsTimeout = pledge.timedOut && round.contingencies.changeMillis > settledByMillis;
        if (pledge.cancelled ? !local.isCancelled() && !awaitsTimeout : local.isCancelled() && reportIsDue) {
            violations.add(DECLINES, "only one of its home and its owner has %s as declined", pledge.getId());
        }
    }

    private void checkParticipation(String organizationId, Participation participation) {
        RoundModel round = federation.findRound(participation.roundId);
        OutcomeSummary outcome = participation.findHomeOutcome();
        if (round == null || !Terms.areEquivalent(round.terms, participation.terms)) {
            violations.add(
                    Check.DURABILITY,
                    "%s knows terms of %s that its home lacks",
                    organizationId,
                    participation.roundId);
        } else if (!participation.version.equals(round.version)) {
            violations.add(
                    RULES_VERSION, "%s executes %s with another version than its home", organizationId, round.id);
        } else if (outcome != null && !outcome.equals(round.outcome)) {
            violations.add(
                    ONE_OUTCOME,
                    "%s applied %s for %s, but its home logged %s",
                    organizationId,
                    Terms.describe(outcome),
                    round.id,
                    Terms.describe(round.outcome));
        }
    }

    private void checkGrant(String organizationId, LocalClaim grant) {
        Participation participation = federation.findParticipation(organizationId, grant.roundId);
        if (participation != null && participation.outcome != null) {
            violations.add(NO_LEAKED_HOLD, "%s remains after the outcome", grant);
        }
    }

    private void checkLocalPledge(String organizationId, String name, LocalPledge local) {
        if (local.number == 0) {
            if (local.status == PledgeStatus.PLEDGE_STATUS_PENDING && local.recordedAtMillis <= settledByMillis) {
                violations.add(NO_LEAKED_HOLD, "pledge %s:%s was never answered", organizationId, name);
            }
            if (local.committedKw != 0) {
                violations.add(EFFECTS_MATCH_OUTCOME, "%s:%s is committed but not accepted", organizationId, name);
            }
            return;
        }
        HomePledge pledge = federation.findHomePledge(organizationId, name, local);
        if (pledge == null) {
            violations.add(
                    ACKNOWLEDGED_IS_COUNTED, "%s:%s is accepted, but %s lacks it", organizationId, name, local.roundId);
            return;
        }
        if (local.status == PledgeStatus.PLEDGE_STATUS_WITHDRAWN && !pledge.withdrawn) {
            violations.add(CORRECT_ANSWERS, "%s was released, but its home did not withdraw it", pledge.getId());
        }
        RoundModel round = Objects.requireNonNull(federation.findRound(local.roundId));
        boolean awaitsCall = pledge.retained
                && local.disposition == Disposition.DISPOSITION_STANDBY
                && (round.contingencies.changeMillis > settledByMillis
                        || federation.areDisconnected(round.homeId, organizationId));
        if (local.isResolved() && local.disposition != Disposition.DISPOSITION_ABANDONED && !awaitsCall) {
            checkResolution(local, pledge);
        }
        Participation participation = federation.findParticipation(organizationId, local.roundId);
        if (participation != null) {
            AutomaticDeclines.checkDeclinedBy(
                    participation,
                    local,
                    Objects.requireNonNull(federation.organizations().get(organizationId)),
                    settledByMillis,
                    violations);
        }
        if (participation != null
                && participation.outcome != null
                && local.getFinalDisposition() == Disposition.DISPOSITION_UNSPECIFIED) {
            violations.add(NO_LEAKED_HOLD, "%s is unresolved after the outcome of %s", pledge.getId(), local.roundId);
        }
    }

    private void checkResolution(LocalPledge local, HomePledge pledge) {
        if (local.disposition != pledge.disposition
                || local.committedKw != pledge.committedKw
                || local.deferred != pledge.deferred) {
            violations.add(
                    EFFECTS_MATCH_OUTCOME,
                    "%s was resolved as %s with %d kW, but its home decided %s with %d kW",
                    pledge.getId(),
                    local.disposition,
                    local.committedKw,
                    pledge.disposition,
                    pledge.committedKw);
        }
        if (local.isCommitted()
                && !local.deferred
                && !local.effectIssued
                && !local.isCancelled()
                && local.withheldAtMillis == 0) {
            violations.add(EFFECTS_MATCH_OUTCOME, "%s is committed, but has no effect", pledge.getId());
        }
    }
}
