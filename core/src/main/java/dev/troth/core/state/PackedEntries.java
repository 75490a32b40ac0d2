package dev.troth.core.state;

import dev.troth.core.store.Packs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An insert-only hash map whose entries are already in the format of {@link Packs}. It has no object per entry, so the
 * garbage collector traces nothing and a checkpoint encodes nothing.
 */
final class PackedEntries {
    /** A lookup of a stored entry reads its whole pack. A larger entry gets a pack of its own. */
    private static final int PACK_BYTES = 4_096;

    private static final int MIN_SLOT_COUNT = 16;
    private static final long EMPTY_SLOT = 0;

    private final List<byte[]> packs = new ArrayList<>();
    private byte[] openPack = {};
    private int openPackLength;

    /**
     * Linear probing, at most half full. A slot has the low half of the hash above 1 + the entry's location, which is
     * {@code packIndex * PACK_BYTES + offset}.
     */
    private long[] slots;

    private int entryCount;

    PackedEntries(int expectedEntryCount) {
        slots = new long[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(expectedEntryCount))];
    }

    int getEntryCount() {
        return entryCount;
    }

    /** Requires that {@code key} is absent. The value is the start of {@code value}. */
    void put(byte[] key, long hash, byte[] value, int valueLength) {
        int entrySize = Packs.computeEntrySize(key, valueLength);
        if (entrySize > openPack.length - openPackLength) {
            closePack();
            openPack = new byte[Math.max(PACK_BYTES, entrySize)];
        }
        Packs.writeEntry(openPack, openPackLength, key, value, valueLength);
        int location = Math.toIntExact((long) packs.size() * PACK_BYTES + openPackLength);
        openPackLength += entrySize;
        if (++entryCount > slots.length / 2) {
            growSlots();
        }
        insertSlot(hash << Integer.SIZE | (location + 1L));
    }

    byte @Nullable [] find(byte[] key, long hash) {
        int mask = slots.length - 1;
        for (int index = (int) hash & mask; slots[index] != EMPTY_SLOT; index = (index + 1) & mask) {
            if (getHash(slots[index]) == (int) hash) {
                int location = (int) slots[index] - 1;
                int packIndex = location / PACK_BYTES;
                byte[] pack = packIndex < packs.size() ? packs.get(packIndex) : openPack;
                if (Packs.hasKey(pack, location % PACK_BYTES, key)) {
                    return Packs.copyValue(pack, location % PACK_BYTES);
                }
            }
        }
        return null;
    }

    void prefetch(long hash, Prefetcher prefetcher) {
        prefetcher.touch(slots[(int) hash & (slots.length - 1)]);
    }

    /** Returns the entries in the order of insertion. Call {@link #put} no more. */
    List<byte[]> finishPacks() {
        closePack();
        return packs;
    }

    private void closePack() {
        if (openPackLength > 0) {
            packs.add(Arrays.copyOf(openPack, openPackLength));
            openPackLength = 0;
        }
    }

    private void growSlots() {
        long[] previousSlots = slots;
        slots = new long[2 * previousSlots.length];
        for (long slot : previousSlots) {
            if (slot != EMPTY_SLOT) {
                insertSlot(slot);
            }
        }
    }

    private void insertSlot(long slot) {
        int mask = slots.length - 1;
        int index = getHash(slot) & mask;
        while (slots[index] != EMPTY_SLOT) {
            index = (index + 1) & mask;
        }
        slots[index] = slot;
    }

    private static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }
}
