package dev.troth.core.escrow;

import dev.troth.core.actor.WireBody;
import dev.troth.core.actor.WireWriter;
import dev.troth.proto.ApiError;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectIssued;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LockChanged;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.proto.WithdrawRequested;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of {@link EscrowEvent} that change a recorded pledge. Each writes the event's {@code kind} field. The three
 * that every pledge has do so without building a message.
 */
sealed interface PledgeEvent extends WireBody {
    /** The {@code number} is 0 if there is a {@code refusal}. */
    record Answered(long sequence, int number, @Nullable ApiError refusal) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            int mark = output.beginMessage(EscrowEvent.ANSWERED_FIELD_NUMBER);
            output.writeLong(PledgeAnswered.NUMBER_FIELD_NUMBER, number);
            if (refusal != null) {
                output.writeMessage(PledgeAnswered.REFUSAL_FIELD_NUMBER, refusal);
            }
            output.writeLong(PledgeAnswered.SEQUENCE_FIELD_NUMBER, sequence);
            output.endMessage(mark);
        }
    }

    record Resolved(
            Disposition disposition,
            long committedKw,
            @Nullable DispositionDetail detail) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            int mark = output.beginMessage(EscrowEvent.RESOLVED_FIELD_NUMBER);
            output.writeLong(PledgeResolved.DISPOSITION_FIELD_NUMBER, disposition.getNumber());
            output.writeLong(PledgeResolved.COMMITTED_KW_FIELD_NUMBER, committedKw);
            if (detail != null) {
                output.writeMessage(PledgeResolved.DETAIL_FIELD_NUMBER, detail);
            }
            output.endMessage(mark);
        }
    }

    record Issued(long kw, boolean late) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            int mark = output.beginMessage(EscrowEvent.EFFECT_ISSUED_FIELD_NUMBER);
            output.writeLong(EffectIssued.KW_FIELD_NUMBER, kw);
            output.writeLong(EffectIssued.LATE_FIELD_NUMBER, late ? 1 : 0);
            output.endMessage(mark);
        }
    }

    record WithdrawalRequested(WithdrawRequested body) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            output.writeMessage(EscrowEvent.WITHDRAW_REQUESTED_FIELD_NUMBER, body);
        }
    }

    record WithdrawalAnswered(WithdrawAnswer body) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            output.writeMessage(EscrowEvent.WITHDRAW_ANSWERED_FIELD_NUMBER, body);
        }
    }

    record LockStateChanged(LockChanged body) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            output.writeMessage(EscrowEvent.LOCK_CHANGED_FIELD_NUMBER, body);
        }
    }

    record Responded(EffectResponded body) implements PledgeEvent {
        @Override
        public void writeFields(WireWriter output) {
            output.writeMessage(EscrowEvent.EFFECT_RESPONDED_FIELD_NUMBER, body);
        }
    }
}
