package dev.troth.checker;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.ArrayList;
import java.util.List;

/** Saves memory in the models that exist for each pair of a round and an organization, of which there are millions. */
final class Compaction {
    private static final Interner<Object> VALUES =
            Interners.newBuilder().weak().concurrencyLevel(64).build();

    private Compaction() {}

    /** Returns one instance for all equal values, which must be immutable. */
    @SuppressWarnings("unchecked") // Equal values have the same class.
    static <T> T intern(T value) {
        return (T) VALUES.intern(value);
    }

    /** Appends to a list that starts as {@code List.of()}, and returns the list that replaces it. */
    static <T> List<T> append(List<T> list, T element) {
        List<T> mutable = list.isEmpty() ? new ArrayList<>(1) : list;
        mutable.add(element);
        return mutable;
    }
}
