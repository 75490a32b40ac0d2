package dev.troth.audit.explain;

import static dev.troth.proto.AbortReason.ABORT_REASON_CANCELLED;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.AbortReason.ABORT_REASON_UNSPECIFIED;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNSPECIFIED;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.audit.bundle.ProbeAnswers;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Abandoned;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Activate;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.SelectionLimit;
import dev.troth.proto.StandDown;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.proto.Warning;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import dev.troth.protocol.json.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** One line of English for each event or certified message of a round. */
public final class EventDescriptions {
    private static final int MAX_LISTED_COUNT = 5;

    private final IntFunction<String> getPledgeId;

    EventDescriptions(IntFunction<String> getPledgeId) {
        this.getPledgeId = getPledgeId;
    }

    public static String describeOutcome(OutcomeSummary summary) {
        return switch (summary.getAbortReason()) {
            case ABORT_REASON_UNSPECIFIED -> "finalized with " + summary.getCommittedKw() + " kW";
            case ABORT_REASON_TARGET_NOT_MET ->
                summary.getShortfallKw() == 0
                        ? "aborted because its search for a selection gave up at the step limit, although one may exist"
                        : "aborted " + summary.getShortfallKw() + " kW short of its target";
            case ABORT_REASON_CANCELLED -> "aborted on cancellation";
            case ABORT_REASON_EXPIRED -> "aborted undecided at its decide_by time or the end of its window";
            case UNRECOGNIZED -> "aborted with abort_reason " + summary.getAbortReasonValue();
        };
    }

    /** Describes what a receipt proves. */
    public static String describeMessage(VerifiedMessage verified) {
        StreamMessage message = verified.message();
        String round = "round " + Identifiers.join(verified.sender(), message.getRoundName());
        if (message.hasPledgeAnswer()) {
            PledgeAnswer answer = message.getPledgeAnswer();
            String pledge = describePledge(Identifiers.join(verified.receiver(), answer.getName()), answer.getTerms());
            String time = " at " + Times.formatTime(answer.getTimeMillis());
            return answer.hasNumber()
                    ? round + " accepted " + pledge + time
                    : round + " refused " + pledge + time + ": "
                            + answer.getRefusal().getMessage();
        }
        if (message.hasAbandoned()) {
            Abandoned abandoned = message.getAbandoned();
            return verified.sender() + " retired the home of round "
                    + Identifiers.join(abandoned.getHomeId(), message.getRoundName()) + " at "
                    + Times.formatTime(abandoned.getTimeMillis())
                    + (abandoned.getOutcomeKnown() ? ", after its outcome" : ", and abandoned the round");
        }
        return message.hasOutcome()
                ? round + " " + describeOutcome(message.getOutcome().getSummary())
                : verified.sender() + " sent " + Json.print(message) + " to " + verified.receiver();
    }

    String describeEvent(RoundEvent event, long timeMillis) {
        return describeStep(event)
                + describeSearchLimit(event.getStandbySearchLimited())
                + describeLimits(event.getLimitsList())
                + describeFreshness(event, timeMillis);
    }

