package dev.troth.node.api.server;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Condition;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Counts the condition nodes of one serialized request without building them, and stops at the first beyond the limit. */
final class ConditionNodeCounter {
    /** A tag and a length. */
    private static final int MIN_NODE_BYTES = 2;
    /** Protobuf's recursion limit. */
    private static final int MAX_DEPTH = 100;

    private final CodedInputStream input;
    private int nodeCount;

    private ConditionNodeCounter(CodedInputStream input) {
        this.input = input;
    }

    /** Returns the error for a message of {@code type} that has too many nodes, or null. */
    static @Nullable ApiException findExcess(Descriptor type, byte[] bytes, int offset, int length) {
        if (length <= MIN_NODE_BYTES * Limits.MAX_CONDITION_NODES) {
            return null;
        }
        try {
            String path = new ConditionNodeCounter(CodedInputStream.newInstance(bytes, offset, length))
                    .findExcessPath(type, 0);
            return path == null
                    ? null
                    : InputErrors.createConditionSizeError(
                            path.substring(path.indexOf("condition")), Limits.MAX_CONDITION_NODES);
        } catch (IOException _) {
            // The parser reports it, and stops at the same byte.
            return null;
        }
    }

    private @Nullable String findExcessPath(Descriptor type, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw new InvalidProtocolBufferException("a message is nested more than " + MAX_DEPTH + " levels deep");
        }
        int elementCount = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null
                    || field.getType() != FieldDescriptor.Type.MESSAGE
                    || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                input.skipField(tag);
                continue;
            }
            int outerLimit = input.pushLimit(input.readRawVarint32());
            if (field.getMessageType().equals(SubmitPledgeRequest.getDescriptor())) {
                // The limit applies to each pledge of a batch.
                nodeCount = 0;
            }
            boolean isNode = field.getMessageType().equals(Condition.getDescriptor());
            String path = isNode && ++nodeCount > Limits.MAX_CONDITION_NODES
                    ? ""
                    : findExcessPath(field.getMessageType(), depth + 1);
            if (path != null) {
                return "." + field.getName() + (field.isRepeated() ? "[" + elementCount + "]" : "") + path;
            }
            input.popLimit(outerLimit);
            elementCount++;
        }
        return null;
    }
}
