package dev.troth.node.api.server;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.node.api.ApiLimits;
import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeBatch;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses a {@link PledgeBatch} in slices, so that only one slice's objects exist before they are charged. */
final class PledgeBatchSlices {
    private static final int PLEDGE_TAG = PledgeBatch.PLEDGES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    /** A slice with a {@code refusal} is one pledge. */
    private record SliceEnd(int offset, @Nullable ApiException refusal) {}

    private PledgeBatchSlices() {}

    /**
     * Throws {@link ApiException} at the first malformed slice; or before any slice, if the batch exceeds a limit.
     *
     * @param onRefusal is called in order, for each pledge whose condition is too large to parse
     */
    static void parse(byte[] bytes, Consumer<PledgeBatch> onSlice, Consumer<ApiError> onRefusal) {
        int start = 0;
        for (SliceEnd end : findSliceEnds(bytes)) {
            if (end.refusal() != null) {
                onRefusal.accept(end.refusal().getError());
            } else {
                onSlice.accept(GrpcPayloads.parse(PledgeBatch.parser(), bytes, start, end.offset() - start));
            }
            start = end.offset();
        }
    }

    private static List<SliceEnd> findSliceEnds(byte[] bytes) {
        List<SliceEnd> ends = new ArrayList<>();
        CodedInputStream input = CodedInputStream.newInstance(bytes);
        int pledgeCount = 0;
        int sliceStart = 0;
        try {
            for (; !input.isAtEnd(); pledgeCount++) {
                int pledgeStart = input.getTotalBytesRead();
                int tag = input.readTag();
                if (tag != PLEDGE_TAG) {
                    throw InputErrors.create(
                            "a PledgeBatch has the unknown field " + WireFormat.getTagFieldNumber(tag));
                }
                input.skipField(tag);
                int pledgeEnd = input.getTotalBytesRead();
                GrpcPayloads.requireParsableSize(pledgeEnd - pledgeStart);
                ApiException refusal = ConditionNodeCounter.findExcess(
                        PledgeBatch.getDescriptor(), bytes, pledgeStart, pledgeEnd - pledgeStart);
                if (refusal != null || pledgeEnd - sliceStart > ApiLimits.MAX_MESSAGE_BYTES) {
                    ends.add(new SliceEnd(pledgeStart, null));
                    sliceStart = pledgeStart;
                }
                if (refusal != null) {
                    ends.add(new SliceEnd(pledgeEnd, refusal));
                    sliceStart = pledgeEnd;
                }
            }
        } catch (IOException e) {
            throw GrpcPayloads.createMalformedError(e);
        }
        ApiLimits.requireBatchSize("pledges", pledgeCount, ApiLimits.MAX_BATCH_SIZE);
        ends.add(new SliceEnd(bytes.length, null));
        return ends;
    }
}
