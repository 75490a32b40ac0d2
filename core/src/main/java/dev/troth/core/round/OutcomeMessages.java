package dev.troth.core.round;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED_VALUE;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY_VALUE;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.troth.core.rules.Feature;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.OwnerConditionInputs;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The messages of a decision, serialized as far as they depend on neither its time nor the round's chain hash. */
final class OutcomeMessages {
    private static final class OwnerDispositions {
        final int[] indexes;

        /** Each is a varint of one byte. */
        final byte[] dispositions;

        final List<DispositionDetail> details = new ArrayList<>();
        int count;
        boolean hasEffect;

        OwnerDispositions(int pledgeCount) {
            indexes = new int[pledgeCount];
            dispositions = new byte[pledgeCount];
        }

        void writeField(WireWriter output) {
            int mark = output.beginMessage(Outcome.DISPOSITIONS_FIELD_NUMBER);
            int numbersMark = output.beginMessage(Dispositions.NUMBERS_FIELD_NUMBER);
            for (int index : indexes) {
                output.writeRawVarint(index + 1L);
            }
            output.endMessage(numbersMark);
            output.writeBytes(Dispositions.DISPOSITIONS_FIELD_NUMBER, dispositions, 0, count);
            details.forEach(detail -> output.writeMessage(Dispositions.DETAILS_FIELD_NUMBER, detail));
            output.endMessage(mark);
        }
    }

    private final byte[] bytes;

    /** Where, in {@link #bytes}, each member's {@code ConditionInputs} field starts, and then its {@code Dispositions} field. */
    private final int[] offsets;

    private final BitSet effectOwners = new BitSet();
    private long conditionalKw;

    /** The round need not have applied {@code decision}. */
    OutcomeMessages(RoundActor round, RoundDecided decision) {
        Audience audience = round.getAudience();
        @Nullable OwnerDispositions[] dispositionsByOwner = splitDispositions(round, decision.getDispositions());
        @Nullable MessageLite[] inputsByOwner = new MessageLite[audience.size()];
        for (OwnerConditionInputs inputs : decision.getConditionInputsList()) {
            inputsByOwner[audience.findIndex(inputs.getOrganizationId())] = inputs.getInputs();
        }
        WireWriter output = new WireWriter();
        offsets = new int[2 * audience.size() + 1];
        for (int index = 0; index < audience.size(); index++) {
            MessageLite inputs = inputsByOwner[index];
            if (inputs != null) {
                output.writeMessage(StreamMessage.CONDITION_INPUTS_FIELD_NUMBER, inputs);
            }
            offsets[2 * index + 1] = output.getSize();
            OwnerDispositions dispositions = dispositionsByOwner[index];
            if (dispositions != null) {
                dispositions.writeField(output);
                effectOwners.set(index, dispositions.hasEffect);
            }
            offsets[2 * index + 2] = output.getSize();
        }
        bytes = Arrays.copyOf(output.getBuffer(), output.getSize());
    }

    /** Requires that the round has applied the decision. */
    void sendMessages(RoundActor round, OutcomeSummary summary, RoundMessages.Sink sink) {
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

    /** Returns each member's part of {@code all}, or null for a bystander, and sums the committed pledges. */
    private @Nullable OwnerDispositions[] splitDispositions(RoundActor round, Dispositions all) {
        AcceptedPledges pledges = round.getPledges();
        int[] counts = pledges.countByOwner();
        @Nullable OwnerDispositions[] dispositionsByOwner = new OwnerDispositions[counts.length];
        Arrays.setAll(
                dispositionsByOwner,
                ownerIndex -> counts[ownerIndex] == 0 ? null : new OwnerDispositions(counts[ownerIndex]));
        boolean hasConditions = pledges.hasConditions();
        for (int index = 0; index < pledges.size(); index++) {
            OwnerDispositions own = Objects.requireNonNull(dispositionsByOwner[pledges.getOwnerIndex(index)]);
            int disposition = all.getDispositionsValue(index);
            own.indexes[own.count] = index;
            own.dispositions[own.count++] = (byte) disposition;
            own.hasEffect |= disposition == DISPOSITION_COMMITTED_VALUE || disposition == DISPOSITION_STANDBY_VALUE;
            if (hasConditions && disposition == DISPOSITION_COMMITTED_VALUE && pledges.isConditional(index)) {
                conditionalKw += pledges.getCountedKw(index);
            }
        }
        for (DispositionDetail detail : all.getDetailsList()) {
            int index = detail.getNumber() - 1;
            Objects.requireNonNull(dispositionsByOwner[pledges.getOwnerIndex(index)])
                    .details
                    .add(detail);
            if (detail.getCommittedKw() != 0 && pledges.isConditional(index) && pledges.getCountedKw(index) > 0) {
                conditionalKw -= pledges.getKw(index) - detail.getCommittedKw();
            }
        }
        return dispositionsByOwner;
    }
}