    private String describeStep(RoundEvent event) {
        return switch (event.getKindCase()) {
            case OPENED ->
                describeCaller(event.getOpened().getOpener()) + " opened the round for "
                        + event.getOpened().getTerms().getTargetKw() + " kW";
            case OFFER_ANSWERED -> describeOffer(event.getCause().getSender(), event.getOfferAnswered());
            case WITHDRAW_ANSWERED ->
                "asked to withdraw "
                        + getPledgeId.apply(event.getWithdrawAnswered().getNumber())
                        + describeAnswer(
                                event.getWithdrawAnswered().hasRefusal(),
                                event.getWithdrawAnswered().getRefusal());
            case ATTEMPT_STARTED ->
                "started closing attempt " + event.getAttemptStarted().getAttempt() + " with grace "
                        + Times.formatDuration(event.getAttemptStarted().getGraceMillis());
            case VOTES_REQUESTED ->
                "asked for votes on " + listPledges(event.getVotesRequested().getNumbersList());
            case VOTES_RECEIVED -> describeVotes(event.getVotesReceived());
            case RECALL_RECEIVED ->
                "recalled the locks of " + listPledges(event.getRecallReceived().getNumbersList());
            case LOCKS_RELEASED ->
                "released the locks of " + listPledges(event.getLocksReleased().getNumbersList());
            case PRECOMMITTED ->
                "became certain to finalize, and precommitted "
                        + listPledges(event.getPrecommitted().getNumbersList());
            case GRACE_RESTARTED -> "restarted the grace period after a leader change or a jump in block time";
            case GRACE_ELAPSED -> "the grace period elapsed";
            case GRANTS_YIELDED ->
                "expected the round to abort, and left "
                        + listItems(event.getGrantsYielded().getResourcesList(), id -> id) + " to later rounds";
            case PARKED -> "parked the round until the owners' answers show that it could finalize";
            case DECIDED ->
                describeDecision(event.getDecided())
                        + (event.getDecided().hasCancelledBy()
                                ? " by " + describeCaller(event.getDecided().getCancelledBy())
                                : "");
            case APPLIED ->
                "logged commitments for " + listPledges(event.getApplied().getCommittedList()) + " and releases for "
                        + listPledges(event.getApplied().getReleasedList())
                        + (event.getApplied().getStandbyCount() == 0
                                ? ""
                                : ", and retained "
                                        + listPledges(event.getApplied().getStandbyList()) + " as standby");
            case ACTIVATED -> describeActivation(event.getActivated());
            case SETTLED -> "every participant has applied the outcome";
            case EFFECTS_ACKNOWLEDGED ->
                "reported the effects of "
                        + listPledges(event.getEffectsAcknowledged().getNumbersList()) + " as acknowledged";
            case EFFECT_REPORTED ->
                "reported the effect of "
                        + getPledgeId.apply(event.getEffectReported().getNumber()) + " as "
                        + formatEnum(event.getEffectReported().getResponse())
                        + describeDecline(
                                event.getEffectReported().getCause(),
                                event.getEffectReported().getReason());
            case GRANTS_REQUESTED ->
                "requested "
                        + listItems(event.getGrantsRequested().getRequestsList(), EventDescriptions::describeRequest);
            case GRANTS_REPORTED ->
                "granted " + listItems(event.getGrantsReported().getReportsList(), EventDescriptions::describeReport);
            case READINESS_CHANGED ->
                event.getReadinessChanged().getReady()
                        ? "could meet the target, and awaited only fresh probe answers"
                        : "no longer awaited only fresh probe answers";
            case STANDBY_CALLED ->
                "called "
                        + event.getStandbyCalled().getCalledKwList().stream()
                                .mapToLong(Long::longValue)
                                .sum() + " kW from standby: "
                        + listPledges(event.getStandbyCalled().getNumbersList())
                        + (event.getStandbyCalled().getDisplacedNumbersCount() == 0
                                ? ""
                                : "; max_kw leaves no room to restore "
                                        + listPledges(event.getStandbyCalled().getDisplacedNumbersList()));
            case STANDBY_SEARCH_ENDED -> "called no standby";
            case DAY_ATTEMPT_STARTED ->
                "started attempt " + event.getDayAttemptStarted().getAttempt()
                        + (event.getDayAttemptStarted().getExcludedOrganizationsCount() == 0
                                ? ""
                                : " without the overdue "
                                        + String.join(
                                                ", ",
                                                event.getDayAttemptStarted().getExcludedOrganizationsList()));
            case DAY_PROPOSED -> "logged the result of its solver";
            case DAY_SEARCH_ENDED -> "ended the search";
            case DAY_PROPOSAL_REJECTED -> "rejected the proposal: " + event.getDayProposalRejected();
            case STANDBY_RELEASED ->
                "released from standby: "
                        + listPledges(event.getStandbyReleased().getNumbersList());
            case ACKNOWLEDGEMENT_OVERDUE ->
                "stopped counting on the unacknowledged effects of "
                        + listPledges(event.getAcknowledgementOverdue().getNumbersList());
            case ACKNOWLEDGEMENT_TIMED_OUT ->
                "cancelled the unacknowledged effects of "
                        + listPledges(event.getAcknowledgementTimedOut().getNumbersList());
            case DELIVERY_REPORTED ->
                "reported that " + getPledgeId.apply(event.getDeliveryReported().getNumber()) + " delivered "
                        + event.getDeliveryReported().getDeliveredKwh() + " kWh";
            case VALIDITY_REPORTED ->
                "reported that the acknowledgement of "
                        + getPledgeId.apply(event.getValidityReported().getNumber())
                        + (event.getValidityReported().getExpired() ? " has expired" : " was renewed");
            case PARTICIPANT_RETIRED ->
                "retired " + event.getParticipantRetired().getOrganizationId()
                        + (event.getParticipantRetired().getDeclinedNumbersCount() == 0
                                ? ""
                                : ", and counts as declined "
                                        + listPledges(
                                                event.getParticipantRetired().getDeclinedNumbersList()));
            case STOOD_DOWN -> describeStandDown(event.getStoodDown());
            case STAND_DOWN_CONFIRMED ->
                "confirmed the stand-down at "
                        + Times.formatTime(event.getStandDownConfirmed().getAtMillis());
            case OWNER_REACHABILITY_CHANGED -> {
                List<String> ownerIds = event.getOwnerReachabilityChanged().getUnreachableOrganizationsList();
                yield ownerIds.isEmpty()
                        ? "can reach every owner again"
                        : "cannot reach " + String.join(", ", ownerIds) + ", whose effects are not assured";
            }
            case WARNING_SENT -> describeWarning(event.getWarningSent());
            case ASKED_EARLY ->
                "asked before the deadline for votes on "
                        + listPledges(event.getAskedEarly().getNumbersList())
                        + (event.getAskedEarly().getOrganizationIdsCount() == 0
                                ? ""
                                : ", and for an answer from "
                                        + String.join(
                                                ", ", event.getAskedEarly().getOrganizationIdsList()));
            case CONFIRMATION_REQUESTED ->
                "asked for a fresh answer from "
                        + String.join(", ", event.getConfirmationRequested().getOrganizationIdsList());
            case CONFIRMED ->
                "answered the request of "
                        + Times.formatTime(event.getConfirmed().getRequestTimeMillis());
            case CONFIRMATION_TIMED_OUT -> "a grace period passed without a fresh answer from every organization asked";
            case ACTIVATION_APPLIED ->
                "logged the activation of "
                        + listPledges(event.getActivationApplied().getNumbersList());
            case NOTICE_SENT ->
                "announced that " + event.getNoticeSent().getRemainingKw() + " kW remain, and that "
                        + listPledges(event.getNoticeSent().getLostNumbersList()) + " lost a condition";
            case KIND_NOT_SET -> throw new InvariantViolation("a verified event has no kind");
        };
    }

