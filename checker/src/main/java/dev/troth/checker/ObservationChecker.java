package dev.troth.checker;

import static dev.troth.checker.Check.ACKNOWLEDGED_IS_COUNTED;
import static dev.troth.checker.Check.CORRECT_ANSWERS;
import static dev.troth.checker.Check.DURABILITY;
import static dev.troth.checker.Check.NOTICES;
import static dev.troth.checker.Check.ONE_OUTCOME;
import static dev.troth.checker.Check.RULES_VERSION;
import static dev.troth.checker.Check.WARNINGS;
import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_UNSPECIFIED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;

import dev.troth.checker.history.Observation;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares what clients were told with the logs. Thread-safe. */
final class ObservationChecker {
    private final FederationModel federation;
    private final ReceiptChecker receipts;
    private final FeedChecker feeds;
    private final Violations violations;

    ObservationChecker(FederationModel federation, ReceiptChecker receipts, FeedChecker feeds, Violations violations) {
        this.feeds = feeds;
        this.federation = federation;
        this.receipts = receipts;
        this.violations = violations;
    }

    void check(Observation observation) {
        switch (observation) {
            case Observation.RoundOpened(var roundId, var terms) -> {
                RoundModel round = federation.findRound(roundId);
                if (round == null || !Terms.areEquivalent(round.terms, terms)) {
                    violations.add(DURABILITY, "acknowledged round %s is not in its home's log", roundId);
                }
            }
            case Observation.PledgeReply reply -> checkReply(reply);
            case Observation.PledgeRead(var _, var pledge) -> checkPledge(pledge);
            case Observation.RoundRead(var organizationId, var round) -> checkRound(organizationId, round);
            case Observation.OutcomeReport(var organizationId, var outcome) ->
                checkOutcome(organizationId, outcome.getRoundId(), outcome.getSummary());
            case Observation.EffectFeedRead feed -> feeds.check(feed);
        }
    }

    private void checkReply(Observation.PledgeReply reply) {
        SubmitPledgeRequest request = reply.request();
        String organizationId = reply.organizationId();
        LocalPledge local = federation.findLocalPledge(organizationId, request.getName());
        if (local != null
                && (local.fingerprint != Terms.getFingerprint(request.getTerms())
                        || !local.roundId.equals(request.getRoundId()))) {
            local = null; // The name is bound to another request.
        }
        boolean accepted = reply.status() == PLEDGE_STATUS_ACCEPTED || reply.status() == PLEDGE_STATUS_WITHDRAWN;
        if (accepted) {
            if (local == null || federation.findHomePledge(organizationId, request.getName(), local) == null) {
                violations.add(
                        ACKNOWLEDGED_IS_COUNTED,
                        "acknowledged pledge %s:%s is not in round %s",
                        organizationId,
                        request.getName(),
                        request.getRoundId());
            }
        } else if (reply.status() == PledgeStatus.PLEDGE_STATUS_PENDING) {
            if (local == null) {
                violations.add(DURABILITY, "pending pledge %s:%s is not logged", organizationId, request.getName());
            }
        } else if (bindsName(reply.errorCode())
                && (local == null
                        || local.status != PLEDGE_STATUS_REFUSED
                        || local.disposition == Disposition.DISPOSITION_ABANDONED
                        || local.refusalCode != reply.errorCode())) {
            violations.add(
                    CORRECT_ANSWERS,
                    "%s:%s was refused with %s, but its log shows %s",
                    organizationId,
                    request.getName(),
                    reply.errorCode(),
                    local == null ? "nothing" : local.status);
        }
        if (reply.receipt() != null) {
            receipts.checkAnswer(reply.receipt(), organizationId, request, accepted);
        }
    }

    /** ID_CONFLICT is absent: it means that another request bound the name. */
    private static boolean bindsName(ErrorCode code) {
        return switch (code) {
            case ERROR_CODE_DEADLINE_PASSED,
                    ERROR_CODE_INSUFFICIENT_CAPACITY,
                    ERROR_CODE_ROUND_DECIDED,
                    ERROR_CODE_ROUND_FULL,
                    ERROR_CODE_INVALID_STATE -> true;
            default -> false;
        };
    }

