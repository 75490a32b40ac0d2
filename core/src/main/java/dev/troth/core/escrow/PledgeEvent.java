package dev.troth.core.escrow;

import dev.troth.proto.ApiError;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LockChanged;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeRecorded;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.proto.WithdrawRequested;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of {@link EscrowEvent} that name an offered pledge, as the fold decides and applies them. Building the logged
 * form costs more than applying it, so that happens off the fold thread.
 */
sealed interface PledgeEvent {
    /** Sets the {@code kind} of {@code event}, whose {@code round_id} and {@code pledge_name} are set. */
    void setKind(EscrowEvent.Builder event);

    default EscrowEvent toProto(String roundId, String pledgeName) {
        EscrowEvent.Builder event = EscrowEvent.newBuilder().setRoundId(roundId).setPledgeName(pledgeName);
        setKind(event);
        return event.build();
    }

    record Recorded(PledgeTerms terms, String subject, Window window, int replacedIndex) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            event.setRecorded(PledgeRecorded.newBuilder()
                    .setTerms(terms)
                    .setSubject(subject)
                    .setWindow(window)
                    .setReplacedIndex(replacedIndex));
        }
    }

    /** The {@code number} is 0 if there is a {@code refusal}. */
    record Answered(long sequence, int number, @Nullable ApiError refusal) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            PledgeAnswered.Builder answered = PledgeAnswered.newBuilder().setSequence(sequence);
            event.setAnswered(refusal == null ? answered.setNumber(number) : answered.setRefusal(refusal));
        }
    }

    record WithdrawalRequested(String subject) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            event.setWithdrawRequested(WithdrawRequested.newBuilder().setSubject(subject));
        }
    }

    record WithdrawalAnswered(WithdrawAnswer answer) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            event.setWithdrawAnswered(answer);
        }
    }

    record LockStateChanged(LockChanged change) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            event.setLockChanged(change);
        }
    }

    record Resolved(PledgeResolved resolution) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            event.setResolved(resolution);
        }
    }

    record EffectIssued(String resourceId, long kw, Window window, boolean late) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            String pledgeId = Identifiers.join(Identifiers.getOrganizationId(resourceId), event.getPledgeName());
            event.setEffectIssued(Effect.newBuilder()
                    .setId(pledgeId)
                    .setRoundId(event.getRoundId())
                    .setPledgeId(pledgeId)
                    .setResource(resourceId)
                    .setKw(kw)
                    .setWindow(window)
                    .setLate(late));
        }
    }

    record Responded(EffectResponded response) implements PledgeEvent {
        @Override
        public void setKind(EscrowEvent.Builder event) {
            event.setEffectResponded(response);
        }
    }
}
