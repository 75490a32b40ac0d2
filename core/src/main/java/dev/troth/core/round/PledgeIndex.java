package dev.troth.core.round;

import dev.troth.core.state.Prefetcher;
import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a round's pledges by organization and name. It is an open-addressing table of hashes and indexes, with no object
 * per pledge. A peer can choose names that collide, so the probe count is bounded, and the rest go to a {@link HashMap},
 * whose cost is logarithmic at worst.
 */
final class PledgeIndex {
    static final int ABSENT = -1;

    private static final int MAX_PROBE_COUNT = 16;
    private static final int INITIAL_SLOT_COUNT = 32;
    private static final int GOLDEN_RATIO = 0x9E3779B9;
    private static final long EMPTY = 0;

    private final IntFunction<String> idByIndex;

    /** Each holds a hash in its upper half and the index plus 1 in its lower half. At most half are used. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private @Nullable Map<String, Integer> overflow;
    /** Repeats the length of {@link #slots}, so that a slot's address does not wait for the array's header. */
    private int mask = INITIAL_SLOT_COUNT - 1;

    private int size;

    /** @param idByIndex returns the id of an added pledge; it is called only for equal hashes and for the overflow */
    PledgeIndex(IntFunction<String> idByIndex) {
        this.idByIndex = idByIndex;
    }

    int size() {
        return size;
    }

    /** Returns the pledge's index, or {@link #ABSENT}. {@code nameHash} is the hash code of {@code name}, which is rarely read. */
    int find(String organizationId, int nameHash, Supplier<String> name) {
        int hash = computeHash(organizationId, nameHash);
        for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
            long slot = slots[getPosition(hash, probe)];
            if (slot == EMPTY) {
                break;
            }
            if (getHash(slot) == hash
                    && idByIndex.apply(getIndex(slot)).equals(Identifiers.join(organizationId, name.get()))) {
                return getIndex(slot);
            }
        }
        return overflow == null ? ABSENT : overflow.getOrDefault(Identifiers.join(organizationId, name.get()), ABSENT);
    }

    /** Adds the pledge whose index is the number of earlier calls. Requires that its id is absent. */
    void add(String organizationId, int nameHash) {
        if (2 * ++size > slots.length) {
            long[] previous = slots;
            slots = new long[2 * previous.length];
            mask = slots.length - 1;
            for (long slot : previous) {
                if (slot != EMPTY) {
                    insertSlot(slot);
                }
            }
        }
        insertSlot(((long) computeHash(organizationId, nameHash) << Integer.SIZE) | size);
    }

    void prefetch(String organizationId, int nameHash, Prefetcher prefetcher) {
        prefetcher.touch(slots[getPosition(computeHash(organizationId, nameHash), 0)]);
    }

    private void insertSlot(long slot) {
        for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
            int position = getPosition(getHash(slot), probe);
            if (slots[position] == EMPTY) {
                slots[position] = slot;
                return;
            }
        }
        if (overflow == null) {
            overflow = new HashMap<>();
        }
        overflow.put(idByIndex.apply(getIndex(slot)), getIndex(slot));
    }

    /** Uses the upper bits, which the multiplication mixes best. */
    private int getPosition(int hash, int probe) {

        return ((hash >>> Integer.numberOfLeadingZeros(mask)) + probe) & mask;
    }

    private static int computeHash(String organizationId, int nameHash) {
        return (organizationId.hashCode() * GOLDEN_RATIO + nameHash) * GOLDEN_RATIO;
    }

    private static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private static int getIndex(long slot) {
        return (int) slot - 1;
    }
}
