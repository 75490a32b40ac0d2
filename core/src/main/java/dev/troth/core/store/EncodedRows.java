package dev.troth.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Orders the rows of one write. */
public final class EncodedRows {
    private EncodedRows() {}

    /** Returns a new list in ascending key order. Of several rows with one key, it keeps the last. */
    public static List<EncodedRow> sortDistinct(List<EncodedRow> rows) {
        List<EncodedRow> sorted = new ArrayList<>(rows);
        sorted.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
        List<EncodedRow> distinct = new ArrayList<>(sorted.size());
        for (EncodedRow row : sorted) {
            if (!distinct.isEmpty() && Arrays.equals(distinct.getLast().key(), row.key())) {
                distinct.removeLast();
            }
            distinct.add(row);
        }
        return distinct;
    }
}
