package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.HomeContext;
import dev.troth.proto.DispatchRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The effects whose reports a home awaits, grouped by the outcome, call or activation that dispatched them. */
final class AwaitedReports {
    private final BitSet awaited = new BitSet(0);

    /** Oldest first. They can also list effects that are no longer awaited. */
    private final List<DispatchRow> dispatches;

    AwaitedReports(List<DispatchRow> rows) {
        dispatches = new ArrayList<>(rows);
        rows.forEach(row -> row.getNumbersList().forEach(number -> awaited.set(number - 1)));
    }

    /** An effect that is awaited already moves to the new dispatch. */
    void addDispatch(BitSet indexes, long timeMillis) {
        awaited.andNot(indexes);
        List<DispatchRow> remaining = toRows();
        dispatches.clear();
        dispatches.addAll(remaining);
        DispatchRow.Builder dispatch = DispatchRow.newBuilder().setTimeMillis(timeMillis);
        PledgeSets.forEachNumber(indexes, dispatch::addNumbers);
        dispatches.add(dispatch.build());
        awaited.or(indexes);
    }

    /** Starts the running clock of the dispatches of the current block. */
    void startTimeouts(HomeContext home) {
        dispatches.replaceAll(dispatch -> dispatch.getTimeMillis() == home.nowMillis()
                ? dispatch.toBuilder().setSkippedMillis(home.skippedMillis()).build()
                : dispatch);
    }

    void remove(int index) {
        awaited.clear(index);
    }

    void clear() {
        awaited.clear();
        dispatches.clear();
    }

    boolean isEmpty() {
        return awaited.isEmpty();
    }

    /** Returns the dispatches that have an awaited effect, with only those effects. */
    List<DispatchRow> toRows() {
        return dispatches.stream()
                .map(dispatch -> dispatch.toBuilder()
                        .clearNumbers()
                        .addAllNumbers(dispatch.getNumbersList().stream()
                                .filter(number -> awaited.get(number - 1))
                                .toList())
                        .build())
                .filter(dispatch -> dispatch.getNumbersCount() > 0)
                .toList();
    }
}
