package dev.troth.core.round;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.PlainAcknowledgements;
import dev.troth.core.rules.Feature;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.protocol.Mutation;
import java.util.Objects;

/** Checks and applies {@code effects_acknowledged}, in which an owner reports a round's acknowledgements of one block. */
final class Acknowledgements {
    /** Most acknowledged pledges share it. */
    private static final AcceptedPledgeState PLAIN_STATE = AcceptedPledgeState.newBuilder()
            .setEffectResponse(EFFECT_RESPONSE_ACKNOWLEDGED)
            .build();

    private Acknowledgements() {}

    /** A pledge that has a response already is valid, so that one that crossed its timeout cannot discard the others. */
    static void checkNumbers(RoundActor round, int senderIndex, int[] numbers) throws InvalidMessageException {
        if (!round.getRules().has(Feature.BATCHED_ACKNOWLEDGEMENTS)) {
            throw new InvalidMessageException("the rules of round " + round.getId() + " have no effects_acknowledged");
        }
        if (numbers.length == 0) {
            throw new InvalidMessageException("numbers is empty");
        }
        for (int number : numbers) {
            if (round.getDisposition(ParticipantMessages.getOwnIndex(round, senderIndex, number))
                    != DISPOSITION_COMMITTED) {
                throw new InvalidMessageException("pledge number=" + number + " has no effect to acknowledge");
            }
        }
    }

    /** Returns whether {@code message} is valid, and cannot end the wait of a notice. */
    static boolean canSkipParsing(RoundActor round, PlainAcknowledgements message) {
        try {
            // No pledge has the owner index of a sender outside the audience.
            checkNumbers(round, round.getAudience().findIndex(message.sender()), message.numbers());
            return !round.getSettlement().isNoticeDue();
        } catch (InvalidMessageException _) {
            return false;
        }
    }

    static void applyNumbers(RoundActor round, int[] numbers, long timeMillis) {
        AcceptedPledges pledges = round.getPledges();
        Assurance assurance = Objects.requireNonNull(round.findAssurance());
        int count = Mutation.ONLY_FIRST_ACKNOWLEDGEMENT_APPLIED.isActive() ? 1 : numbers.length;
        for (int position = 0; position < count; position++) {
            int index = numbers[position] - 1;
            AcceptedPledgeState state = pledges.getState(index);
            if (state.getEffectResponse() == EFFECT_RESPONSE_UNSPECIFIED) {
                assurance.recordReport(index, timeMillis >= round.getEffectEndMillis(index));
                pledges.setState(
                        index,
                        state.equals(AcceptedPledgeState.getDefaultInstance())
                                ? PLAIN_STATE
                                : state.toBuilder()
                                        .setEffectResponse(EFFECT_RESPONSE_ACKNOWLEDGED)
                                        .build());
            }
        }
        Contingency contingency = round.findContingency();
        if (contingency != null) {
            contingency.applyAcknowledgements(round, numbers, timeMillis);
        }
    }

    /**
     * Returns whether the consequences of the acknowledgements that {@code round} has just applied may wait for its
     * {@linkplain WarningScheduler reassessment}. Those of its last ones may not, nor any that a notice may be awaiting.
     */
    static boolean canAwaitReassessment(RoundActor round) {
        return Objects.requireNonNull(round.findAssurance()).hasUnreportedEffects()
                && !round.getSettlement().isNoticeDue();
    }
}
