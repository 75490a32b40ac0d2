package dev.troth.core.actor;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static dev.troth.core.actor.FastPathPledgeMessage.NAME_HEADER_SIZE;
import static dev.troth.core.actor.FastPathPledgeMessage.TERMS_HASH_FIELD_SIZE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import dev.troth.core.validation.Limits;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Applied;
import dev.troth.proto.Escrow;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a {@link FastPathPledgeMessage} in untrusted bytes. It accepts only the canonical encoding of a message that
 * the parser and the validation also accept, and leaves every other one, valid or not, to them. Not thread-safe.
 */
public final class PlainPledgeScanner {
    private static final int TAG_TYPE_BITS = 3;
    private static final int INVALID = -1;

    private final String organizationId;
    private byte[] bytes = {};
    private int position;
    private int end;

    /** Whether the message is this organization's own, whose names are valid. */
    private boolean isLocal;

    public PlainPledgeScanner(String organizationId) {
        this.organizationId = organizationId;
    }

    /**
     * Returns null unless message {@code index} of {@code batch} is plain.
     *
     * @param localRoundId the message's round if this organization sent it, and otherwise null
     */
    public @Nullable FastPathPledgeMessage scanMessage(
            String sender, long sequence, @Nullable String localRoundId, PackedBytes batch, int index) {
        int start = batch.getOffset(index);
        bytes = batch.getArray();
        position = start;
        end = start + batch.getLength(index);
        isLocal = localRoundId != null;
        if (!skipName(StreamMessage.ROUND_NAME_FIELD_NUMBER)) {
            return null;
        }
        boolean isOffer = skipTag(StreamMessage.OFFER_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
        if (!isOffer && !skipTag(StreamMessage.PLEDGE_ANSWER_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        int bodyEnd = readEndOffset();
        int bodyStart = position;
        if (!skipName(Offer.NAME_FIELD_NUMBER) || !skipTag(Offer.TERMS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        int termsEnd = readEndOffset();
        if (!skipTag(PledgeTerms.RESOURCE_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        int resourceEnd = readEndOffset();
        int resourceStart = position;
        if (!skipId(isOffer ? sender : organizationId, resourceEnd)) {
            return null;
        }
        long kw = readInteger(PledgeTerms.KW_FIELD_NUMBER);
        long escrow = readInteger(PledgeTerms.ESCROW_FIELD_NUMBER);
        int optionsStart = position;
        if (kw < 1
                || kw > Limits.MAX_PLEDGE_KW
                || (escrow != Escrow.ESCROW_FIRM_VALUE && escrow != Escrow.ESCROW_SHARED_VALUE)
                || !skipOptions(kw)
                || position != termsEnd) {
            return null;
        }
        int number = isOffer ? (skipProductAndZone() ? 0 : INVALID) : readAcceptedNumber();
        if (number == INVALID || position != bodyEnd || !skipTermsHash()) {
            return null;
        }
        return new FastPathPledgeMessage(
                sender,
                sequence,
                localRoundId != null ? localRoundId : decodeRoundId(isOffer ? organizationId : sender, start),
                bytes,
                start,
                bodyStart,
                resourceStart,
                resourceEnd,
                optionsStart,
                termsEnd,
                end,
                (int) kw,
                escrow == Escrow.ESCROW_SHARED_VALUE,
                number,
                isOffer ? hashName(bodyStart) : 0);
    }

    /** As {@link #scanMessage}, for a block of rules version 6. */
    public @Nullable PlainApplied scanApplied(
            String sender, long sequence, @Nullable String localRoundId, PackedBytes batch, int index) {
        int start = batch.getOffset(index);
        bytes = batch.getArray();
        position = start;
        end = start + batch.getLength(index);
        isLocal = localRoundId != null;
        if (!skipName(StreamMessage.ROUND_NAME_FIELD_NUMBER)
                || readVarint() != createTag(StreamMessage.APPLIED_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)
                || readEndOffset() != end) {
            return null;
        }
        int bodyStart = position;
        if (readInteger(Applied.TIME_MILLIS_FIELD_NUMBER) == INVALID
                || !skipHash(Applied.OUTCOME_HASH_FIELD_NUMBER)
                || !skipHash(Applied.PLEDGES_HASH_FIELD_NUMBER)
                || position != end) {
            return null;
        }
        String roundId = localRoundId != null ? localRoundId : decodeRoundId(organizationId, start);
        return new PlainApplied(sender, sequence, roundId, bytes, start, bodyStart, end);
    }

    /** As {@link #scanMessage}, for a peer's message in a block of rules version 6. */
    public @Nullable PlainAcknowledgements scanAcknowledgements(
            String sender, long sequence, PackedBytes batch, int index) {
        int start = batch.getOffset(index);
        bytes = batch.getArray();
        position = start;
        end = start + batch.getLength(index);
        isLocal = false;
        if (!skipName(StreamMessage.ROUND_NAME_FIELD_NUMBER)
                || readVarint() != createTag(StreamMessage.EFFECTS_ACKNOWLEDGED_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)
                || readEndOffset() != end) {
            return null;
        }
        int bodyStart = position;
        if (!skipTag(PledgeNumbers.NUMBERS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED) || readEndOffset() != end) {
            return null;
        }
        int count = 0;
        for (int offset = position; offset < end; offset++) {
            count += bytes[offset] >= 0 ? 1 : 0;
        }
        int[] numbers = new int[count];
        for (int slot = 0; slot < count; slot++) {
            long number = readVarint();
            if (number < 1 || number > Integer.MAX_VALUE) {
                return null;
            }
            numbers[slot] = (int) number;
        }
        return position != end
                ? null
                : new PlainAcknowledgements(
                        sender, sequence, decodeRoundId(organizationId, start), bytes, start, bodyStart, end, numbers);
    }

    private boolean skipHash(int field) {
        if (readVarint() != createTag(field, WIRETYPE_LENGTH_DELIMITED)
                || readVarint() != Hashes.SIZE
                || end - position < Hashes.SIZE) {
            return false;
        }
        position += Hashes.SIZE;
        return true;
    }

    private boolean skipOptions(long kw) {
        long minKw = readInteger(PledgeTerms.MIN_KW_FIELD_NUMBER);
        long encodedPrice = readInteger(PledgeTerms.PRICE_PER_MWH_FIELD_NUMBER);
        return minKw != INVALID
                && minKw <= kw
                && encodedPrice != INVALID
                && Math.abs(CodedInputStream.decodeZigZag64(encodedPrice)) <= Limits.MAX_PRICE_PER_MWH;
    }

    private boolean skipProductAndZone() {
        return skipName(Offer.PRODUCT_FIELD_NUMBER)
                && (position == end - TERMS_HASH_FIELD_SIZE || skipName(Offer.ZONE_FIELD_NUMBER));
    }

    private int readAcceptedNumber() {
        long number = readInteger(PledgeAnswer.NUMBER_FIELD_NUMBER);
        long timeMillis = readInteger(PledgeAnswer.TIME_MILLIS_FIELD_NUMBER);
        return number < 1 || number > Integer.MAX_VALUE || timeMillis == INVALID ? INVALID : (int) number;
    }

    private boolean skipTermsHash() {
        return position == end - TERMS_HASH_FIELD_SIZE
                && readVarint() == createTag(StreamMessage.TERMS_HASH_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED)
                && readVarint() == Hashes.SIZE;
    }

    private boolean skipName(int field) {
        return skipTag(field, WIRETYPE_LENGTH_DELIMITED) && skipNameCharacters(readEndOffset());
    }

    private boolean skipId(String ownerId, int idEnd) {
        if (idEnd - position <= ownerId.length()) {
            return false;
        }
        for (int index = 0; index < ownerId.length(); index++) {
            if (bytes[position + index] != ownerId.charAt(index)) {
                return false;
            }
        }
        return skipNameCharacters(position + ownerId.length()) && bytes[position++] == ':' && skipNameCharacters(idEnd);
    }

    private boolean skipNameCharacters(int nameEnd) {
        if (nameEnd <= position || !(isLocal || Identifiers.isValidName(bytes, position, nameEnd))) {
            return false;
        }
        position = nameEnd;
        return true;
    }

    /** Requires a {@code field} below 16, whose tag is one byte. */
    private boolean skipTag(int field, int wireType) {
        if (position == end || bytes[position] != createTag(field, wireType)) {
            return false;
        }
        position++;
        return true;
    }

    /** Reads a length, and returns the offset that follows its content, or {@link #INVALID}. */
    private int readEndOffset() {
        long length = readVarint();
        return length == INVALID || length > end - position ? INVALID : position + (int) length;
    }

    /** Returns 0 if the next field is another one. */
    private long readInteger(int field) {
        return skipTag(field, WIRETYPE_VARINT) ? readVarint() : 0;
    }

    /** Returns {@link #INVALID} unless the value is positive and has the shortest encoding. */
    private long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE - 1 && position < end; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return next == 0 ? INVALID : value;
            }
        }
        return INVALID;
    }

    private String decodeRoundId(String homeId, int fieldStart) {
        return Identifiers.join(
                homeId, new String(bytes, fieldStart + NAME_HEADER_SIZE, bytes[fieldStart + 1], ISO_8859_1));
    }

    private int hashName(int fieldStart) {
        int hash = 0;
        for (int index = 0; index < bytes[fieldStart + 1]; index++) {
            hash = 31 * hash + bytes[fieldStart + NAME_HEADER_SIZE + index];
        }
        return hash;
    }

    private static int createTag(int field, int wireType) {
        return (field << TAG_TYPE_BITS) | wireType;
    }
}
