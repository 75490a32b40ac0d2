package dev.troth.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;

/** Parses and serializes without a copy. The {@code bytes} fields of a parsed message keep the whole input reachable. */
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

    /** Requires {@code message.getSerializedSize()} bytes in {@code output} from {@code offset}. */
    public static void serializeInto(MessageLite message, byte[] output, int offset) {
        int length = message.getSerializedSize();
        try {
            message.writeTo(CodedOutputStream.newInstance(output, offset, length));
        } catch (IOException e) {
            throw new InvariantViolation("a message is longer than its serializedSize=" + length, e);
        }
    }
}