    static String describeDecision(RoundDecided decision) {
        OutcomeSummary summary = decision.getSummary();
        if (summary.getAbortReason() == AbortReason.ABORT_REASON_TARGET_NOT_MET && summary.getShortfallKw() == 0) {
            return describeOutcome(summary);
        }
        String outcome = decision.getSmallestSelectionKw() == 0
                ? describeOutcome(summary)
                : "aborted because the smallest selection that meets its target has "
                        + decision.getSmallestSelectionKw() + " kW, above its max_kw";
        return outcome + describeSearchLimit(decision.getSearchLimited());
    }

    private static String describeSearchLimit(boolean isLimited) {
        return isLimited ? "; its search gave up at the step limit, so a better selection may exist" : "";
    }

    /** Returns a suffix for the text of a decline, which is empty if nothing more is known. */
    static String describeDecline(DeclineCause cause, String reason) {
        return switch (cause) {
            case DECLINE_CAUSE_RETIRED -> " because the home retired its organization";
            case DECLINE_CAUSE_STAND_DOWN -> " because the round stood down";
            case DECLINE_CAUSE_UNACKNOWLEDGED -> " because it was not acknowledged in time";
            case DECLINE_CAUSE_UNSPECIFIED, UNRECOGNIZED -> reason.isEmpty() ? "" : " (" + reason + ")";
        };
    }

    private static String describeStandDown(StandDown order) {
        return (order.getEndedBy().isEmpty() ? "stood down" : order.getEndedBy() + " ended the round") + " at "
                + Times.formatTime(order.getAtMillis()) + ": " + order.getReason();
    }

    private static String describeOffer(String sender, OfferAnswered answered) {
        Offer offer = answered.getOffer();
        return "offered " + describePledge(Identifiers.join(sender, offer.getName()), offer.getTerms())
                + describeAnswer(answered.hasRefusal(), answered.getRefusal());
    }

    static String describePledge(String id, PledgeTerms terms) {
        return "pledge " + id + " (" + terms.getKw() + " kW of " + terms.getResource() + ", "
                + formatEnum(terms.getEscrow())
                + (terms.hasWindow()
                        ? ", " + Times.formatTime(terms.getWindow().getStartMillis()) + "/"
                                + Times.formatTime(terms.getWindow().getEndMillis())
                        : "")
                + (terms.hasGroup() ? ", group " + terms.getGroup().getName() : "") + ")";
    }

    private static String describeAnswer(boolean refused, ApiError refusal) {
        return refused ? ": refused with " + formatEnum(refusal.getCode()) : ": accepted";
    }

    private static String describeCaller(Caller caller) {
        return caller.getSubject() + " (token " + caller.getTokenName() + ")";
    }

    private String describeActivation(Activate activation) {
        Set<Integer> lostNumbers = Set.copyOf(activation.getLostNumbersList());
        String description = "activated the deferred effects of "
                + listPledges(activation.getNumbersList().stream()
                        .filter(number -> !lostNumbers.contains(number))
                        .toList());
        return lostNumbers.isEmpty()
                ? description
                : description + "; cancelled those of " + listPledges(activation.getLostNumbersList())
                        + ", which lost a condition";
    }

