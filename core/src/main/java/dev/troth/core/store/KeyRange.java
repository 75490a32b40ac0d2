package dev.troth.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The keys whose first byte is in [{@code firstPrefix}, {@code endPrefix}). */
public record KeyRange(int firstPrefix, int endPrefix) {
    /** Returns the ascending ranges of the prefixes that {@code filter} accepts. It gets each as a key of one byte. */
    public static List<KeyRange> listRanges(Predicate<byte[]> filter) {
        List<KeyRange> ranges = new ArrayList<>();
        for (int prefix = 1; prefix <= Byte.MAX_VALUE; prefix++) {
            if (filter.test(new byte[] {(byte) prefix})) {
                boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().endPrefix == prefix;
                ranges.add(new KeyRange(isAdjacent ? ranges.removeLast().firstPrefix : prefix, prefix + 1));
            }
        }
        return List.copyOf(ranges);
    }

    public byte[] getStart() {
        return new byte[] {(byte) firstPrefix};
    }

    public byte[] getEnd() {
        return new byte[] {(byte) endPrefix};
    }

    /** Returns the least key above {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