    /** The home has logged the timeout, and a retirement has kept it from the owner. */
    private boolean isUndeliveredTimeout(Pledge pledge, @Nullable HomePledge home) {
        return pledge.getDeclineCause() == DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED
                && home != null
                && home.timedOut
                && federation.areDisconnected(home.organizationId, Identifiers.getOrganizationId(pledge.getRoundId()));
    }

    private void checkPledge(Pledge pledge) {
        LocalPledge local = federation.findLocalPledge(pledge.getId());
        if (local == null || local.fingerprint != Terms.getFingerprint(pledge.getTerms())) {
            violations.add(CORRECT_ANSWERS, "a read returned pledge %s, which is not logged", pledge.getId());
            return;
        }
        // The home can list a pledge before the pledge's own organization has its answer.
        RoundModel round = federation.findRound(local.roundId);
        HomePledge home = round == null || local.number == 0 ? null : round.findPledge(local.number);
        boolean answered = local.status != PledgeStatus.PLEDGE_STATUS_PENDING
                && local.disposition != Disposition.DISPOSITION_ABANDONED;
        boolean statusAgrees = switch (pledge.getStatus()) {
            case PLEDGE_STATUS_PENDING -> true;
            case PLEDGE_STATUS_ACCEPTED -> home != null || !answered;
            case PLEDGE_STATUS_WITHDRAWN -> home == null ? !answered : home.withdrawn;
            case PLEDGE_STATUS_REFUSED -> local.status == PLEDGE_STATUS_REFUSED;
            case PLEDGE_STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
        };
        boolean dispositionAgrees = home == null
                || (pledge.getDisposition() == Disposition.DISPOSITION_ABANDONED
                        && local.disposition == pledge.getDisposition())
                || pledge.getDisposition() == Disposition.DISPOSITION_UNSPECIFIED
                || (pledge.getDisposition() == Disposition.DISPOSITION_WITHDRAWN && home.withdrawn)
                || (pledge.getDisposition() == Disposition.DISPOSITION_STANDBY && home.retained)
                || (pledge.getDisposition() == home.disposition && pledge.getCommittedKw() == home.committedKw);
        boolean responseAgrees = (pledge.getDeclineCause() == DeclineCause.DECLINE_CAUSE_RETIRED
                        && round != null
                        && round.retiredIds.contains(Identifiers.getOrganizationId(pledge.getId())))
                || isUndeliveredTimeout(pledge, home)
                || pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED
                || local.effectResponse != EffectResponse.EFFECT_RESPONSE_UNSPECIFIED
                || (local.number == 0 && inheritsDecline(pledge));
        if (!statusAgrees || !dispositionAgrees || !responseAgrees) {
            violations.add(
                    CORRECT_ANSWERS,
                    "a read returned %s as %s and %s, but its log shows %s and %s",
                    pledge.getId(),
                    pledge.getStatus(),
                    pledge.getDisposition(),
                    local.status,
                    local.disposition);
        }
        if ((pledge.getEffectIssued() && !local.effectIssued)
                || (pledge.getLate() && !local.effectLate)
                || (pledge.getConditionLost() && local.withheldAtMillis == 0 && !isLostAtHome(pledge, round, home))) {
            violations.add(CORRECT_ANSWERS, "a read returned an effect state of %s that is not logged", pledge.getId());
        }
        if (pledge.hasReceipt()) {
            SubmitPledgeRequest request = SubmitPledgeRequest.newBuilder()
                    .setRoundId(local.roundId)
                    .setName(Identifiers.getName(pledge.getId()))
                    .setTerms(pledge.getTerms())
                    .build();
            receipts.checkAnswer(
                    pledge.getReceipt(), Identifiers.getOrganizationId(pledge.getId()), request, local.number != 0);
        }
    }

