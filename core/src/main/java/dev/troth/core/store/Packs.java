package dev.troth.core.store;

import dev.troth.ledger.InvariantViolation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The format of a pack, which is many small write-once entries in the value of one row. A row costs microseconds
 * whatever its size, and there is an entry for every pledge (journal/name-index.md).
 *
 * <p>A key whose first byte is 0x30 to 0x3F is <em>packed</em>. In a write, a row with such a key is a pack, and the key
 * only distinguishes it from the write's other packs. In a read, such a key names an entry. Entries are never replaced,
 * deleted or scanned by key.
 *
 * <pre>
 * entry = u8(key length), key, u32(value length), value
 * </pre>
 */
public final class Packs {
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_KEY_LENGTH = 255;
    private static final int OVERHEAD_BYTES = Byte.BYTES + Integer.BYTES;

    private Packs() {}

    public static boolean isPacked(byte[] key) {
        return key.length > 0 && (key[0] & 0xF0) == 0x30;
    }

    /** Returns the row that writes {@code pack}. */
    public static EncodedRow toRow(byte[] pack) {
        return new EncodedRow(copyKey(pack, 0), pack);
    }

    public static int computeEntrySize(byte[] key, int valueLength) {
        return OVERHEAD_BYTES + key.length + valueLength;
    }

    /** Writes {@link #computeEntrySize} bytes at {@code offset}. The value is the start of {@code value}. */
    public static void writeEntry(byte[] pack, int offset, byte[] key, byte[] value, int valueLength) {
        if (key.length > MAX_KEY_LENGTH) {
            throw new InvariantViolation("a packed key has length=" + key.length + ", above " + MAX_KEY_LENGTH);
        }
        pack[offset] = (byte) key.length;
        System.arraycopy(key, 0, pack, offset + 1, key.length);
        INT_VIEW.set(pack, offset + 1 + key.length, valueLength);
        System.arraycopy(value, 0, pack, offset + OVERHEAD_BYTES + key.length, valueLength);
    }

    /** Returns {@code pack} behind an entry that has {@code key} and an empty value. */
    public static byte[] prependKey(byte[] key, byte[] pack) {
        int offset = computeEntrySize(key, 0);
        byte[] extended = new byte[offset + pack.length];
        writeEntry(extended, 0, key, pack, 0);
        System.arraycopy(pack, 0, extended, offset, pack.length);
        return extended;
    }

    /** Returns the offset of the next entry, which is the length of the pack after the last one. */
    public static int skipEntry(byte[] pack, int offset) {
        int valueOffset = getValueOffset(pack, offset);
        return valueOffset + (int) INT_VIEW.get(pack, valueOffset - Integer.BYTES);
    }

    public static void visitEntries(byte[] pack, Consumer<EncodedRow> visitor) {
        for (int offset = 0; offset < pack.length; offset = skipEntry(pack, offset)) {
            visitor.accept(new EncodedRow(copyKey(pack, offset), copyValue(pack, offset)));
        }
    }

    public static int countEntries(byte[] pack) {
        int entryCount = 0;
        for (int offset = 0; offset < pack.length; offset = skipEntry(pack, offset)) {
            entryCount++;
        }
        return entryCount;
    }

    public static boolean hasKey(byte[] pack, int offset, byte[] key) {
        return Arrays.equals(pack, offset + 1, offset + 1 + getKeyLength(pack, offset), key, 0, key.length);
    }

    public static long hashKey(byte[] pack, int offset, KeyHasher hasher) {
        return hasher.hashKey(pack, offset + 1, getKeyLength(pack, offset));
    }

    public static byte[] copyKey(byte[] pack, int offset) {
        return Arrays.copyOfRange(pack, offset + 1, offset + 1 + getKeyLength(pack, offset));
    }

    public static byte[] copyValue(byte[] pack, int offset) {
        return Arrays.copyOfRange(pack, getValueOffset(pack, offset), skipEntry(pack, offset));
    }

    public static byte @Nullable [] findValue(byte[] pack, byte[] key) {
        for (int offset = 0; offset < pack.length; offset = skipEntry(pack, offset)) {
            if (hasKey(pack, offset, key)) {
                return copyValue(pack, offset);
            }
        }
        return null;
    }

    private static int getKeyLength(byte[] pack, int offset) {
        return Byte.toUnsignedInt(pack[offset]);
    }

    private static int getValueOffset(byte[] pack, int offset) {
        return offset + OVERHEAD_BYTES + getKeyLength(pack, offset);
    }
}
