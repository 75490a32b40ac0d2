package dev.troth.core.round;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Operations on sets of pledge indexes. None of them changes an argument. */
final class PledgeSets {
    private PledgeSets() {}

    static BitSet unite(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.or(second);
        return result;
    }

    static BitSet intersect(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.and(second);
        return result;
    }

    static BitSet subtract(BitSet first, BitSet second) {
        BitSet result = (BitSet) first.clone();
        result.andNot(second);
        return result;
    }

    static BitSet select(List<HomePledge> pledges, Predicate<HomePledge> predicate) {
        BitSet indexes = new BitSet(pledges.size());
        for (int index = 0; index < pledges.size(); index++) {
            if (predicate.test(pledges.get(index))) {
                indexes.set(index);
            }
        }
        return indexes;
    }

    static BitSet fromNumbers(List<Integer> numbers) {
        BitSet indexes = new BitSet();
        for (int number : numbers) {
            indexes.set(number - 1);
        }
        return indexes;
    }

    static List<Integer> toNumbers(BitSet indexes) {
        return indexes.stream().mapToObj(index -> index + 1).toList();
    }

    static ByteString encode(BitSet indexes) {
        return ByteString.copyFrom(indexes.toByteArray());
    }

    static BitSet decode(ByteString bytes) {
        return BitSet.valueOf(bytes.asReadOnlyByteBuffer());
    }
}
