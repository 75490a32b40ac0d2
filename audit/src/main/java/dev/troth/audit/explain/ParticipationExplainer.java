package dev.troth.audit.explain;

import dev.troth.audit.bundle.VerifiedRound.CertifiedEvent;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Disposition;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Explains a participant's bundle, with one timeline entry per message. */
public final class ParticipationExplainer {
    private final VerifiedParticipation participation;
    private final ExplanationBuilder builder = new ExplanationBuilder();
    private final EventDescriptions descriptions = new EventDescriptions(builder::getPledgeId);

    private ParticipationExplainer(VerifiedParticipation participation) {
        this.participation = participation;
    }

    /** If the two sides disagree, the result interprets nothing: it has no pledges, and shows each message as JSON. */
    public static RoundExplanation explain(VerifiedParticipation participation) {
        return new ParticipationExplainer(participation).buildExplanation();
    }

    private RoundExplanation buildExplanation() {
        boolean isAgreed = participation.disagreements().isEmpty();
        List<VerifiedMessage> messages = new ArrayList<>(participation.received());
        messages.addAll(participation.sent());
        if (isAgreed) {
            messages.forEach(this::applyMessage);
        }
        messages.sort(Comparator.comparingLong(verified -> verified.header().getTimeMillis()));
        for (VerifiedMessage verified : messages) {
            builder.addTimelineEntry(verified.header())
                    .setSequence(verified.sequence())
                    .setKind(verified.message().getKindCase().name().toLowerCase(Locale.ROOT))
                    .setDescription(isAgreed ? describeMessage(verified) : Json.print(verified.message()));
        }
        CertifiedEvent abandonment = participation.abandonment();
        if (abandonment != null) {
            builder.addTimelineEntry(abandonment.header())
                    .setKind("abandoned")
                    .setDescription("retired the home, and abandoned the round with no effect issued");
        }
        RoundExplanation.Builder explanation =
                builder.finishExplanation(participation.roundId(), participation.isSettled());
        if (abandonment != null) {
            explanation.getPledgesBuilderList().forEach(this::abandonPledge);
        }
        return explanation
                .setTerms(participation
                        .received()
                        .getFirst()
                        .message()
                        .getAnnounce()
                        .getTerms())
                .setParticipantId(participation.participantId())
                .addAllDisagreements(participation.disagreements())
                .addAllNotProven(VerifiedParticipation.NOT_PROVEN)
                .build();
    }

    private void abandonPledge(PledgeExplanation.Builder pledge) {
        String withdrawal = builder.findWithdrawal(pledge.getId());
        if (withdrawal != null) {
            pledge.setDisposition(Disposition.DISPOSITION_WITHDRAWN).setReason(withdrawal);
        } else if (!pledge.hasRefusal()) {
            pledge.setDisposition(Disposition.DISPOSITION_ABANDONED)
                    .clearCommittedKw()
                    .setReason("its organization retired the home before it had applied an outcome");
        }
    }

    private void applyMessage(VerifiedMessage verified) {
        StreamMessage message = verified.message();
        builder.applyEvent(
                toEvent(message),
                message.hasPledgeAnswer()
                        ? message.getPledgeAnswer().getTimeMillis()
                        : verified.header().getTimeMillis());
    }

    /** Returns the home's event for {@code message}, as far as the message shows it. It has no kind if there is none. */
    private RoundEvent toEvent(StreamMessage message) {
        RoundEvent.Builder event = RoundEvent.newBuilder();
        event.getCauseBuilder().setSender(participation.participantId());
        switch (message.getKindCase()) {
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
            case OUTCOME ->
                event.getDecidedBuilder()
                        .setSummary(message.getOutcome().getSummary())
                        .setDispositions(message.getOutcome().getDispositions());
            case ACTIVATE ->
                event.getActivatedBuilder().addAllNumbers(message.getActivate().getNumbersList());
            case NOTICE ->
                event.getNoticeSentBuilder()
                        .setRemainingKw(message.getNotice().getRemainingKw())
                        .addAllLostNumbers(message.getNotice().getLostNumbersList());
            case VOTES -> event.setVotesReceived(message.getVotes());
            case RECALL -> event.setRecallReceived(message.getRecall());
            case APPLIED -> event.setApplied(message.getApplied());
            case EFFECT_REPORT -> event.setEffectReported(message.getEffectReport());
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

    private String describeMessage(VerifiedMessage verified) {
        StreamMessage message = verified.message();
        return switch (message.getKindCase()) {
            case ANNOUNCE ->
                "announced the round for " + message.getAnnounce().getTerms().getTargetKw() + " kW";
            case TOTAL -> "reported that " + message.getTotal().getPledgedKw() + " kW are pledged";
            case OFFER ->
                "offered "
                        + EventDescriptions.describePledge(
                                Identifiers.join(
                                        verified.sender(), message.getOffer().getName()),
                                message.getOffer().getTerms());
            case PLEDGE_ANSWER -> EventDescriptions.describeMessage(verified);
            case WITHDRAW ->
                "asked to withdraw " + builder.getPledgeId(message.getWithdraw().getNumber());
            case WITHDRAW_ANSWER ->
                (message.getWithdrawAnswer().hasRefusal() ? "refused to withdraw " : "withdrew ")
                        + builder.getPledgeId(message.getWithdrawAnswer().getNumber());
            default -> descriptions.describeEvent(toEvent(message));
        };
    }
}
