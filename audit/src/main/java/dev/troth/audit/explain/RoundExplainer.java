package dev.troth.audit.explain;

import static dev.troth.proto.Disposition.DISPOSITION_ABANDONED;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.Disposition.DISPOSITION_UNSPECIFIED;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;

import dev.troth.audit.AppliedLists;
import dev.troth.audit.PledgeOutcome;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.bundle.VerifiedRound.CertifiedEvent;
import dev.troth.core.validation.RoundOptions;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Applied;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Event;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.TimelineEntry;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Folds a verified log into one explanation per pledge and one timeline entry per event. */
public final class RoundExplainer {
    private final RoundExplanation.Builder explanation = RoundExplanation.newBuilder();
    private final List<PledgeExplanation.Builder> offers = new ArrayList<>();

    private final Map<Integer, PledgeExplanation.Builder> acceptedByNumber = new LinkedHashMap<>();

    /** Why a pledge was withdrawn, by pledge id. */
    private final Map<String, String> withdrawals = new HashMap<>();

    private RoundExplainer() {}

    public static RoundExplanation explain(VerifiedRound round) {
        BlockHeader lastHeader = round.events().getLast().header();
        return explainEvents(round.roundId(), round.events(), /* hasAllPledges= */ true)
                .setSettled(round.isSettled())
                .setCompleteBeforeHeight(lastHeader.getHeight())
                .setCompleteBeforeMillis(lastHeader.getTimeMillis())
                .build();
    }

    /** The timeline has one entry for each of {@code events}, in their order. */
    static RoundExplanation.Builder explainEvents(String roundId, List<CertifiedEvent> events, boolean hasAllPledges) {
        RoundExplainer explainer = new RoundExplainer();
        EventDescriptions descriptions =
                new EventDescriptions(number -> explainer.getPledge(number).getId());
        EffectEvidence evidence = new EffectEvidence(explainer::getPledge);
        AssuranceEvidence assurance = new AssuranceEvidence();
        ContingencyEvidence contingencies = new ContingencyEvidence(explainer.explanation, explainer.acceptedByNumber);
        AppliedLists appliedLists = new AppliedLists();
        String homeId = Identifiers.getOrganizationId(roundId);
        for (CertifiedEvent certified : events) {
            Event event = certified.event();
            RoundEvent roundEvent = appliedLists.expandEvent(certified.expandFreshness());
            explainer.applyEvent(roundEvent, event.getTimeMillis());
            evidence.applyEvent(roundEvent, certified.causeHeader());
            contingencies.applyEvent(roundEvent, event.getTimeMillis());
            assurance.applyEvent(roundEvent, event.getTimeMillis());
            explainer.explanation.addTimeline(TimelineEntry.newBuilder()
                    .setSequence(event.getSequence())
                    .setTimeMillis(event.getTimeMillis())
                    .setHeight(event.getHeight())
                    .setKeyEpoch(certified.header().getKeyEpoch())
                    .setRulesVersion(certified.header().getRulesVersion())
                    .setOrganizationId(
                            roundEvent.hasCause() ? roundEvent.getCause().getSender() : homeId)
                    .setKind(roundEvent.getKindCase().name().toLowerCase(Locale.ROOT))
                    .setDescription(descriptions.describeEvent(roundEvent, event.getTimeMillis())));
        }
        for (int number : explainer.acceptedByNumber.keySet()) {
            if (explainer.getPledge(number).getCommittedKw() > 0) {
                evidence.explainEffect(number);
            }
        }
        if (!explainer.explanation.hasOutcome()) {
            explainer.explainWithdrawals();
        }
        if (hasAllPledges) {
            assurance.explainAssurance(explainer.explanation, explainer::getPledge);
        } else {
            assurance.explainOwnWarning(explainer::getPledge);
        }
        explainer.offers.forEach(explainer.explanation::addPledges);
        return explainer.explanation.setRoundId(roundId);
    }

