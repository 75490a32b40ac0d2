package dev.troth.node.api.server;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.node.api.ApiLimits;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeBatch;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Parses a {@link PledgeBatch} in slices, so that only one slice's objects exist before they are charged. */
final class PledgeBatchSlices {
    private static final int PLEDGE_TAG = PledgeBatch.PLEDGES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private PledgeBatchSlices() {}

    /** Throws {@link ApiException} at the first malformed slice; or before any slice, if the batch exceeds a limit. */
    static void parse(byte[] bytes, Consumer<PledgeBatch> onSlice) {
        int start = 0;
        for (int end : findSliceEnds(bytes)) {
            onSlice.accept(GrpcPayloads.parse(PledgeBatch.parser(), bytes, start, end - start));
            start = end;
        }
    }

    private static List<Integer> findSliceEnds(byte[] bytes) {
        List<Integer> ends = new ArrayList<>();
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
                GrpcPayloads.requireParsableSize(input.getTotalBytesRead() - pledgeStart);
                if (input.getTotalBytesRead() - sliceStart > ApiLimits.MAX_MESSAGE_BYTES) {
                    ends.add(pledgeStart);
                    sliceStart = pledgeStart;
                }
            }
        } catch (IOException e) {
            throw GrpcPayloads.createMalformedError(e);
        }
        if (pledgeCount > ApiLimits.MAX_PLEDGES_PER_BATCH) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_TOO_LARGE,
                    "pledges has " + pledgeCount + " elements; the limit is " + ApiLimits.MAX_PLEDGES_PER_BATCH);
        }
        ends.add(bytes.length);
        return ends;
    }
}
