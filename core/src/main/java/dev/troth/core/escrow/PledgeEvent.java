package dev.troth.core.escrow;

import com.google.protobuf.MessageLite;
import dev.troth.proto.EffectIssued;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LockChanged;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.proto.WithdrawRequested;

/** The kinds of {@link dev.troth.proto.EscrowEvent} that change a recorded pledge. */
sealed interface PledgeEvent {
    /** Returns the number of the event's field that holds {@link #body}. */
    int getFieldNumber();

    MessageLite body();

    record Answered(PledgeAnswered body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.ANSWERED_FIELD_NUMBER;
        }
    }

    record WithdrawalRequested(WithdrawRequested body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.WITHDRAW_REQUESTED_FIELD_NUMBER;
        }
    }

    record WithdrawalAnswered(WithdrawAnswer body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.WITHDRAW_ANSWERED_FIELD_NUMBER;
        }
    }

    record LockStateChanged(LockChanged body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.LOCK_CHANGED_FIELD_NUMBER;
        }
    }

    record Resolved(PledgeResolved body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.RESOLVED_FIELD_NUMBER;
        }
    }

    record Issued(EffectIssued body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.EFFECT_ISSUED_FIELD_NUMBER;
        }
    }

    record Responded(EffectResponded body) implements PledgeEvent {
        @Override
        public int getFieldNumber() {
            return EscrowEvent.EFFECT_RESPONDED_FIELD_NUMBER;
        }
    }
}
