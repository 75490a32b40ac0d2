package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.HomeContext;
import dev.troth.proto.DispatchRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The effects whose reports a home awaits, grouped by the outcome, call or activation that dispatched them. */
final class AwaitedReports {
    /** The fields are those of {@link DispatchRow}. Only {@link AwaitedReports} changes {@code indexes}. */
    record Dispatch(long timeMillis, long skippedMillis, BitSet indexes) {}

    /** Oldest first. Their sets are disjoint, and none is empty. */
    private final List<Dispatch> dispatches = new ArrayList<>(1);

    AwaitedReports(List<DispatchRow> rows) {
        for (DispatchRow row : rows) {
            dispatches.add(new Dispatch(
                    row.getTimeMillis(), row.getSkippedMillis(), PledgeSets.fromNumbers(row.getNumbersList())));
        }
    }

    /** Takes ownership of {@code indexes}. An effect that is awaited already moves to the new dispatch. */
    void addDispatch(BitSet indexes, long timeMillis) {
        dispatches.forEach(dispatch -> dispatch.indexes().andNot(indexes));
        dispatches.add(new Dispatch(timeMillis, 0, indexes));
        dispatches.removeIf(dispatch -> dispatch.indexes().isEmpty());
    }

    /** Starts the running clock of the dispatches of the current block. */
    void startTimeouts(HomeContext home) {
        dispatches.replaceAll(dispatch -> dispatch.timeMillis() == home.nowMillis()
                ? new Dispatch(dispatch.timeMillis(), home.skippedMillis(), dispatch.indexes())
                : dispatch);
    }

    void remove(int index) {
        for (int position = dispatches.size() - 1; position >= 0; position--) {
            BitSet indexes = dispatches.get(position).indexes();
            indexes.clear(index);
            if (indexes.isEmpty()) {
                dispatches.remove(position);
            }
        }
    }

    void clear() {
        dispatches.clear();
    }

    boolean isEmpty() {
        return dispatches.isEmpty();
    }

    /** Requires that an effect is awaited. */
    Dispatch getOldest() {
        return dispatches.getFirst();
    }

    List<DispatchRow> toRows() {
        List<DispatchRow> rows = new ArrayList<>(dispatches.size());
        for (Dispatch dispatch : dispatches) {
            DispatchRow.Builder row = DispatchRow.newBuilder()
                    .setTimeMillis(dispatch.timeMillis())
                    .setSkippedMillis(dispatch.skippedMillis());
            PledgeSets.forEachNumber(dispatch.indexes(), row::addNumbers);
            rows.add(row.build());
        }
        return rows;
    }
}
