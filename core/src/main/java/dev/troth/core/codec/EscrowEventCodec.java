package dev.troth.core.codec;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.ConditionLost;
import dev.troth.proto.DeliveryReported;
import dev.troth.proto.EffectIssued;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.LockChanged;
import dev.troth.proto.NoticeIssued;
import dev.troth.proto.PledgeAbandoned;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeRecorded;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.proto.WithdrawRequested;
import org.jspecify.annotations.Nullable;

/** Converts between the records of a resource's frequent events and {@link EscrowEvent}. */
public final class EscrowEventCodec {
    private EscrowEventCodec() {}

    /** Omits the facts of the round unless {@code rules} have them. */
    public static void writeNewPledge(WireWriter output, NewPledge event, Rules rules) {
        output.writeIdentifier(EscrowEvent.ROUND_ID_FIELD_NUMBER, event.roundId());
        output.writeIdentifier(EscrowEvent.PLEDGE_NAME_FIELD_NUMBER, event.name());
        int mark = output.beginMessage(EscrowEvent.RECORDED_FIELD_NUMBER);
        PledgeTermsCodec.writeTerms(output, PledgeRecorded.TERMS_FIELD_NUMBER, event.terms());
        output.writeString(PledgeRecorded.SUBJECT_FIELD_NUMBER, event.subject());
        if (rules.has(Feature.COMPLETE_ESCROW_LOG)) {
            int windowMark = output.beginMessage(PledgeRecorded.WINDOW_FIELD_NUMBER);
            output.writeLong(Window.START_MILLIS_FIELD_NUMBER, event.window().getStartMillis());
            output.writeLong(Window.END_MILLIS_FIELD_NUMBER, event.window().getEndMillis());
            output.endMessage(windowMark);
            output.writeLong(PledgeRecorded.DEADLINE_MILLIS_FIELD_NUMBER, event.deadlineMillis());
            output.writeLong(PledgeRecorded.OTHER_PRODUCT_FIELD_NUMBER, event.otherProduct() ? 1 : 0);
        }
        output.endMessage(mark);
    }

    /** Requires an event of kind {@code recorded}. */
    public static NewPledge decodeNewPledge(EscrowEvent event) {
        PledgeRecorded body = event.getRecorded();
        return new NewPledge(
                event.getRoundId(),
                event.getPledgeName(),
                body.getTerms(),
                body.getSubject(),
                body.getWindow(),
                body.getDeadlineMillis(),
                body.getOtherProduct());
    }

    /** Takes the {@code pledgeName} in UTF-8. */
    public static void writePledgeEvent(WireWriter output, ByteString pledgeName, PledgeEvent event) {
        output.writeBytes(EscrowEvent.PLEDGE_NAME_FIELD_NUMBER, pledgeName);
        switch (event) {
            case PledgeEvent.Answered answer -> writeAnswered(output, answer);
            case PledgeEvent.Resolved resolution -> writeResolved(output, resolution);
            case PledgeEvent.Issued effect -> writeIssued(output, effect);
            case PledgeEvent.WithdrawalRequested(WithdrawRequested body) ->
                output.writeMessage(EscrowEvent.WITHDRAW_REQUESTED_FIELD_NUMBER, body);
            case PledgeEvent.WithdrawalAnswered(WithdrawAnswer body) ->
                output.writeMessage(EscrowEvent.WITHDRAW_ANSWERED_FIELD_NUMBER, body);
            case PledgeEvent.LockStateChanged(LockChanged body) ->
                output.writeMessage(EscrowEvent.LOCK_CHANGED_FIELD_NUMBER, body);
            case PledgeEvent.Responded(EffectResponded body) ->
                output.writeMessage(EscrowEvent.EFFECT_RESPONDED_FIELD_NUMBER, body);
            case PledgeEvent.Delivered(DeliveryReported body) ->
                output.writeMessage(EscrowEvent.DELIVERY_REPORTED_FIELD_NUMBER, body);
            case PledgeEvent.Abandoned(PledgeAbandoned body) ->
                output.writeMessage(EscrowEvent.ABANDONED_FIELD_NUMBER, body);
            case PledgeEvent.Claimed(String instance) ->
                output.writeString(EscrowEvent.EFFECT_CLAIMED_FIELD_NUMBER, instance);
            case PledgeEvent.ValidityChanged(boolean isExpired) ->
                output.writeFields(EscrowEvent.newBuilder()
                        .setAcknowledgementExpired(isExpired)
                        .build());
            case PledgeEvent.ConditionInvalidated _ ->
                output.writeMessage(EscrowEvent.CONDITION_LOST_FIELD_NUMBER, ConditionLost.getDefaultInstance());
            case PledgeEvent.Noticed(NoticeIssued body) ->
                output.writeMessage(EscrowEvent.NOTICE_ISSUED_FIELD_NUMBER, body);
        }
    }

