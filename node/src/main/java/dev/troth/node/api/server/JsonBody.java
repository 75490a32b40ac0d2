package dev.troth.node.api.server;

import dev.troth.core.validation.Limits;
import dev.troth.node.api.ApiLimits;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import io.vertx.core.buffer.Buffer;

/** Collects a request's JSON, and refuses it at the first chunk that exceeds a limit. */
final class JsonBody {
    private final Buffer buffer = Buffer.buffer();
    private final boolean isPledge;
    private final int maxSeparatorCount;
    private int separatorCount;

    JsonBody(Route route) {
        isPledge = route.waitsForHome();
        maxSeparatorCount = isPledge ? ApiLimits.MAX_PLEDGE_SEPARATOR_COUNT : ApiLimits.MAX_JSON_SEPARATOR_COUNT;
    }

    /** Throws {@link ApiException} with TOO_LARGE. */
    void addChunk(Buffer chunk) {
        if (buffer.length() + chunk.length() > ApiLimits.MAX_REQUEST_BYTES) {
            throw new ApiException(Requests.createTooLargeError(ApiLimits.MAX_REQUEST_BYTES));
        }
        byte[] bytes = chunk.getBytes();
        for (byte value : bytes) {
            separatorCount += value == ',' || value == '{' ? 1 : 0;
        }
        if (separatorCount > maxSeparatorCount) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_TOO_LARGE,
                    (isPledge ? "condition may have " + Limits.MAX_CONDITION_NODES + " nodes, but " : "")
                            + "the request body exceeds the limit of " + maxSeparatorCount
                            + " commas and opening braces");
        }
        buffer.appendBytes(bytes);
    }

    Buffer getBuffer() {
        return buffer;
    }
}
