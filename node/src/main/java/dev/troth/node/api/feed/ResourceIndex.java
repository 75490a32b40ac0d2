package dev.troth.node.api.feed;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The ascending offsets of each resource's entries in one {@link EffectSegment}. A resource with one entry has no object of
 * its own, because a fleet's round adds a million of them while its agents wait. Not thread-safe.
 */
final class ResourceIndex {
    private static final int MIN_SLOT_COUNT = 16;
    private static final int MIN_LIST_LENGTH = 4;

    /** Linear probing, at most half full. Each slot has 1 + a resource's number, or 0. */
    private int[] slots = new int[MIN_SLOT_COUNT];

    // By resource number, which is the order of the first entries.
    private String[] resourceIds = new String[MIN_SLOT_COUNT / 2];
    private int[] hashes = new int[MIN_SLOT_COUNT / 2];
    /** The offset of a resource's only entry, or the length of its list. */
    private int[] values = new int[MIN_SLOT_COUNT / 2];

    private int[] @Nullable [] lists = new int[MIN_SLOT_COUNT / 2][];
    private int resourceCount;

    /** The entries have consecutive offsets from {@code firstOffset}, which exceeds all earlier ones. */
    void addEntries(List<String> entryResourceIds, int firstOffset) {
        int offset = firstOffset;
        for (String resourceId : entryResourceIds) {
            addEntry(resourceId, offset++);
        }
    }

    /** Passes the resource's offsets from {@code minOffset} on to {@code visitor}, until that returns false. */
    void visitOffsets(String resourceId, int minOffset, IntPredicate visitor) {
        int number = slots[findSlot(resourceId)] - 1;
        if (number < 0) {
            return;
        }
        int[] offsets = lists[number] == null ? new int[] {values[number]} : lists[number];
        int count = lists[number] == null ? 1 : values[number];
        int found = Arrays.binarySearch(offsets, 0, count, minOffset);
        int position = found < 0 ? -found - 1 : found;
        while (position < count && visitor.test(offsets[position])) {
            position++;
        }
    }

    void visitResources(BiConsumer<String, int[]> visitor) {
        for (int number = 0; number < resourceCount; number++) {
            int[] list = lists[number];
            visitor.accept(
                    resourceIds[number],
                    list == null ? new int[] {values[number]} : Arrays.copyOf(list, values[number]));
        }
    }

    private void addEntry(String resourceId, int offset) {
        if (resourceCount == resourceIds.length) {
            growTable();
        }
        int slot = findSlot(resourceId);
        int number = slots[slot] - 1;
        if (number < 0) {
            resourceIds[resourceCount] = resourceId;
            hashes[resourceCount] = resourceId.hashCode();
            values[resourceCount] = offset;
            slots[slot] = ++resourceCount;
            return;
        }
        int[] list = lists[number];
        if (list == null) {
            list = new int[MIN_LIST_LENGTH];
            list[0] = values[number];
            values[number] = 1;
        } else if (values[number] == list.length) {
            list = Arrays.copyOf(list, 2 * list.length);
        }
        list[values[number]++] = offset;
        lists[number] = list;
    }

    /** Returns the resource's slot, or the empty one that it would get. */
    private int findSlot(String resourceId) {
        int hash = resourceId.hashCode();
        int slot = getFirstSlot(hash);
        while (slots[slot] != 0
                && !(hashes[slots[slot] - 1] == hash && resourceIds[slots[slot] - 1].equals(resourceId))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void growTable() {
        int capacity = 4 * resourceIds.length;
        resourceIds = Arrays.copyOf(resourceIds, capacity);
        hashes = Arrays.copyOf(hashes, capacity);
        values = Arrays.copyOf(values, capacity);
        lists = Arrays.copyOf(lists, capacity);
        slots = new int[2 * capacity];
        for (int number = 0; number < resourceCount; number++) {
            int slot = getFirstSlot(hashes[number]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = number + 1;
        }
    }

    /** Fibonacci hashing: consecutive names, which are common, get distinct slots. */
    private int getFirstSlot(int hash) {
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }
}
