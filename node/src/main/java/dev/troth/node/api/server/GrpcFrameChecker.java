package dev.troth.node.api.server;

import dev.troth.proto.ApiError;
import dev.troth.protocol.json.InputErrors;
import io.vertx.core.buffer.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the prefix of each message before the gRPC library reads it. After a prefix that it cannot handle, the library
 * stalls the call or skips the message. Not thread-safe.
 */
final class GrpcFrameChecker {
    /** The compression flag and the length. */
    static final int PREFIX_BYTES = 5;

    private final boolean allowsCompression;
    private final int maxMessageBytes;
    private int prefixIndex;
    private long remainingBytes;
    private @Nullable ApiError error;

    GrpcFrameChecker(@Nullable String encoding, int maxMessageBytes) {
        this.allowsCompression = encoding != null && !encoding.equals("identity");
        this.maxMessageBytes = maxMessageBytes;
    }

    /** Returns how many bytes of the request's next chunk are valid. If that is not all, {@link #getError} says why. */
    int checkChunk(Buffer chunk) {
        int offset = 0;
        while (offset < chunk.length()) {
            if (prefixIndex == PREFIX_BYTES) {
                int skippedBytes = (int) Math.min(remainingBytes, chunk.length() - offset);
                remainingBytes -= skippedBytes;
                offset += skippedBytes;
            } else {
                error = checkPrefixByte(chunk.getUnsignedByte(offset));
                if (error != null) {
                    return offset;
                }
                offset++;
            }
            if (prefixIndex == PREFIX_BYTES && remainingBytes == 0) {
                prefixIndex = 0;
            }
        }
        return offset;
    }

    @Nullable
    ApiError getError() {
        return error;
    }

    private @Nullable ApiError checkPrefixByte(int value) {
        if (prefixIndex++ == 0) {
            return value == 0 || (value == 1 && allowsCompression)
                    ? null
                    : InputErrors.create("a gRPC message has the compressed flag " + value
                                    + ", which its grpc-encoding does not allow")
                            .getError();
        }
        remainingBytes = remainingBytes << Byte.SIZE | value;
        return prefixIndex == PREFIX_BYTES && remainingBytes > maxMessageBytes
                ? Requests.createTooLargeError(maxMessageBytes)
                : null;
    }
}
