package dev.troth.core.clearing;

import dev.troth.protocol.Mutation;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Branch and bound for a set whose conditions hold, whose groups fit their limits, and which meets the target. It keeps a
 * pledge before it drops it, so in any order of pledges the first valid set is maximal. Its results are logged and
 * replayed, so a change to the orders or to the counting of steps needs a new rules version.
 */
public final class PackingSearch {
    private static final long BASE_STEP_LIMIT = 3 << 20;
    private static final long STEP_LIMIT_PER_NODE = 16;
    private static final long FIRST_RESTART_FAILURE_COUNT = 16;

    /** Pledges that may together use at most {@code limitKw}. */
    public record Group(List<Integer> pledgeIndexes, long limitKw) {}

    /**
     * The result of a search.
     *
     * @param members null if no set was found
     * @param isLimited whether the search ended at its step limit, so that a valid set may exist
     */
    public record Result(@Nullable BitSet members, boolean isLimited, long stepCount) {}

    /** A kept pledge, and the position in the order before which all pledges were decided. */
    private record Branch(int index, int position) {}

    private final ConditionGraph graph;
    private final PackingState state;
    private final Predicate<BitSet> isAccepted;
    private final ArrayDeque<Branch> branches = new ArrayDeque<>();
    /** The pledges that could be neither kept nor dropped, the latest first. */
    private final SequencedSet<Integer> conflicts = new LinkedHashSet<>();

    private long stepCount;

    /** @param isAccepted a last test of a valid set, whose cost is linear in the size of {@code graph} */
    PackingSearch(ConditionGraph graph, PackingState state, Predicate<BitSet> isAccepted) {
        this.graph = graph;
        this.state = state;
        this.isAccepted = isAccepted;
    }

    /** @param preferredOrder the pledges of all groups */
    Result search(int[] preferredOrder) {
        if (!state.propagate()) {
            return new Result(null, false, getStepCount());
        }
        long stepLimit = BASE_STEP_LIMIT + STEP_LIMIT_PER_NODE * graph.getSize();
        Result result = searchInOrder(preferredOrder, stepLimit / 3, Long.MAX_VALUE, /* learnsOrder= */ false);
        if (!result.isLimited()) {
            return result;
        }
        // The bounds are exact for independent pledges, so deciding those last needs no backtracking.
        int[] order = Arrays.stream(preferredOrder)
                .boxed()
                .sorted(Comparator.comparing(state::isIndependent)
                        .thenComparingLong(index -> -graph.getPledgedKw(index)))
                .mapToInt(Integer::intValue)
                .toArray();
        for (long failureLimit = FIRST_RESTART_FAILURE_COUNT;
                result.isLimited() && getStepCount() < stepLimit;
                failureLimit += failureLimit / 8) {
            result = searchInOrder(order, stepLimit, failureLimit, /* learnsOrder= */ true);
        }
        return result;
    }

    /** Leaves {@link #state} at the root if the result is limited. Pledges that no valid set contains stay dropped. */
    private Result searchInOrder(int[] order, long stepLimit, long failureLimit, boolean learnsOrder) {
        int position = 0;
        boolean isConsistent = true;
        long failureCount = 0;
        while (isConsistent || !branches.isEmpty()) {
            if (getStepCount() >= stepLimit || failureCount >= failureLimit) {
                for (; !branches.isEmpty(); branches.pop()) {
                    state.popSavepoint();
                }
                return new Result(null, true, getStepCount());
            }
            if (!isConsistent) {
                Branch branch = branches.pop();
                state.popSavepoint();
                position = branch.position();
                isConsistent = !Mutation.GREEDY_SELECTION.isActive() && state.dropPledge(branch.index());
                if (!isConsistent && learnsOrder) {
                    conflicts.addFirst(branch.index());
                    failureCount++;
                }
                continue;
            }
            for (; position < order.length && !state.isUndecided(order[position]); position++) {
                stepCount++;
            }
            if (position < order.length) {
                int index = findUndecidedConflict(order[position]);
                branches.push(new Branch(index, position));
                state.pushSavepoint();
                isConsistent = state.keepPledge(index);
                continue;
            }
            BitSet members = state.getMembers();
            stepCount += 4 * graph.getSize();
            if (isAccepted.test(members)) {
                return new Result(members, false, getStepCount());
            }
            isConsistent = false;
        }
        return new Result(null, false, getStepCount());
    }

    private int findUndecidedConflict(int defaultIndex) {
        for (int index : conflicts) {
            stepCount++;
            if (state.isUndecided(index)) {
                return index;
            }
        }
        return defaultIndex;
    }

    private long getStepCount() {
        return stepCount + state.getStepCount();
    }
}
