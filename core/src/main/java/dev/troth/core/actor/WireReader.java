package dev.troth.core.actor;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.InvariantViolation;
import java.io.IOException;

/**
 * Reads the fields of a trusted Protocol Buffers message in place, and builds no object for them. Malformed bytes are an
 * {@link InvariantViolation}. Not thread-safe.
 */
public final class WireReader {
    private final byte[] bytes;
    private final CodedInputStream input;
    private final int offset;
    private int tag;
    private int fieldStart;
    private int valueStart;
    private long value;

    public WireReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        input = CodedInputStream.newInstance(bytes, offset, length);
    }

    /** Moves past the next field, which the getters then describe. Returns false at the end of the message. */
    public boolean readField() {
        try {
            fieldStart = getPosition();
            tag = input.readTag();
            switch (WireFormat.getTagWireType(tag)) {
                case WireFormat.WIRETYPE_VARINT -> value = tag == 0 ? 0 : input.readRawVarint64();
                case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
                    int length = input.readRawVarint32();
                    valueStart = getPosition();
                    input.skipRawBytes(length);
                }
                default -> input.skipField(tag);
            }
            return tag != 0;
        } catch (IOException e) {
            throw new InvariantViolation("malformed field at offset=" + fieldStart, e);
        }
    }

    public int getFieldNumber() {
        return WireFormat.getTagFieldNumber(tag);
    }

    /** Returns the offset of the field's tag in the array. */
    public int getFieldStart() {
        return fieldStart;
    }

    /** Returns the offset in the array of the first byte that was not read. */
    public int getPosition() {
        return offset + input.getTotalBytesRead();
    }

    /** Requires a varint field. */
    public long getLong() {
        return value;
    }

    /** Returns the offset in the array of the content of a length-delimited field. */
    public int getValueStart() {
        return valueStart;
    }

    public int getValueLength() {
        return getPosition() - valueStart;
    }

    /** Appends the varints of a packed field to {@code values}. */
    public void readPacked(LongList values) {
        CodedInputStream packed = CodedInputStream.newInstance(bytes, valueStart, getValueLength());
        try {
            while (!packed.isAtEnd()) {
                values.add(packed.readRawVarint64());
            }
        } catch (IOException e) {
            throw new InvariantViolation("malformed packed field at offset=" + fieldStart, e);
        }
    }
}