    /** {@code home} is null if the owner has not logged the pledge's number, which after a retirement it never may. */
    private static boolean isLostAtHome(Pledge pledge, @Nullable RoundModel round, @Nullable HomePledge home) {
        return home != null
                ? home.lost
                : round != null
                        && round.pledges.stream()
                                .anyMatch(
                                        logged -> logged.lost && logged.getId().equals(pledge.getId()));
    }

    /** The home declines a replacement with its predecessor. The owner logs that only once it has the replacement's number. */
    private boolean inheritsDecline(Pledge pledge) {
        String replacedId = pledge.getTerms().getReplaces();
        LocalPledge replaced = replacedId.isEmpty() ? null : federation.findLocalPledge(replacedId);
        return replaced != null
                && replaced.effectResponse == EffectResponse.EFFECT_RESPONSE_DECLINED
                && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED;
    }

    private void checkRound(String organizationId, Round round) {
        check(new Observation.RoundOpened(round.getId(), round.getTerms()));
        round.getPledgesList().forEach(this::checkPledge);
        RoundModel logged = federation.findRound(round.getId());
        if (logged != null && !RulesVersion.decode(round.getRulesVersion()).equals(logged.version)) {
            violations.add(RULES_VERSION, "%s reported another version for %s", organizationId, round.getId());
        }
        SettlementModel settlement = logged == null ? null : logged.settlement;
        if (round.hasRemainingKw()
                && (settlement == null || !settlement.remainingAmountsKw.contains(round.getRemainingKw()))) {
            violations.add(
                    NOTICES, "%s reported a remaining_kw that no notice of %s has", organizationId, round.getId());
        }
        WarningModel warnings = logged == null ? null : logged.warnings;
        List<String> unconfirmedIds = round.getUnconfirmedOrganizationsList();
        if (warnings == null
                ? round.hasAssuredKw() || !unconfirmedIds.isEmpty()
                : round.getAssuredKw() > warnings.sumAcknowledgedKw()
                        || (!unconfirmedIds.isEmpty()
                                && warnings.sentWarnings.stream()
                                        .noneMatch(sent ->
                                                unconfirmedIds.equals(sent.getUnconfirmedOrganizationsList())))) {
            violations.add(
                    WARNINGS,
                    "%s reported an assured_kw or unconfirmed organizations that the log of %s lacks",
                    organizationId,
                    round.getId());
        }
        if (round.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED
                || round.getStatus() == RoundStatus.ROUND_STATUS_ABORTED
                || round.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED) {
            OutcomeSummary summary = OutcomeSummary.newBuilder()
                    .setStatus(round.getStatus())
                    .setCommittedKw(round.getCommittedKw())
                    .setAbortReason(round.getAbortReason())
                    .setShortfallKw(round.getShortfallKw())
                    .setDecidedAtMillis(round.getDecidedAtMillis())
                    .build();
            checkOutcome(organizationId, round.getId(), summary);
            if (round.hasReceipt() && round.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED) {
                receipts.checkAbandonment(round.getReceipt(), organizationId, round.getId());
            } else if (round.hasReceipt()) {
                receipts.checkOutcome(round.getReceipt(), round.getId(), summary);
            }
        }
    }

    private void checkOutcome(String organizationId, String roundId, OutcomeSummary reported) {
        RoundModel round = federation.findRound(roundId);
        Participation participation = federation.findParticipation(organizationId, roundId);
        if (participation != null && participation.isAbandoned() && reported.equals(participation.outcome)) {
            return;
        }
        if (round == null
                || round.outcome == null
                || participation == null
                || participation.findHomeOutcome() == null) {
            violations.add(DURABILITY, "the outcome of %s that %s reported is not logged", roundId, organizationId);
        } else if (!reported.equals(round.outcome)) {
            violations.add(
                    ONE_OUTCOME,
                    "%s reported %s for %s, but its home logged %s",
                    organizationId,
                    Terms.describe(reported),
                    roundId,
                    Terms.describe(round.outcome));
        }
    }
}