    /** Returns null for an event that changes no recorded pledge. */
    public static @Nullable PledgeEvent decodePledgeEvent(EscrowEvent event) {
        return switch (event.getKindCase()) {
            case ANSWERED -> {
                PledgeAnswered body = event.getAnswered();
                yield new PledgeEvent.Answered(
                        body.getSequence(), body.getNumber(), body.hasRefusal() ? body.getRefusal() : null);
            }
            case RESOLVED -> {
                PledgeResolved body = event.getResolved();
                yield new PledgeEvent.Resolved(
                        body.getDisposition(), body.getCommittedKw(), body.hasDetail() ? body.getDetail() : null);
            }
            case EFFECT_ISSUED ->
                new PledgeEvent.Issued(
                        event.getEffectIssued().getKw(), event.getEffectIssued().getLate());
            case WITHDRAW_REQUESTED -> new PledgeEvent.WithdrawalRequested(event.getWithdrawRequested());
            case WITHDRAW_ANSWERED -> new PledgeEvent.WithdrawalAnswered(event.getWithdrawAnswered());
            case LOCK_CHANGED -> new PledgeEvent.LockStateChanged(event.getLockChanged());
            case EFFECT_RESPONDED -> new PledgeEvent.Responded(event.getEffectResponded());
            case DELIVERY_REPORTED -> new PledgeEvent.Delivered(event.getDeliveryReported());
            case ABANDONED -> new PledgeEvent.Abandoned(event.getAbandoned());
            case EFFECT_CLAIMED -> new PledgeEvent.Claimed(event.getEffectClaimed());
            case ACKNOWLEDGEMENT_EXPIRED -> new PledgeEvent.ValidityChanged(event.getAcknowledgementExpired());
            case CONDITION_LOST -> new PledgeEvent.ConditionInvalidated();
            case NOTICE_ISSUED -> new PledgeEvent.Noticed(event.getNoticeIssued());
            default -> null;
        };
    }

    private static void writeAnswered(WireWriter output, PledgeEvent.Answered answer) {
        int mark = output.beginMessage(EscrowEvent.ANSWERED_FIELD_NUMBER);
        output.writeLong(PledgeAnswered.NUMBER_FIELD_NUMBER, answer.number());
        if (answer.refusal() != null) {
            output.writeMessage(PledgeAnswered.REFUSAL_FIELD_NUMBER, answer.refusal());
        }
        output.writeLong(PledgeAnswered.SEQUENCE_FIELD_NUMBER, answer.sequence());
        output.endMessage(mark);
    }

    private static void writeResolved(WireWriter output, PledgeEvent.Resolved resolution) {
        int mark = output.beginMessage(EscrowEvent.RESOLVED_FIELD_NUMBER);
        output.writeLong(
                PledgeResolved.DISPOSITION_FIELD_NUMBER,
                resolution.disposition().getNumber());
        output.writeLong(PledgeResolved.COMMITTED_KW_FIELD_NUMBER, resolution.committedKw());
        if (resolution.detail() != null) {
            output.writeMessage(PledgeResolved.DETAIL_FIELD_NUMBER, resolution.detail());
        }
        output.endMessage(mark);
    }

    private static void writeIssued(WireWriter output, PledgeEvent.Issued effect) {
        int mark = output.beginMessage(EscrowEvent.EFFECT_ISSUED_FIELD_NUMBER);
        output.writeLong(EffectIssued.KW_FIELD_NUMBER, effect.kw());
        output.writeLong(EffectIssued.LATE_FIELD_NUMBER, effect.late() ? 1 : 0);
        output.endMessage(mark);
    }
}