    private String describeVotes(Votes votes) {
        Map<String, List<Integer>> numbersByVote = new LinkedHashMap<>();
        numbersByVote.put("READY", votes.getReadyList());
        numbersByVote.put("BUSY", votes.getBusyList());
        numbersByVote.put("IDLE", votes.getIdleList());
        numbersByVote.put(
                "TAKEN", votes.getTakenList().stream().map(TakenVote::getNumber).toList());
        return numbersByVote.entrySet().stream()
                .filter(vote -> !vote.getValue().isEmpty())
                .map(vote -> vote.getKey() + " on " + listPledges(vote.getValue()))
                .collect(Collectors.joining("; ", "voted ", ""));
    }

    /** Says who had the capacity that a round of rules version 6 lacked. */
    private static String describeLimits(List<SelectionLimit> limits) {
        return limits.isEmpty() ? "" : "; it could get " + listItems(limits, EventDescriptions::describeLimit);
    }

    private static String describeLimit(SelectionLimit limit) {
        List<String> causes = new ArrayList<>();
        if (limit.getGrantedKw() < limit.getAvailableKw()) {
            causes.add(limit.getGrantedKw() + " kW granted");
        }
        if (limit.getHolderIdsCount() > 0) {
            causes.add("requested or held by undecided rounds of " + String.join(", ", limit.getHolderIdsList()));
        }
        if (limit.getTakenByCount() > 0) {
            causes.add("taken by " + String.join(", ", limit.getTakenByList()));
        }
        if (limit.getContested()) {
            causes.add("an undecided round had priority");
        }
        return limit.getAvailableKw() + " kW of " + limit.getResource()
                + (causes.isEmpty() ? "" : " (" + String.join("; ", causes) + ")");
    }

    private static String describeRequest(GrantRequest request) {
        return request.getRequestedKw() + " kW of " + request.getResource() + " (request " + request.getSequence()
                + (request.getKeepKw() == 0 ? "" : ", keeps " + request.getKeepKw() + " kW")
                + (request.getIntendedKw() == 0 ? "" : ", intends to commit " + request.getIntendedKw() + " kW") + ")";
    }

    private static String describeReport(GrantReport report) {
        long recalledKw = report.getGrantedKw() - report.getKeepKw();
        return report.getGrantedKw() + " kW of " + report.getResource() + " (request " + report.getSequence() + ", "
                + report.getExpectedKw() + " kW expected, " + report.getAttainableKw() + " kW attainable"
                + (recalledKw == 0 ? "" : ", " + recalledKw + " kW recalled")
                + (report.getRecallOverdue() ? ", recall overdue" : "")
                + (report.getWaiting() ? ", waiting)" : ")");
    }

    private String describeWarning(Warning warning) {
        return warning.getUnconfirmedOrganizationsCount() == 0
                ? "cleared the warning, with " + warning.getAssuredKw() + " kW assured"
                : "warned that " + warning.getAssuredKw() + " kW are assured; unconfirmed: "
                        + listItems(warning.getUnconfirmedOrganizationsList(), id -> id)
                        + describeChange("not acknowledged", warning.getUnacknowledgedNumbersList())
                        + describeChange("condition at risk", warning.getAtRiskNumbersList())
                        + describeChange("not in effect", warning.getCancelledNumbersList())
                        + describeChange("now assured", warning.getAssuredNumbersList());
    }

    private String describeChange(String status, List<Integer> numbers) {
        return numbers.isEmpty() ? "" : "; " + status + ": " + listPledges(numbers);
    }

    private static String describeFreshness(RoundEvent event, long timeMillis) {
        List<PeerFreshness> answers = ProbeAnswers.listProven(event).stream()
                .sorted(Comparator.comparingLong(PeerFreshness::getRequestTimeMillis))
                .toList();
        List<PeerFreshness> overdue = event.getFreshnessList().stream()
                .filter(PeerFreshness::getOverdue)
                .toList();
        return (answers.isEmpty()
                        ? ""
                        : "; age of the last answered probe: "
                                + listItems(
                                        answers,
                                        peer -> peer.getOrganizationId() + " "
                                                + (timeMillis - peer.getRequestTimeMillis()) + " ms"))
                + (overdue.isEmpty() ? "" : "; overdue: " + listItems(overdue, PeerFreshness::getOrganizationId));
    }

    private String listPledges(List<Integer> numbers) {
        return numbers.isEmpty() ? "no pledge" : listItems(numbers, getPledgeId::apply);
    }

    private static <T> String listItems(List<T> items, Function<T, String> describeItem) {
        String listed = items.stream().limit(MAX_LISTED_COUNT).map(describeItem).collect(Collectors.joining(", "));
        return items.size() > MAX_LISTED_COUNT
                ? listed + " and " + (items.size() - MAX_LISTED_COUNT) + " more"
                : listed;
    }
}
