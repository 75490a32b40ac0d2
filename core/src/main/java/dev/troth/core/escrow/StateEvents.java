package dev.troth.core.escrow;

import dev.troth.core.escrow.page.PledgeField;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.ParticipationStateLogged;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PledgeRecorded;
import dev.troth.proto.PledgeStateLogged;
import dev.troth.proto.ResourceStateLogged;
import java.util.Objects;

/** Describes the state of actors as events, from which a log of rules version 2 continues one of version 1. */
final class StateEvents {
    private StateEvents() {}

    static EscrowEvent describeResource(ResourceActor resource) {
        ResourceStateLogged.Builder state = ResourceStateLogged.newBuilder()
                .setTerms(resource.getTerms())
                .setVersion(resource.getVersion())
                .addAllSubjects(resource.getSubjects())
                .setPrunedUntilMillis(resource.getHoldings().getPruning().getPrunedUntilMillis());
        for (Reservation reservation : resource.getHoldings().getReservations()) {
            if (reservation.committedKw > 0) {
                state.addCommitmentsBuilder()
                        .setWindow(reservation.window)
                        .setCommittedKw(reservation.committedKw)
                        .setDeclinedKw(reservation.declinedKw)
                        .addAllRounds(reservation.getNamedRounds());
            }
        }
        return EscrowEvent.newBuilder().setResourceState(state).build();
    }

    /** Requires a pledge of a round that follows rules version 1. */
    static EscrowEvent describePledge(ResourceActor resource, OwnPledge pledge) {
        PledgeDetails details = pledge.getDetails();
        PledgeStateLogged.Builder state = PledgeStateLogged.newBuilder()
                .setRecorded(PledgeRecorded.newBuilder()
                        .setTerms(pledge.getTerms())
                        .setSubject(resource.getSubject(pledge.getSubjectIndex()).name)
                        .setWindow(pledge.getWindow())
                        .setDeadlineMillis(pledge.getRound().getDeadlineMillis())
                        .setOtherProduct(pledge.isSet(PledgeField.OTHER_PRODUCT)))
                .setRecordedSequence(pledge.get(PledgeField.RECORDED_SEQUENCE))
                .setWithdrawn(pledge.isWithdrawn())
                .setHeldKw(pledge.getHeldKw())
                .setNumber(pledge.wasAccepted() ? pledge.getNumber() : 0)
                .setAnswerSequence(pledge.get(PledgeField.ANSWER_SEQUENCE))
                .setAnswerHeight(pledge.get(PledgeField.ANSWER_HEIGHT))
                .setWithdrawalPending(pledge.isWithdrawalPending())
                .setReplacementPending(pledge.isSet(PledgeField.REPLACEMENT_PENDING))
                .setReplacedBy(details.getReplacedBy())
                .setLockState(pledge.getLockState())
                .setQueuedUntilMillis(pledge.getQueuedUntilMillis())
                .setDisposition(pledge.getDisposition())
                .setEffectIssued(pledge.isEffectIssued())
                .setLate(pledge.isLate())
                .setEffectResponse(pledge.getEffectResponse());
        if (details.hasRefusal()) {
            state.setRefusal(details.getRefusal());
        }
        if (details.hasDispositionDetail()) {
            state.setDetail(details.getDispositionDetail());
        }
        return EscrowEvent.newBuilder()
                .setRoundId(pledge.getRound().getId())
                .setPledgeName(pledge.getName())
                .setPledgeState(state)
                .build();
    }

    /** Requires a round that follows rules version 1. */
    static ParticipationEvent describeParticipation(Participation round) {
        ParticipationStateLogged.Builder state =
                ParticipationStateLogged.newBuilder().setTerms(round.getTerms()).setClosing(round.hasSeenPrepare());
        OutcomeSummary outcome = round.getOutcome();
        if (outcome != null) {
            MessageLocation location = Objects.requireNonNull(round.getOutcomeLocation(round.getHomeId()));
            state.setOutcome(outcome).setOutcomeSequence(location.getSequence()).setOutcomeHeight(location.getHeight());
        }
        return ParticipationEvent.newBuilder().setState(state).build();
    }
}
