package dev.troth.core.round;

import com.google.protobuf.ByteString;
import dev.troth.core.home.closing.OwnerDecisions;
import dev.troth.core.rules.Feature;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.Dispositions;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The messages of a decision before rules version 6: an {@code Outcome} for each member. */
final class OutcomeMessages implements DecisionMessages {
    private final byte[] bytes;

    /** Where, in {@link #bytes}, each member's {@code ConditionInputs} field starts, and then its {@code Dispositions} field. */
    private final int[] offsets;

    private final BitSet effectOwners = new BitSet();
    private final long conditionalKw;

    OutcomeMessages(OwnerDecisions decisions) {
        conditionalKw = decisions.getConditionalKw();
        WireWriter output = new WireWriter();
        offsets = new int[2 * decisions.getMemberCount() + 1];
        for (int index = 0; index < decisions.getMemberCount(); index++) {
            OwnerDecisions.Part part = decisions.findPart(index);
            ConditionInputs inputs = part == null ? null : part.findConditionInputs();
            if (inputs != null) {
                output.writeMessage(StreamMessage.CONDITION_INPUTS_FIELD_NUMBER, inputs);
            }
            offsets[2 * index + 1] = output.getSize();
            if (part != null) {
                writeDispositions(output, part);
                effectOwners.set(index, part.hasEffect());
            }
            offsets[2 * index + 2] = output.getSize();
        }
        bytes = Arrays.copyOf(output.getBuffer(), output.getSize());
    }

    @Override
    public void sendMessages(RoundActor round, RoundDecided decision, RoundMessages.Sink sink) {
        OutcomeSummary summary = decision.getSummary();
        Audience audience = round.getAudience();
        if (conditionalKw > 0 && round.getRules().has(Feature.NOTICE_LOWER_BOUND)) {
            for (int index = effectOwners.nextSetBit(0); index >= 0; index = effectOwners.nextSetBit(index + 1)) {
                sink.sendSerialized(audience.getOrganizationId(index), output -> {
                    output.writeString(StreamMessage.ROUND_NAME_FIELD_NUMBER, round.getName());
                    output.writeLong(StreamMessage.CONDITIONAL_KW_FIELD_NUMBER, conditionalKw);
                });
            }
        }
        ByteString summaryBytes = summary.toByteString();
        ByteString logHash = round.getDigest().getLogHash();
        boolean hasDeferredEffects = !round.getSettlement().getDeferred().isEmpty();
        List<String> nonParticipantIds = new ArrayList<>(audience.size());
        for (int index = 0; index < audience.size(); index++) {
            String receiver = audience.getOrganizationId(index);
            int inputsStart = offsets[2 * index];
            int start = offsets[2 * index + 1];
            int end = offsets[2 * index + 2];
            if (start == end) {
                nonParticipantIds.add(receiver);
                continue;
            }
            if (inputsStart < start) {
                sink.sendSerialized(receiver, output -> {
                    output.writeString(StreamMessage.ROUND_NAME_FIELD_NUMBER, round.getName());
                    output.writeRawBytes(bytes, inputsStart, start - inputsStart);
                });
            }
            sink.sendSerialized(receiver, output -> {
                output.writeString(StreamMessage.ROUND_NAME_FIELD_NUMBER, round.getName());
                int mark = output.beginMessage(StreamMessage.OUTCOME_FIELD_NUMBER);
                output.writeBytes(Outcome.SUMMARY_FIELD_NUMBER, summaryBytes);
                output.writeRawBytes(bytes, start, end - start);
                output.writeLong(Outcome.HAS_DEFERRED_EFFECTS_FIELD_NUMBER, hasDeferredEffects ? 1 : 0);
                if (!logHash.isEmpty()) {
                    output.writeBytes(Outcome.LOG_HASH_FIELD_NUMBER, logHash);
                }
                output.endMessage(mark);
            });
        }
        if (!nonParticipantIds.isEmpty()) {
            sink.broadcast(
                    nonParticipantIds,
                    StreamMessage.newBuilder()
                            .setRoundName(round.getName())
                            .setOutcome(Outcome.newBuilder().setSummary(summary))
                            .build());
        }
    }

    private static void writeDispositions(WireWriter output, OwnerDecisions.Part part) {
        int mark = output.beginMessage(Outcome.DISPOSITIONS_FIELD_NUMBER);
        int numbersMark = output.beginMessage(Dispositions.NUMBERS_FIELD_NUMBER);
        for (int index : part.getIndexes()) {
            output.writeRawVarint(index + 1L);
        }
        output.endMessage(numbersMark);
        // Each is a varint of one byte.
        byte[] dispositions = part.getDispositions();
        output.writeBytes(Dispositions.DISPOSITIONS_FIELD_NUMBER, dispositions, 0, dispositions.length);
        part.getDetails().forEach(detail -> output.writeMessage(Dispositions.DETAILS_FIELD_NUMBER, detail));
        output.endMessage(mark);
    }
}
