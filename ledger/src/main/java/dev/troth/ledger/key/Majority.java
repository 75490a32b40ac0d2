package dev.troth.ledger.key;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.ToLongFunction;

/** More than half of {@code memberCount} members. */
public record Majority(int memberCount) {
    /** For a group that consists of the local replica and {@code otherIds}. */
    public static Majority ofSelfAnd(Collection<String> otherIds) {
        return new Majority(otherIds.size() + 1);
    }

    public int getSize() {
        return memberCount / 2 + 1;
    }

    public boolean isReachedBy(long count) {
        return count >= getSize();
    }

    /** Returns the highest value that a majority of the local replica and {@code otherIds} have reached. */
    public static long findHighestValue(long ownValue, Collection<String> otherIds, ToLongFunction<String> getValue) {
        long[] values = new long[otherIds.size() + 1];
        int count = 0;
        values[count++] = ownValue;
        for (String id : otherIds) {
            values[count++] = getValue.applyAsLong(id);
        }
        Arrays.sort(values);
        return values[count - new Majority(count).getSize()];
    }
}
