package dev.troth.core.clearing;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** Operations on sets of pledge indexes. None of them changes an argument. */
public final class PledgeSets {
    private PledgeSets() {}

    public static BitSet unite(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.or(second);
        return result;
    }

    public static BitSet intersect(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.and(second);
        return result;
    }

    public static BitSet subtract(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.andNot(second);
        return result;
    }

    /** Returns the indexes below {@code count} that pass {@code predicate}. */
    public static BitSet select(int count, IntPredicate predicate) {
        BitSet indexes = new BitSet(count);
        for (int index = 0; index < count; index++) {
            if (predicate.test(index)) {
                indexes.set(index);
            }
        }
        return indexes;
    }

    /** Returns the members of {@code indexes} that pass {@code predicate}. */
    public static BitSet filter(BitSet indexes, IntPredicate predicate) {
        BitSet result = new BitSet();
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            if (predicate.test(index)) {
                result.set(index);
            }
        }
        return result;
    }

    public static BitSet fromNumbers(List<Integer> numbers) {
        BitSet indexes = new BitSet();
        for (int number : numbers) {
            indexes.set(number - 1);
        }
        return indexes;
    }

    /** Passes the number of each pledge to {@code consumer}, in ascending order. */
    public static void forEachNumber(BitSet indexes, IntConsumer consumer) {
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            consumer.accept(index + 1);
        }
    }

    public static ByteString encode(BitSet indexes) {
        return ByteString.copyFrom(indexes.toByteArray());
    }

    public static BitSet decode(ByteString bytes) {
        return bytes.isEmpty() ? new BitSet(0) : BitSet.valueOf(bytes.asReadOnlyByteBuffer());
    }
}
