package dev.troth.audit.explain;

import com.google.common.collect.Iterables;
import dev.troth.audit.bundle.VerifiedRound.CertifiedEvent;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TimelineEntry;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Explains a participant's bundle, with one timeline entry per message. */
public final class ParticipationExplainer {
    private final VerifiedParticipation participation;

    private ParticipationExplainer(VerifiedParticipation participation) {
        this.participation = participation;
    }

    /** If the two sides disagree, the result interprets nothing: it has no pledges, and shows each message as JSON. */
    public static RoundExplanation explain(VerifiedParticipation participation) {
        return new ParticipationExplainer(participation).buildExplanation();
    }

    /** Every sent message that has an event depends on received ones alone, so those come first. */
    private RoundExplanation buildExplanation() {
        List<CertifiedEvent> events = new ArrayList<>();
        List<TimelineEntry.Builder> eventEntries = new ArrayList<>();
        List<TimelineEntry.Builder> entries = new ArrayList<>();
        boolean isIgnored = false;
        for (VerifiedMessage verified :
                Iterables.concat(participation.received(), participation.sent(), participation.abandonments())) {
            BlockHeader header = verified.header();
            StreamMessage message = verified.message();
            TimelineEntry.Builder entry = TimelineEntry.newBuilder()
                    .setSequence(verified.sequence())
                    .setTimeMillis(header.getTimeMillis())
                    .setHeight(header.getHeight())
                    .setKeyEpoch(header.getKeyEpoch())
                    .setRulesVersion(header.getRulesVersion())
                    .setOrganizationId(verified.sender())
                    .setKind(message.getKindCase().name().toLowerCase(Locale.ROOT))
                    .setDescription(describeMessage(verified));
            entries.add(entry);
            RoundEvent event = toEvent(message);
            // A participant that has abandoned the round ignores the outcome, and the home's later messages.
            isIgnored = !verified.sender().equals(participation.participantId())
                    && (isIgnored || (message.hasOutcome() && participation.isAbandoned()));
            if (participation.disagreements().isEmpty()
                    && !isIgnored
                    && event.getKindCase() != RoundEvent.KindCase.KIND_NOT_SET) {
                long timeMillis =
                        message.hasPledgeAnswer() ? message.getPledgeAnswer().getTimeMillis() : header.getTimeMillis();
                events.add(new CertifiedEvent(
                        Event.newBuilder()
                                .setTimeMillis(timeMillis)
                                .setRound(event)
                                .build(),
                        header,
                        header));
                eventEntries.add(entry);
            }
        }
        RoundExplanation.Builder explanation =
                RoundExplainer.explainEvents(participation.roundId(), events, /* hasAllPledges= */ false);
        // The first event's description would name the opener, which an announcement omits.
        for (int index = 1; index < events.size(); index++) {
            eventEntries
                    .get(index)
                    .setDescription(explanation.getTimeline(index).getDescription());
        }
        if (participation.disagreements().isEmpty()) {
            for (VerifiedMessage verified : participation.abandonments()) {
                AbandonmentEvidence.explainAbandonment(
                        participation, verified.message().getAbandoned(), explanation);
            }
        }
        explanation.clearTimeline();
        entries.stream()
                .sorted(Comparator.comparingLong(TimelineEntry.Builder::getTimeMillis))
                .forEach(explanation::addTimeline);
        return explanation
                .setTerms(participation
                        .received()
                        .getFirst()
                        .message()
                        .getAnnounce()
                        .getTerms())
                .setSettled(participation.isSettled())
                .setAbandoned(participation.isAbandoned())
                .setParticipantId(participation.participantId())
                .addAllDisagreements(participation.disagreements())
                .addAllNotProven(participation.listUnprovenClaims())
                .build();
    }

    private static String describeMessage(VerifiedMessage verified) {
        StreamMessage message = verified.message();
        return switch (message.getKindCase()) {
            case ANNOUNCE ->
                "announced the round for " + message.getAnnounce().getTerms().getTargetKw() + " kW";
            case OFFER ->
                "sent "
                        + EventDescriptions.describePledge(
                                Identifiers.join(
                                        verified.sender(), message.getOffer().getName()),
                                message.getOffer().getTerms());
            case CONDITIONAL_KW -> "reported that " + message.getConditionalKw() + " committed kW have a condition";
            case CONDITION_INPUTS -> "sent the inputs of the participant's conditions";
            case CLOSURE_ENTRY ->
                "sent the participant's part of the outcome, in which "
                        + message.getClosureEntry().getConditionalKw() + " committed kW have a condition";
            case CONFIRM -> "asked the participant to confirm its pledges";
            case WITHDRAW ->
                "asked to withdraw pledge number " + message.getWithdraw().getNumber();
            case ABANDONED ->
                "retired the home "
                        + (message.getAbandoned().getOutcomeKnown()
                                ? "after it had applied the outcome"
                                : "without the outcome, and abandoned the round");
            default -> Json.print(message);
        };
    }

