package dev.troth.core.digest;

import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.Hashes;
import java.util.Arrays;

/** A list of the hashes of entries, in one array. Not thread-safe. */
final class EntryHashes {
    private byte[] bytes;
    private int size;

    EntryHashes(int initialCapacity) {
        bytes = new byte[Math.max(1, initialCapacity) * Hashes.SIZE];
    }

    /** Finishes {@code hasher}, and appends its result. */
    void add(Hasher hasher) {
        int offset = reserve(1);
        hasher.finish(bytes, offset);
    }

    /** Appends the hashes of {@code source} from {@code startIndex} up to, and excluding, {@code endIndex}. */
    void addRange(EntryHashes source, int startIndex, int endIndex) {
        int offset = reserve(endIndex - startIndex);
        System.arraycopy(source.bytes, getOffset(startIndex), bytes, offset, getOffset(endIndex - startIndex));
    }

    /** Returns whether this list has the hash at {@code index} of {@code other}. */
    boolean contains(EntryHashes other, int index) {
        int start = getOffset(index);
        for (int offset = 0; offset < getOffset(size); offset += Hashes.SIZE) {
            if (Arrays.equals(bytes, offset, offset + Hashes.SIZE, other.bytes, start, start + Hashes.SIZE)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the array that has each hash at its {@link #getOffset}. */
    byte[] getArray() {
        return bytes;
    }

    static int getOffset(int index) {
        return Math.multiplyExact(index, Hashes.SIZE);
    }

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    /** Adds {@code count} undefined hashes, and returns the offset of the first. */
    private int reserve(int count) {
        int offset = getOffset(size);
        size += count;
        if (getOffset(size) > bytes.length) {
            bytes = Arrays.copyOf(bytes, getOffset(size + size / 2));
        }
        return offset;
    }
}
