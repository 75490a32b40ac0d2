package dev.troth.core.owner.effect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.PackedBytes;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes one home's closure entries and summaries in untrusted bytes. It accepts only the canonical encoding of a
 * message that the parser also accepts, and leaves every other one, valid or not, to that. Not thread-safe.
 */
public final class ClosureScanner {
    public enum Kind {
        ENTRY,
        /** An Outcome that has only its summary. */
        SUMMARY,
        OTHER
    }

    private static final Parser<ClosureEntry> ENTRY_PARSER = DiscardUnknownFieldsParser.wrap(ClosureEntry.parser());
    private static final int TAG_TYPE_BITS = 3;
    private static final int INVALID = -1;

    /** The home's id and the separator, followed by the last name. */
    private byte[] idBytes;

    private final int prefixLength;

    private byte[] bytes = {};
    private int position;
    private int end;
    private int nameStart;
    private int nameEnd;

    // Of the last summary.
    private long status;
    private long committedKw;
    private long abortReason;
    private long shortfallKw;
    private long decidedAtMillis;

    public ClosureScanner(String homeId) {
        idBytes = Identifiers.join(homeId, "").getBytes(ISO_8859_1);
        prefixLength = idBytes.length;
    }

    /** Unless it returns OTHER, the other methods then describe message {@code index} of {@code batch}. */
    public Kind scanMessage(PackedBytes batch, int index) {
        bytes = batch.getArray();
        position = batch.getOffset(index);
        end = position + batch.getLength(index);
        if (!skipTag(StreamMessage.ROUND_NAME_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            return Kind.OTHER;
        }
        long nameLength = readVarint();
        if (nameLength == INVALID || nameLength >= end - position) {
            return Kind.OTHER;
        }
        nameStart = position;
        nameEnd = position + (int) nameLength;
        position = nameEnd;
        Kind kind = Kind.OTHER;
        if (enterLastField(StreamMessage.OUTCOME_FIELD_NUMBER)) {
            kind = enterLastField(Outcome.SUMMARY_FIELD_NUMBER) && readSummary() ? Kind.SUMMARY : Kind.OTHER;
        } else {
            position = nameEnd;
            kind = enterLastField(StreamMessage.CLOSURE_ENTRY_FIELD_NUMBER) ? Kind.ENTRY : kind;
        }
        return kind != Kind.OTHER && Identifiers.isValidName(bytes, nameStart, nameEnd) ? kind : Kind.OTHER;
    }

    public String getRoundId() {
        int length = prefixLength + nameEnd - nameStart;
        if (length > idBytes.length) {
            idBytes = Arrays.copyOf(idBytes, length);
        }
        System.arraycopy(bytes, nameStart, idBytes, prefixLength, nameEnd - nameStart);
        return new String(idBytes, 0, length, ISO_8859_1);
    }

    public OutcomeSummary getSummary() {
        return OutcomeSummary.newBuilder()
                .setStatusValue((int) status)
                .setCommittedKw(committedKw)
                .setAbortReasonValue((int) abortReason)
                .setShortfallKw(shortfallKw)
                .setDecidedAtMillis(decidedAtMillis)
                .build();
    }

    /** Returns null if the entry is malformed, has an unknown field, or has a needlessly long encoding. */
    public @Nullable ClosureEntry parseEntry() {
        try {
            ClosureEntry entry = ENTRY_PARSER.parseFrom(bytes, position, end - position);
            return entry.getSerializedSize() == end - position ? entry : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private boolean readSummary() {
        status = readInteger(OutcomeSummary.STATUS_FIELD_NUMBER);
        committedKw = readInteger(OutcomeSummary.COMMITTED_KW_FIELD_NUMBER);
        abortReason = readInteger(OutcomeSummary.ABORT_REASON_FIELD_NUMBER);
        shortfallKw = readInteger(OutcomeSummary.SHORTFALL_KW_FIELD_NUMBER);
        decidedAtMillis = readInteger(OutcomeSummary.DECIDED_AT_MILLIS_FIELD_NUMBER);
        return position == end
                && (status | committedKw | abortReason | shortfallKw | decidedAtMillis) >= 0
                && (status | abortReason) <= Byte.MAX_VALUE;
    }

    /** Moves to the content of {@code field}, if that is next and extends to the message's end. */
    private boolean enterLastField(int field) {
        long tag = readVarint();
        long length = readVarint();
        return tag == createTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED) && length == end - position;
    }

    /** Returns 0 if the next field is another one. */
    private long readInteger(int field) {
        return skipTag(field, WireFormat.WIRETYPE_VARINT) ? readVarint() : 0;
    }

    /** Requires a {@code field} below 16, whose tag is one byte. */
    private boolean skipTag(int field, int wireType) {
        if (position == end || bytes[position] != createTag(field, wireType)) {
            return false;
        }
        position++;
        return true;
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

    private static int createTag(int field, int wireType) {
        return (field << TAG_TYPE_BITS) | wireType;
    }
}
