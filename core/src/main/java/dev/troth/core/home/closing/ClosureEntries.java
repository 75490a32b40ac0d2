package dev.troth.core.home.closing;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.wire.WireBody;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.StreamMessage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;

/**
 * Each owner's {@code ClosureEntry} for one decision, serialized as far as it depends on neither the decision's time nor
 * the round's chain hash. A home computes it before a common deadline. Immutable.
 */
public final class ClosureEntries {
    private static final int DISPOSITION_BITS = 4;

    /** The name and the log hash of most rounds. */
    private static final int COMMON_FIELDS_CAPACITY = 96;

    private final BitSet effectOwners = new BitSet();
    private final byte[] bytes;

    /** Where each member's fields start in {@link #bytes}, and then where the last one's end. */
    private final int[] offsets;

    public ClosureEntries(OwnerDecisions decisions) {
        WireWriter output = new WireWriter();
        offsets = new int[decisions.getMemberCount() + 1];
        for (int memberIndex = 0; memberIndex < decisions.getMemberCount(); memberIndex++) {
            OwnerDecisions.Part part = decisions.findPart(memberIndex);
            if (part != null) {
                writePart(output, part, decisions.getConditionalKw());
                effectOwners.set(memberIndex, part.hasEffect());
            }
            offsets[memberIndex + 1] = output.getSize();
        }
        bytes = Arrays.copyOf(output.getBuffer(), output.getSize());
    }

    public void prefetchEntries(Prefetcher prefetcher) {
        for (int index = 0; index < offsets.length; index += Prefetcher.CACHE_LINE_SIZE / Integer.BYTES) {
            prefetcher.touch(offsets[index]);
        }
        prefetcher.touch(bytes.length == 0 ? 0 : bytes[bytes.length / 2]);
    }

    /** Returns the members with a committed or standby pledge. The caller must not change the set. */
    public BitSet getEffectOwners() {
        return effectOwners;
    }

    /**
     * Passes each owner's index and {@code StreamMessage} to {@code sink}, which must write it at once.
     *
     * @param logHash the chain hash of the round's events, the decision included
     */
    public void sendMessages(
            String roundName, boolean hasDeferredEffects, ByteString logHash, ObjIntConsumer<WireBody> sink) {
        var common = new WireWriter(COMMON_FIELDS_CAPACITY);
        common.writeIdentifier(StreamMessage.ROUND_NAME_FIELD_NUMBER, roundName);
        int nameSize = common.getSize();
        common.writeLong(ClosureEntry.HAS_DEFERRED_EFFECTS_FIELD_NUMBER, hasDeferredEffects ? 1 : 0);
        common.writeBytes(ClosureEntry.LOG_HASH_FIELD_NUMBER, logHash);
        var body = new WireBody() {
            int memberIndex;

            @Override
            public void writeFields(WireWriter output) {
                output.writeRawBytes(common.getBuffer(), 0, nameSize);
                int mark = output.beginMessage(StreamMessage.CLOSURE_ENTRY_FIELD_NUMBER);
                output.writeRawBytes(bytes, offsets[memberIndex], offsets[memberIndex + 1] - offsets[memberIndex]);
                output.writeRawBytes(common.getBuffer(), nameSize, common.getSize() - nameSize);
                output.endMessage(mark);
            }
        };
        for (int index = 0; index + 1 < offsets.length; index++) {
            if (offsets[index] < offsets[index + 1]) {
                body.memberIndex = index;
                sink.accept(body, index);
            }
        }
    }

    private static void writePart(WireWriter output, OwnerDecisions.Part part, long conditionalKw) {
        byte[] dispositions = part.getDispositions();
        byte[] packed = new byte[(dispositions.length + 1) / 2];
        for (int position = 0; position < dispositions.length; position++) {
            packed[position / 2] |= (byte) (dispositions[position] << (position % 2 * DISPOSITION_BITS));
        }
        output.writeBytes(ClosureEntry.DISPOSITIONS_FIELD_NUMBER, packed, 0, packed.length);
        for (int index = 0; index < part.getDetails().size(); index++) {
            output.writeMessage(
                    ClosureEntry.DETAILS_FIELD_NUMBER, part.getDetails().get(index));
        }
        output.writeLong(ClosureEntry.CONDITIONAL_KW_FIELD_NUMBER, part.hasEffect() ? conditionalKw : 0);
        ConditionInputs inputs = part.findConditionInputs();
        if (inputs != null) {
            output.writeMessage(ClosureEntry.CONDITION_INPUTS_FIELD_NUMBER, inputs);
        }
    }
}
