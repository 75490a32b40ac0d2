package dev.troth.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses stored bytes without copying them: the result's {@code bytes} fields keep the whole input reachable. */
public final class Protobufs {
    private Protobufs() {}

    /** Parses bytes from outside. {@code description} names them in the error. */
    public static <T> T parse(Parser<T> parser, ByteString bytes, String description) throws VerificationException {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            T message = parser.parseFrom(input);
            input.checkLastTagWas(0);
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new VerificationException(description + " is malformed: " + e.getMessage(), e);
        }
    }

    /** Parses bytes that this organization serialized or has verified, so a failure is an {@link InvariantViolation}. */
    public static <T> T parseTrusted(Parser<T> parser, ByteString bytes, String description) {
        try {
            return parse(parser, bytes, description);
        } catch (VerificationException e) {
            throw new InvariantViolation("trusted " + e.getMessage(), e);
        }
    }
}
