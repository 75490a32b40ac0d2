package dev.troth.core.organization;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The first 8 bytes of SHA-256 hashes, in an open-addressing table of 11 to 22 bytes per hash. */
final class HashPrefixSet {
    /** The length is a power of two, and 0 marks an empty slot. */
    private long[] slots = new long[16];

    private int size;

    boolean mayContain(ByteString hash) {
        return slots[findSlot(getPrefix(hash))] != 0;
    }

    void addHash(ByteString hash) {
        insertPrefix(getPrefix(hash));
        if (size > slots.length / 4 * 3) {
            long[] previous = slots;
            slots = new long[2 * previous.length];
            size = 0;
            Arrays.stream(previous).filter(prefix -> prefix != 0).forEach(this::insertPrefix);
        }
    }

    private void insertPrefix(long prefix) {
        int index = findSlot(prefix);
        if (slots[index] == 0) {
            slots[index] = prefix;
            size++;
        }
    }

    private int findSlot(long prefix) {
        int index = Long.hashCode(prefix) & (slots.length - 1);
        while (slots[index] != 0 && slots[index] != prefix) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    private static long getPrefix(ByteString hash) {
        return ByteBuffer.wrap(Arrays.copyOf(hash.toByteArray(), Long.BYTES)).getLong() | 1;
    }
}
