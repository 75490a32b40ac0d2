package dev.troth.node.replica;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Outcome;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import java.io.IOException;

/** How soon an input starts a block, in ascending order. It changes no result: a block takes every waiting input. */
enum InputPriority {
    /** A slice that its sender has delayed already. It starts a block only if nothing else does for a while. */
    DEFERRABLE,
    /** Nothing waits for it: an acknowledgement, or the outcome of a round in which this organization has no pledge. */
    BACKGROUND,
    /** Commands, and the messages of an open round. */
    NORMAL,
    /** An answer to the home of a closing round. A round has one from each participant, so they should share blocks. */
    CLOSING,
    /** A due timer, or a message from the home of a closing round. */
    IMMEDIATE,
    /** The outcome of a round in which this organization has a pledge. */
    OUTCOME;

    /** Returns the highest priority of the messages in {@code slice}. It reads only their tags. */
    static InputPriority classifySlice(Slice slice) {
        InputPriority highest = BACKGROUND;
        try {
            for (MessageBatch batch : slice.getBatchesList()) {
                CodedInputStream input = batch.getMessageBytes().newCodedInput();
                for (int tag = input.readTag(); tag != 0 && highest != OUTCOME; tag = input.readTag()) {
                    InputPriority priority = classifyField(input, tag);
                    highest = priority.exceeds(highest) ? priority : highest;
                }
            }
            return highest;
        } catch (IOException malformed) {
            // The fold logs the message as invalid.
            return NORMAL;
        }
    }

    boolean isImmediate() {
        return exceeds(CLOSING);
    }

    boolean exceeds(InputPriority other) {
        return compareTo(other) > 0;
    }

    /** Consumes one field of a {@link StreamMessage}. */
    private static InputPriority classifyField(CodedInputStream input, int tag) throws IOException {
        var kind = StreamMessage.KindCase.forNumber(WireFormat.getTagFieldNumber(tag));
        if (kind == StreamMessage.KindCase.OUTCOME) {
            return readHasDispositions(input) ? OUTCOME : BACKGROUND;
        }
        input.skipField(tag);
        return switch (kind) {
            case null -> BACKGROUND;
            case CONTROL -> BACKGROUND;
            case CLOSURE_ENTRY -> OUTCOME;
            case GRANT_REQUESTS,
                    POOL_REQUESTS,
                    PROBE,
                    PREPARE,
                    CONFIRM,
                    PRECOMMIT,
                    RELEASE_LOCKS,
                    ACTIVATE,
                    NOTICE,
                    STANDBY_CALL,
                    STAND_DOWN -> IMMEDIATE;
            case GRANT_REPORTS, POOL_REPORTS, PROBE_ANSWER, VOTES, CONFIRMED, RECALL -> CLOSING;
            default -> NORMAL;
        };
    }

    private static boolean readHasDispositions(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        boolean found = false;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            found |= WireFormat.getTagFieldNumber(tag) == Outcome.DISPOSITIONS_FIELD_NUMBER;
            input.skipField(tag);
        }
        input.popLimit(outerLimit);
        return found;
    }
}
