package dev.troth.core.escrow.event;

import dev.troth.proto.ApiError;
import dev.troth.proto.DeliveryReported;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LockChanged;
import dev.troth.proto.NoticeIssued;
import dev.troth.proto.PledgeAbandoned;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.proto.WithdrawRequested;
import org.jspecify.annotations.Nullable;

/** The kinds of {@link EscrowEvent} that change a recorded pledge. */
public sealed interface PledgeEvent {
    /** The {@code number} is 0 if there is a {@code refusal}. */
    record Answered(long sequence, int number, @Nullable ApiError refusal) implements PledgeEvent {}

    record Resolved(
            Disposition disposition,
            long committedKw,
            @Nullable DispositionDetail detail) implements PledgeEvent {}

    record Issued(long kw, boolean late) implements PledgeEvent {}

    record WithdrawalRequested(WithdrawRequested body) implements PledgeEvent {}

    record WithdrawalAnswered(WithdrawAnswer body) implements PledgeEvent {}

    record LockStateChanged(LockChanged body) implements PledgeEvent {}

    record Responded(EffectResponded body) implements PledgeEvent {}

    record ConditionInvalidated() implements PledgeEvent {}

    record Noticed(NoticeIssued body) implements PledgeEvent {}

    record Delivered(DeliveryReported body) implements PledgeEvent {}

    record Claimed(String instance) implements PledgeEvent {}

    record ValidityChanged(boolean isExpired) implements PledgeEvent {}

    record Abandoned(PledgeAbandoned body) implements PledgeEvent {}
}
