package dev.troth.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.Protobufs;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Appends Protocol Buffers fields to a growable buffer. {@link CodedOutputStream} needs the size of a nested message
 * before its content, and therefore an object for it. This class fills the size in afterwards, so the fold allocates
 * nothing for an event or a message. Not thread-safe.
 */
public final class WireWriter {
    private static final int INITIAL_CAPACITY = 256;
    /** {@link #clear} releases a larger buffer, so that one huge block does not occupy memory permanently. */
    private static final int MAX_RETAINED_CAPACITY = 4 << 20;

    private static final int MAX_VARINT_SIZE = 10;
    private static final int TAG_TYPE_BITS = 3;

    private byte[] buffer;
    private int size;

    public WireWriter() {
        this(INITIAL_CAPACITY);
    }

    public WireWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Continues after the first {@code size} bytes of {@code buffer}, which it never changes. */
    public WireWriter(byte[] buffer, int size) {
        this.buffer = buffer;
        this.size = size;
    }

    /** Writes an integer, enum or boolean field, unless it has its default value. */
    public void writeLong(int field, long value) {
        if (value != 0) {
            writePresentLong(field, value);
        }
    }

    /** Writes an integer field even if it is 0, as a member of a oneof and an optional field require. */
    public void writePresentLong(int field, long value) {
        writeTagAndVarint(field, WireFormat.WIRETYPE_VARINT, value);
    }

    /** Writes a string field, unless it is empty. */
    public void writeString(int field, String value) {
        if (!value.isEmpty()) {
            byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
            writeBytes(field, encoded, 0, encoded.length);
        }
    }

    /** As {@link #writeString}, without a temporary array. Requires a valid name or id, which is ASCII. */
    public void writeIdentifier(int field, String value) {
        writeIdentifier(field, value, 0);
    }

    /** Writes {@code value} from the index {@code start} on. */
    @SuppressWarnings("deprecation") // This getBytes is an array copy, and is correct for ASCII.
    public void writeIdentifier(int field, String value, int start) {
        int length = value.length() - start;
        if (length > 0) {
            writeLength(field, length);
            value.getBytes(start, value.length(), buffer, size);
            size += length;
        }
    }

    /** Writes a bytes field or a serialized message, even if it is empty. */
    public void writeBytes(int field, ByteString value) {
        writeLength(field, value.size());
        value.copyTo(buffer, size);
        size += value.size();
    }

    /** Writes a bytes field or a serialized message, even if it is empty. */
    public void writeBytes(int field, byte[] source, int offset, int length) {
        writeLength(field, length);
        writeRawBytes(source, offset, length);
    }

    public void writeMessage(int field, MessageLite message) {
        writeLength(field, message.getSerializedSize());
        writeFields(message);
    }

    /** Writes the fields of {@code message} with no tag or length before them. */
    public void writeFields(MessageLite message) {
        int length = message.getSerializedSize();
        if (length > 0) {
            reserve(length);
            Protobufs.serializeInto(message, buffer, size);
            size += length;
        }
    }

    /** Starts a nested message or a packed field, and returns the argument of the matching {@link #endMessage}. */
    public int beginMessage(int field) {
        writeTagAndVarint(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, 0);
        return size;
    }

    /** Ends the innermost open message. If it has 128 bytes or more, its content moves to make room for its length. */
    public void endMessage(int mark) {
        int length = size - mark;
        if (length < 0x80) {
            buffer[mark - 1] = (byte) length;
        } else {
            endLongMessage(mark, length);
        }
    }

    private void endLongMessage(int mark, int length) {
        int extraSize = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
        reserve(extraSize);
        System.arraycopy(buffer, mark, buffer, mark + extraSize, length);
        size += extraSize;
        putVarint(mark - 1, length);
    }

    public void writeRawBytes(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
    }

    /** Writes one element of a packed field. */
    public void writeRawVarint(long value) {
        reserve(MAX_VARINT_SIZE);
        size = putVarint(size, value);
    }

    public int getSize() {
        return size;
    }

    /** Returns the array whose first {@link #getSize} bytes are the output. The next write may replace it. */
    public byte[] getBuffer() {
        return buffer;
    }

    /** Returns a copy of the output. */
    public ByteString toByteString() {
        return ByteString.copyFrom(buffer, 0, size);
    }

    public void clear() {
        size = 0;
        if (buffer.length > MAX_RETAINED_CAPACITY) {
            buffer = new byte[INITIAL_CAPACITY];
        }
    }

    private void writeTagAndVarint(int field, int wireType, long value) {
        reserve(2 * MAX_VARINT_SIZE);
        int tag = (field << TAG_TYPE_BITS) | wireType;
        if (((tag | value) & ~0x7FL) == 0) {
            buffer[size] = (byte) tag;
            buffer[size + 1] = (byte) value;
            size += 2;
        } else {
            writeVarints(tag, value);
        }
    }

    private void writeVarints(int tag, long value) {
        size = putVarint(putVarint(size, tag), value);
    }

    private void writeLength(int field, int length) {
        writeTagAndVarint(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
        reserve(length);
    }

    /** Returns the position after the varint. */
    private int putVarint(int start, long value) {
        int position = start;
        long remaining = value;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            buffer[position++] = (byte) (remaining | 0x80);
        }
        buffer[position] = (byte) remaining;
        return position + 1;
    }

    private void reserve(int length) {
        if (length > buffer.length - size) {
            growBuffer(length);
        }
    }

    /** Separate, so that {@link #reserve} is small enough to be inlined everywhere. */
    private void growBuffer(int addedLength) {
        buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, addedLength), buffer.length * 2));
    }
}
