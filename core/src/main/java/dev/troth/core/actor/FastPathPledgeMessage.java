package dev.troth.core.actor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.UnsafeByteOperations;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.StreamMessage;
import java.util.Arrays;

/**
 * A valid offer, or the answer that accepts one, of a pledge that has no condition and replaces none. These are most of
 * all messages, so {@link PlainPledgeScanner} only finds their fields, and the actors copy and compare the bytes. An actor
 * that cannot simply accept one calls {@link #parseMessage}, and treats it like any other message.
 *
 * @param bytes has the message from {@code start} to {@code end}; all other offsets are in this array too
 * @param bodyStart of the fields of the Offer or the PledgeAnswer, which both begin with the name and the terms
 * @param optionsStart of the fields of the terms that follow {@code escrow}
 * @param number that the answer gives, or 0 for an offer
 * @param nameHash the {@link String#hashCode} of the pledge's name
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and the array never changes.
public record FastPathPledgeMessage(
        String sender,
        long sequence,
        String roundId,
        byte[] bytes,
        int start,
        int bodyStart,
        int resourceStart,
        int resourceEnd,
        int optionsStart,
        int termsEnd,
        int end,
        int kw,
        boolean isShared,
        int number,
        int nameHash)
        implements Inbound {
    /** The tag and the length of a name. */
    static final int NAME_HEADER_SIZE = 2;

    /** With its tag and its length. */
    static final int TERMS_HASH_FIELD_SIZE = 3 + Hashes.SIZE;

    @Override
    public boolean isOffer() {
        return number == 0;
    }

    @Override
    public InboundMessage parseMessage() {
        StreamMessage message = Protobufs.parseTrusted(
                StreamMessage.parser(), UnsafeByteOperations.unsafeWrap(bytes, start, end - start), "scanned message");
        return new InboundMessage(sender, sequence, roundId, message);
    }

    public String decodeName() {
        return new String(bytes, getNameStart(), getNameLength(), ISO_8859_1);
    }

    public int getNameStart() {
        return bodyStart + NAME_HEADER_SIZE;
    }

    public int getNameLength() {
        return bytes[bodyStart + 1];
    }

    /** Returns the serialized size of the Offer or the PledgeAnswer. */
    public int getBodySize() {
        return end - TERMS_HASH_FIELD_SIZE - bodyStart;
    }

    public boolean hasResource(String resourceId) {
        return matchesText(resourceStart, resourceEnd - resourceStart, resourceId);
    }

    /** Requires an offer. */
    public boolean hasProduct(String product) {
        return matchesText(termsEnd + NAME_HEADER_SIZE, bytes[termsEnd + 1], product);
    }

    public boolean hasTermsHash(byte[] hash, int offset) {
        return Arrays.equals(bytes, end - Hashes.SIZE, end, hash, offset, hash.length);
    }

    public void copyRoundNameField(WireWriter output) {
        output.writeRawBytes(bytes, start, NAME_HEADER_SIZE + bytes[start + 1]);
    }

    public void copyNameAndTermsFields(WireWriter output) {
        output.writeRawBytes(bytes, bodyStart, termsEnd - bodyStart);
    }

    public void copyTermsHashField(WireWriter output) {
        output.writeRawBytes(bytes, end - TERMS_HASH_FIELD_SIZE, TERMS_HASH_FIELD_SIZE);
    }

    private boolean matchesText(int offset, int length, String text) {
        if (length != text.length()) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            if (bytes[offset + index] != text.charAt(index)) {
                return false;
            }
        }
        return true;
    }
}
