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
import org.jspecify.annotations.Nullable;

/** The messages of a decision, serialized as far as they depend on neither its time nor the round's chain hash. */
final class OutcomeMessages {
    private final byte[] bytes;

    /** Where, in {@link #bytes}, each member's {@code ConditionInputs} field starts, and then its {@code Dispositions} field. */
    private final int[] offsets;

    private final BitSet effectOwners = new BitSet();
    private long conditionalKw;

    /** The round need not have applied {@code decision}. */
    OutcomeMessages(RoundActor round, RoundDecided decision) {
        Audience audience = round.getAudience();
        Dispositions.@Nullable Builder[] dispositionsByOwner = splitDispositions(round, decision.getDispositions());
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
            Dispositions.Builder dispositions = dispositionsByOwner[index];
            if (dispositions != null) {
                output.writeMessage(Outcome.DISPOSITIONS_FIELD_NUMBER, dispositions.build());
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
        List<String> bystanderIds = new ArrayList<>(audience.size());
        for (int index = 0; index < audience.size(); index++) {
            String receiver = audience.getOrganizationId(index);
            int inputsStart = offsets[2 * index];
            int start = offsets[2 * index + 1];
            int end = offsets[2 * index + 2];
            if (start == end) {
                bystanderIds.add(receiver);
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
        if (!bystanderIds.isEmpty()) {
            sink.broadcast(
                    bystanderIds,
                    StreamMessage.newBuilder()
                            .setRoundName(round.getName())
                            .setOutcome(Outcome.newBuilder().setSummary(summary))
                            .build());
        }
    }

    /** Returns each member's part of {@code all}, or null for a bystander, and sums the committed pledges. */
    private Dispositions.@Nullable Builder[] splitDispositions(RoundActor round, Dispositions all) {
        AcceptedPledges pledges = round.getPledges();
        Dispositions.@Nullable Builder[] dispositionsByOwner =
                new Dispositions.Builder[round.getAudience().size()];
        for (int index = 0; index < pledges.size(); index++) {
            int ownerIndex = pledges.getOwnerIndex(index);
            if (dispositionsByOwner[ownerIndex] == null) {
                dispositionsByOwner[ownerIndex] = Dispositions.newBuilder();
            }
            dispositionsByOwner[ownerIndex].addNumbers(index + 1).addDispositionsValue(all.getDispositionsValue(index));
            if (all.getDispositionsValue(index) == DISPOSITION_COMMITTED_VALUE) {
                effectOwners.set(ownerIndex);
                conditionalKw += pledges.isConditional(index) ? pledges.getCountedKw(index) : 0;
            } else if (all.getDispositionsValue(index) == DISPOSITION_STANDBY_VALUE) {
                effectOwners.set(ownerIndex);
            }
        }
        for (DispositionDetail detail : all.getDetailsList()) {
            int index = detail.getNumber() - 1;
            dispositionsByOwner[pledges.getOwnerIndex(index)].addDetails(detail);
            if (detail.getCommittedKw() != 0 && pledges.isConditional(index) && pledges.getCountedKw(index) > 0) {
                conditionalKw -= pledges.getKw(index) - detail.getCommittedKw();
            }
        }
        return dispositionsByOwner;
    }
}