    /** Returns the home's event for {@code message}, as far as the message shows it. It has no kind if there is none. */
    private RoundEvent toEvent(StreamMessage message) {
        RoundEvent.Builder event = RoundEvent.newBuilder();
        event.getCauseBuilder().setSender(participation.participantId());
        switch (message.getKindCase()) {
            case ANNOUNCE ->
                event.getOpenedBuilder()
                        .setTerms(message.getAnnounce().getTerms())
                        .setRulesVersion(message.getAnnounce().getRulesVersion());
            case GRANT_REQUESTS -> event.setGrantsRequested(message.getGrantRequests());
            case GRANT_REPORTS -> event.setGrantsReported(message.getGrantReports());
            case WARNING -> event.setWarningSent(message.getWarning());
            case STANDBY_CALL -> event.setStandbyCalled(message.getStandbyCall());
            case STANDBY_RELEASE -> event.setStandbyReleased(message.getStandbyRelease());
            case STAND_DOWN -> event.setStoodDown(message.getStandDown());
            case STAND_DOWN_CONFIRMED -> event.setStandDownConfirmed(message.getStandDownConfirmed());
            case ACKNOWLEDGEMENT_TIMEOUT -> event.setAcknowledgementTimedOut(message.getAcknowledgementTimeout());
            case RETIREMENT_DECLINES ->
                event.getParticipantRetiredBuilder()
                        .setOrganizationId(participation.participantId())
                        .addAllDeclinedNumbers(message.getRetirementDeclines().getNumbersList());
            case DELIVERY_REPORT -> event.setDeliveryReported(message.getDeliveryReport());
            case VALIDITY_REPORT -> event.setValidityReported(message.getValidityReport());
            case CONFIRMED -> event.setConfirmed(message.getConfirmed());
            case PLEDGE_ANSWER -> event.setOfferAnswered(toOfferAnswered(message.getPledgeAnswer()));
            case WITHDRAW_ANSWER -> event.setWithdrawAnswered(message.getWithdrawAnswer());
            case PREPARE ->
                event.getVotesRequestedBuilder()
                        .addAllNumbers(message.getPrepare().getNumbersList());
            case RELEASE_LOCKS ->
                event.getLocksReleasedBuilder()
                        .addAllNumbers(message.getReleaseLocks().getNumbersList());
            case PRECOMMIT ->
                event.getPrecommittedBuilder()
                        .addAllNumbers(message.getPrecommit().getNumbersList());
            case OUTCOME -> {
                event.getDecidedBuilder()
                        .setSummary(message.getOutcome().getSummary())
                        .setDispositions(message.getOutcome().getDispositions());
                if (message.getOutcome().hasDay()) {
                    event.getDecidedBuilder().setDay(message.getOutcome().getDay());
                }
            }
            case ACTIVATE ->
                event.getActivatedBuilder()
                        .addAllNumbers(message.getActivate().getNumbersList())
                        .addAllLostNumbers(message.getActivate().getLostNumbersList());
            case NOTICE ->
                event.getNoticeSentBuilder()
                        .setRemainingKw(message.getNotice().getRemainingKw())
                        .addAllLostNumbers(message.getNotice().getLostNumbersList());
            case VOTES -> event.setVotesReceived(message.getVotes());
            case RECALL -> event.setRecallReceived(message.getRecall());
            case APPLIED -> event.setApplied(message.getApplied());
            case EFFECT_REPORT -> event.setEffectReported(message.getEffectReport());
            case EFFECTS_ACKNOWLEDGED -> event.setEffectsAcknowledged(message.getEffectsAcknowledged());
            case ACTIVATED -> event.setActivationApplied(message.getActivated());
            default -> {}
        }
        return event.build();
    }

    private static OfferAnswered.Builder toOfferAnswered(PledgeAnswer answer) {
        OfferAnswered.Builder answered = OfferAnswered.newBuilder()
                .setOffer(Offer.newBuilder().setName(answer.getName()).setTerms(answer.getTerms()));
        return answer.hasRefusal() ? answered.setRefusal(answer.getRefusal()) : answered.setNumber(answer.getNumber());
    }
}
