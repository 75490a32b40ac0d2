package dev.troth.core.store;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A key with its value. A null value deletes the key. Compare the arrays, not the rows. */
@SuppressWarnings("ArrayRecordComponent") // The store takes arrays, and a copy per row would be wasted.
public record EncodedRow(byte[] key, byte @Nullable [] value) {
    /** The store's order. */
    public static final Comparator<EncodedRow> KEY_ORDER = (left, right) -> Arrays.compareUnsigned(left.key, right.key);
}
