package dev.troth.core.rules;

import com.google.common.primitives.Ints;
import dev.troth.proto.Warning;
import java.util.BitSet;
import java.util.List;

/**
 * Converts between a {@link Warning} as it is sent, which lists the pledges that changed, and a cumulative one, which
 * lists every committed pledge that is not assured.
 */
public final class WarningUpdates {
    private WarningUpdates() {}

    /** Returns the update that turns the cumulative warning {@code previous} into {@code current}. */
    public static Warning createUpdate(Warning previous, Warning current) {
        BitSet assured = getListedNumbers(previous);
        assured.andNot(getListedNumbers(current));
        return clearNumbers(current)
                .addAllUnacknowledgedNumbers(subtractNumbers(
                        current.getUnacknowledgedNumbersList(), previous.getUnacknowledgedNumbersList()))
                .addAllAtRiskNumbers(subtractNumbers(current.getAtRiskNumbersList(), previous.getAtRiskNumbersList()))
                .addAllCancelledNumbers(
                        subtractNumbers(current.getCancelledNumbersList(), previous.getCancelledNumbersList()))
                .addAllAssuredNumbers(toList(assured))
                .build();
    }

    /** Returns the cumulative warning after {@code update}. */
    public static Warning applyUpdate(Warning previous, Warning update) {
        BitSet changed = getListedNumbers(update);
        return clearNumbers(update)
                .addAllUnacknowledgedNumbers(replaceNumbers(
                        previous.getUnacknowledgedNumbersList(), changed, update.getUnacknowledgedNumbersList()))
                .addAllAtRiskNumbers(
                        replaceNumbers(previous.getAtRiskNumbersList(), changed, update.getAtRiskNumbersList()))
                .addAllCancelledNumbers(
                        replaceNumbers(previous.getCancelledNumbersList(), changed, update.getCancelledNumbersList()))
                .build();
    }

    public static List<List<Integer>> getNumberLists(Warning warning) {
        return List.of(
                warning.getUnacknowledgedNumbersList(),
                warning.getAtRiskNumbersList(),
                warning.getCancelledNumbersList(),
                warning.getAssuredNumbersList());
    }

    public static Warning.Builder clearNumbers(Warning warning) {
        return warning.toBuilder()
                .clearUnacknowledgedNumbers()
                .clearAtRiskNumbers()
                .clearCancelledNumbers()
                .clearAssuredNumbers();
    }

    private static BitSet getListedNumbers(Warning warning) {
        BitSet listed = new BitSet();
        getNumberLists(warning).forEach(numbers -> numbers.forEach(listed::set));
        return listed;
    }

    private static List<Integer> subtractNumbers(List<Integer> numbers, List<Integer> removed) {
        BitSet result = new BitSet();
        numbers.forEach(result::set);
        removed.forEach(result::clear);
        return toList(result);
    }

    private static List<Integer> replaceNumbers(List<Integer> numbers, BitSet removed, List<Integer> added) {
        BitSet result = new BitSet();
        numbers.forEach(result::set);
        result.andNot(removed);
        added.forEach(result::set);
        return toList(result);
    }

    private static List<Integer> toList(BitSet numbers) {
        return numbers.isEmpty() ? List.of() : Ints.asList(numbers.stream().toArray());
    }
}
