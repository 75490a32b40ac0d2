package dev.troth.audit.explain;

import dev.troth.audit.PledgeOutcome;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Abandoned;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectState;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Offer;
import dev.troth.proto.Outcome;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Times;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds to a participant's pledges what its retirement of the home has done to them. */
final class AbandonmentEvidence {
    private AbandonmentEvidence() {}

    static void explainAbandonment(
            VerifiedParticipation participation, Abandoned abandoned, RoundExplanation.Builder explanation) {
        String cause =
                participation.participantId() + " retired the home at " + Times.formatTime(abandoned.getTimeMillis());
        addUnansweredOffers(participation, cause, explanation);
        Set<String> deferredIds = listDeferredIds(participation);
        for (PledgeExplanation.Builder pledge : explanation.getPledgesBuilderList()) {
            boolean isDeferred =
                    deferredIds.contains(pledge.getId()) && pledge.getEffectState() == EffectState.EFFECT_STATE_UNKNOWN;
            if (!abandoned.getOutcomeKnown()) {
                if (!pledge.hasRefusal() && pledge.getDisposition() == Disposition.DISPOSITION_UNSPECIFIED) {
                    pledge.setDisposition(Disposition.DISPOSITION_ABANDONED)
                            .setReason("accepted; " + cause + " without the outcome, so it got no effect");
                }
            } else if (pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_UNSPECIFIED
                    && (isDeferred || pledge.getDisposition() == Disposition.DISPOSITION_STANDBY)) {
                if (isDeferred) {
                    EffectEvidence.markCancelled(pledge);
                }
                pledge.setEffectResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                        .setDeclineCause(DeclineCause.DECLINE_CAUSE_RETIRED)
                        .setReason(pledge.getReason() + "; it was declined when " + cause);
            }
        }
    }

    private static void addUnansweredOffers(
            VerifiedParticipation participation, String cause, RoundExplanation.Builder explanation) {
        Set<String> answeredIds = explanation.getPledgesList().stream()
                .map(PledgeExplanation::getId)
                .collect(Collectors.toSet());
        for (VerifiedMessage verified : participation.sent()) {
            Offer offer = verified.message().getOffer();
            String pledgeId = Identifiers.join(participation.participantId(), offer.getName());
            if (verified.message().hasOffer() && !answeredIds.contains(pledgeId)) {
                String reason = cause + ", before its answer arrived; the home may have counted the pledge";
                explanation
                        .addPledgesBuilder()
                        .setId(pledgeId)
                        .setTerms(offer.getTerms())
                        .setRefusal(ApiErrors.create(ErrorCode.ERROR_CODE_NOT_FOUND, reason))
                        .setDisposition(Disposition.DISPOSITION_ABANDONED)
                        .setReason(reason + ", but it got no effect");
            }
        }
    }

    private static Set<String> listDeferredIds(VerifiedParticipation participation) {
        Set<Integer> deferredNumbers = new HashSet<>();
        Outcome outcome = participation.findOutcome();
        if (outcome != null) {
            PledgeOutcome.listAll(outcome.getDispositions()).stream()
                    .filter(pledge -> pledge.detail().getDeferred())
                    .forEach(pledge -> deferredNumbers.add(pledge.number()));
        }
        return participation.received().stream()
                .map(verified -> verified.message().getPledgeAnswer())
                .filter(answer -> deferredNumbers.contains(answer.getNumber()))
                .map(PledgeAnswer::getName)
                .map(name -> Identifiers.join(participation.participantId(), name))
                .collect(Collectors.toSet());
    }
}
