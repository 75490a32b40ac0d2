package dev.troth.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of byte strings that lie end to end in one array. It holds no object per element, and {@link
 * #getArray} lets a hash or a parser read an element without creating one.
 */
public final class PackedBytes extends AbstractList<ByteString> implements RandomAccess {
    private final byte[] array;

    /** Element {@code i} runs from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private final int[] offsets;

    private final int size;

    private PackedBytes(byte[] array, int[] offsets, int size) {
        this.array = array;
        this.offsets = offsets;
        this.size = size;
    }

    public static PackedBytes copyOf(List<ByteString> elements) {
        Builder builder = new Builder();
        elements.forEach(builder::add);
        return builder.build();
    }

    /** Takes {@code offsets}, which ascend from 0 to the size of {@code concatenation}, without copying them. */
    public static PackedBytes split(ByteString concatenation, int[] offsets) {
        return new PackedBytes(concatenation.toByteArray(), offsets, offsets.length - 1);
    }

    public static PackedBytes concat(List<PackedBytes> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        Builder builder = new Builder(
                parts.stream().mapToInt(PackedBytes::size).sum(),
                parts.stream().mapToInt(PackedBytes::getByteCount).sum());
        for (PackedBytes part : parts) {
            for (int index = 0; index < part.size; index++) {
                builder.add(part.array, part.getOffset(index), part.getLength(index));
            }
        }
        return builder.build();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public ByteString get(int index) {
        return UnsafeByteOperations.unsafeWrap(array, getOffset(index), getLength(index));
    }

    /** Returns the array that holds the elements. The caller must not change it. */
    public byte[] getArray() {
        return array;
    }

    public int getOffset(int index) {
        return offsets[Objects.checkIndex(index, size)];
    }

    public int getLength(int index) {
        return offsets[index + 1] - getOffset(index);
    }

    public int getByteCount() {
        return offsets[size];
    }

    public ByteString getConcatenation() {
        return UnsafeByteOperations.unsafeWrap(array, 0, getByteCount());
    }

    /** Appends elements. It never changes a list that it has built. Not thread-safe. */
    public static final class Builder {
        private byte[] array;
        private int[] offsets;
        private int size;

        public Builder() {
            this(4, 256);
        }

        public Builder(int expectedSize, int expectedByteCount) {
            array = new byte[expectedByteCount];
            offsets = new int[expectedSize + 1];
        }

        public int size() {
            return size;
        }

        public void add(ByteString element) {
            int offset = allocate(element.size());
            element.copyTo(array, offset);
        }

        public void add(byte[] source, int sourceOffset, int length) {
            int offset = allocate(length);
            System.arraycopy(source, sourceOffset, array, offset, length);
        }

        public PackedBytes build() {
            return new PackedBytes(array, offsets, size);
        }

        /** Returns the offset of a new element of {@code length} bytes. It may replace {@link #array}. */
        private int allocate(int length) {
            int offset = offsets[size];
            int end = Math.addExact(offset, length);
            if (end > array.length) {
                array = Arrays.copyOf(array, Math.max(end, 2 * array.length));
            }
            if (++size == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * size);
            }
            offsets[size] = end;
            return offset;
        }
    }
}
