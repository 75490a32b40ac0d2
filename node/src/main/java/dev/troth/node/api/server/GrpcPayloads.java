package dev.troth.node.api.server;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.node.api.ApiLimits;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.RequestFields;
import dev.troth.protocol.json.InputErrors;
import io.vertx.grpc.common.GrpcMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** Decompresses request messages. The gRPC library would drop one whose encoding it lacks, and continue the call. */
final class GrpcPayloads {
    static final List<String> ENCODINGS = List.of("identity", "gzip", "deflate");

    private GrpcPayloads() {}

    /** Throws {@link ApiException} if the message is corrupt, or exceeds the request limit once decompressed. */
    static byte[] decompress(GrpcMessage message) {
        byte[] payload = message.payload().getBytes();
        if ("identity".equals(message.encoding())) {
            return payload;
        }
        InputStream compressed = new ByteArrayInputStream(payload);
        try (InputStream input = "gzip".equals(message.encoding())
                ? new GZIPInputStream(compressed)
                : new InflaterInputStream(compressed)) {
            byte[] bytes = input.readNBytes(ApiLimits.MAX_REQUEST_BYTES + 1);
            if (bytes.length > ApiLimits.MAX_REQUEST_BYTES) {
                throw new ApiException(Requests.createTooLargeError(ApiLimits.MAX_REQUEST_BYTES));
            }
            return bytes;
        } catch (IOException e) {
            throw InputErrors.create("a message is not in grpc-encoding=" + message.encoding() + ": " + e.getMessage());
        }
    }

    /** Throws {@link ApiException} if the bytes are malformed, or too many to parse. */
    static <T> T parse(Parser<T> parser, byte[] bytes, int offset, int length) {
        requireParsableSize(length);
        try {
            return parser.parseFrom(bytes, offset, length);
        } catch (InvalidProtocolBufferException e) {
            throw createMalformedError(e);
        }
    }

    /** As {@link #parse}, but refuses an oversized condition before its nodes are built, and unknown fields in Troth's own requests. */
    static <T extends Message> T parseRequest(Parser<T> parser, byte[] bytes) {
        requireParsableSize(bytes.length);
        Descriptor type = parse(parser, bytes, 0, 0).getDescriptorForType();
        ApiException excess = ConditionNodeCounter.findExcess(type, bytes, 0, bytes.length);
        if (excess != null) {
            throw excess;
        }
        T request = parse(parser, bytes, 0, bytes.length);
        if (type.getFile().getPackage().equals(Route.SERVICE.getFile().getPackage())) {
            RequestFields.requireKnownFields(request);
        }
        return request;
    }

    static void requireParsableSize(int length) {
        if (length > ApiLimits.MAX_MESSAGE_BYTES) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_TOO_LARGE,
                    "a request or a pledge has " + length + " bytes; the limit is " + ApiLimits.MAX_MESSAGE_BYTES);
        }
    }

    static ApiException createMalformedError(IOException cause) {
        return InputErrors.create("malformed protobuf request: " + cause.getMessage());
    }
}