    private void applyEvent(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case OPENED ->
                explanation
                        .setTerms(event.getOpened().getTerms())
                        .setOpenedBy(event.getOpened().getOpener().getSubject());
            case OFFER_ANSWERED -> addOffer(event.getCause().getSender(), event.getOfferAnswered(), timeMillis);
            case WITHDRAW_ANSWERED -> {
                if (!event.getWithdrawAnswered().hasRefusal()) {
                    withdrawals.put(
                            getPledge(event.getWithdrawAnswered().getNumber()).getId(),
                            "withdrawn at " + Times.formatTime(timeMillis));
                }
            }
            case DECIDED -> applyDecision(event.getDecided());
            case APPLIED -> {
                Applied applied = event.getApplied();
                Stream.of(applied.getCommittedList(), applied.getReleasedList(), applied.getStandbyList())
                        .flatMap(List::stream)
                        .forEach(number -> getPledge(number).setAppliedAtMillis(applied.getTimeMillis()));
            }
            case NOTICE_SENT -> explanation.setRemainingKw(event.getNoticeSent().getRemainingKw());
            default -> {}
        }
    }

    private void addOffer(String sender, OfferAnswered answered, long timeMillis) {
        PledgeExplanation.Builder pledge = PledgeExplanation.newBuilder()
                .setId(Identifiers.join(sender, answered.getOffer().getName()))
                .setTerms(answered.getOffer().getTerms())
                .setAnsweredAtMillis(timeMillis);
        offers.add(pledge);
        if (answered.hasRefusal()) {
            pledge.setRefusal(answered.getRefusal())
                    .setReason("refused: " + answered.getRefusal().getMessage());
            return;
        }
        acceptedByNumber.put(
                answered.getNumber(), pledge.setReason("accepted; the log ends before the round's outcome"));
        if (!pledge.getTerms().getReplaces().isEmpty()) {
            withdrawals.put(
                    pledge.getTerms().getReplaces(),
                    "replaced by " + pledge.getId() + " at " + Times.formatTime(timeMillis));
        }
    }

    /** A withdrawal is final, although only the outcome logs the disposition. */
    private void explainWithdrawals() {
        for (PledgeExplanation.Builder pledge : acceptedByNumber.values()) {
            String reason = withdrawals.get(pledge.getId());
            if (reason != null) {
                pledge.setDisposition(Disposition.DISPOSITION_WITHDRAWN).setReason(reason);
            }
        }
    }

    private void applyDecision(RoundDecided decision) {
        explanation.setOutcome(decision.getSummary());
        if (decision.hasDay()) {
            explanation.setDay(decision.getDay());
        }
        explanation.setCancelledBy(decision.getCancelledBy().getSubject());
        for (PledgeOutcome outcome : PledgeOutcome.listAll(decision.getDispositions())) {
            PledgeExplanation.Builder pledge = getPledge(outcome.number()).setDisposition(outcome.disposition());
            pledge.setCommittedKw(outcome.getCommittedKw(pledge.getTerms().getKw()))
                    .setReason(describeDisposition(pledge, outcome.detail(), decision));
        }
    }

    private String describeDisposition(
            PledgeExplanation.Builder pledge, DispositionDetail detail, RoundDecided decision) {
        String falseCondition = detail.getReason().isEmpty() ? "" : ": " + detail.getReason();
        if (RoundOptions.needsSolver(explanation.getTerms())) {
            String reason = describeSolvedDisposition(pledge, detail);
            if (reason != null) {
                return reason;
            }
        }
        return switch (pledge.getDisposition()) {
            case DISPOSITION_COMMITTED ->
                (pledge.getTerms().hasCondition() ? "its condition held" : "it had no condition")
                        + (detail.getCommittedKw() > 0 ? "; the round's cap reduced it" : "")
                        + (detail.getDeferred()
                                ? "; its effect waited for the organizations that its condition rests on"
                                : "");
            case DISPOSITION_CONDITION_UNMET -> "its condition was false" + falseCondition;
            case DISPOSITION_CAPACITY_TAKEN ->
                detail.getTakenByCount() == 0
                        ? "it no longer fit within its resource's limits"
                        : "its shared capacity was taken by " + String.join(", ", detail.getTakenByList());
            case DISPOSITION_UNCONFIRMED ->
                "its shared capacity was not locked or granted within the grace period, or by the cutoff before the window's end";
            case DISPOSITION_WITHDRAWN -> Objects.requireNonNull(withdrawals.get(pledge.getId()));
            case DISPOSITION_ROUND_ABORTED ->
                "the round " + EventDescriptions.describeDecision(decision)
                        + (falseCondition.isEmpty() ? "" : "; its condition was false" + falseCondition);
            case DISPOSITION_SURPLUS ->
                "the pledges exceeded the round's cap, and confirmed ones met the target without it"
                        + (pledge.getTerms().hasCondition()
                                ? "; it was released by itself or with power that its condition rests on"
                                : "");
            case DISPOSITION_STANDBY -> "the round's cap left it out, and it was retained as standby";
            case DISPOSITION_DECLINED ->
                "it was declined before the decision"
                        + (pledge.getDeclineCause() == DeclineCause.DECLINE_CAUSE_RETIRED
                                ? EventDescriptions.describeDecline(pledge.getDeclineCause(), "")
                                : "");
            case DISPOSITION_UNSPECIFIED, DISPOSITION_ABANDONED, UNRECOGNIZED ->
                throw new InvariantViolation("the verified outcome gives pledge " + pledge.getId() + " no disposition");
        };
    }

    /** Returns null if the disposition means the same in a round that a solver does not clear. */
    private static @Nullable String describeSolvedDisposition(
            PledgeExplanation.Builder pledge, DispositionDetail detail) {
        return switch (pledge.getDisposition()) {
            case DISPOSITION_COMMITTED ->
                "it is in the selection" + (detail.getCommittedKw() > 0 ? " with a part of its power" : "")
                        + (pledge.getTerms().hasCondition() ? ", and its condition held" : "");
            case DISPOSITION_SURPLUS -> "it is not in the selection";
            case DISPOSITION_STANDBY -> "it is not in the selection, and was retained as standby";
            case DISPOSITION_UNCONFIRMED -> "the home excluded its organization, which did not answer in time";
            default -> null;
        };
    }

    private PledgeExplanation.Builder getPledge(int number) {
        return Objects.requireNonNull(acceptedByNumber.get(number));
    }
}
