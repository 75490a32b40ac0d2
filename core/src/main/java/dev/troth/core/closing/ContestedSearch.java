package dev.troth.core.closing;

import dev.troth.core.clearing.Solver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One depth-first search over the contested pledges: those whose claim exceeds its limit. It tries to keep a pledge before
 * it tries to drop it, so the first valid set is the lexicographically greatest, and therefore maximal.
 */
final class ContestedSearch {
    /** Each node costs the solver's size. This completes any search over 10 contested pledges at a size of 512. */
    private static final long NODE_STEP_LIMIT = 1 << 20;

    /** Beyond either of these limits, a claim's bound is the lesser of its limit and its total. */
    private static final long SUBSET_STEP_LIMIT = 1 << 21;

    private static final int MAX_SUBSET_PLEDGES = 10;

    private static final class Claim {
        final List<Integer> pledgeIndexes = new ArrayList<>();

        /** The limit, less the kept pledges. */
        long remainingKw;

        Claim(long limitKw) {
            remainingKw = limitKw;
        }
    }

    private final Selector selector;
    private final Solver solver;
    private final int[] contested;
    private final BitSet carrying;
    private final SortedMap<Integer, Claim> claims = new TreeMap<>();
    private final Claim[] claimsByPosition;
    private final BitSet kept = new BitSet();
    private final long[] undecidedKw = new long[MAX_SUBSET_PLEDGES];
    private long nodeStepCount;
    private long subsetStepCount;
    private boolean isLimited;

    /** @param contested pledge indexes, in order of preference */
    ContestedSearch(
            Selector selector, Solver solver, int[] contested, IntToLongFunction limitKwByClaim, BitSet carrying) {
        this.selector = selector;
        this.solver = solver;
        this.contested = contested;
        this.carrying = carrying;
        claimsByPosition = new Claim[contested.length];
        for (int position = 0; position < contested.length; position++) {
            Claim claim = claims.computeIfAbsent(
                    selector.getClaimIndex(contested[position]),
                    claimIndex -> new Claim(limitKwByClaim.applyAsLong(claimIndex)));
            claim.pledgeIndexes.add(contested[position]);
            claimsByPosition[position] = claim;
        }
    }

    /** @param candidates a solved set that contains the contested pledges */
    Selector.Result search(BitSet candidates) {
        // The first leaf costs one solve, so a round of any size gets an exact result if that leaf is valid.
        BitSet firstLeaf = solver.solve(keepAllFitting(candidates));
        boolean firstLeafMeetsTarget = selector.meetsTarget(firstLeaf, carrying);
        if (firstLeafMeetsTarget && containsKept(firstLeaf)) {
            return createResult(firstLeaf, true);
        }
        for (int position = 0; position < contested.length; position++) {
            if (kept.get(contested[position])) {
                undoKeep(position);
            }
        }
        BitSet found = searchSubtree(candidates, selector.solveCarrying(candidates, carrying), 0);
        return found == null ? createResult(firstLeaf, firstLeafMeetsTarget) : createResult(found, true);
    }

    private Selector.Result createResult(BitSet members, boolean meetsTarget) {
        return new Selector.Result(
                members, meetsTarget, isLimited, 2 * solver.getSize() + nodeStepCount + subsetStepCount);
    }

    private BitSet keepAllFitting(BitSet candidates) {
        var fitting = (BitSet) candidates.clone();
        for (int position = 0; position < contested.length; position++) {
            fitting.set(contested[position], tryKeep(position));
        }
        return fitting;
    }

    /**
     * @param members the solution of the candidates that have not been dropped
     * @param carried the solution of the carrying {@code members}
     */
    private @Nullable BitSet searchSubtree(BitSet members, BitSet carried, int firstPosition) {
        if (nodeStepCount >= NODE_STEP_LIMIT) {
            isLimited = true;
            return null;
        }
        nodeStepCount += solver.getSize();
        if (!containsKept(members) || computeUpperBoundKw(carried) < selector.getTargetKw()) {
            return null;
        }
        int position = firstPosition;
        while (position < contested.length && !members.get(contested[position])) {
            position++;
        }
        if (position == contested.length) {
            return members;
        }
        if (tryKeep(position)) {
            BitSet found = searchSubtree(members, carried, position + 1);
            undoKeep(position);
            if (found != null || isLimited) {
                return found;
            }
        }
        var remaining = (BitSet) members.clone();
        remaining.clear(contested[position]);
        BitSet solved = solver.solve(remaining);
        return searchSubtree(solved, selector.solveCarrying(solved, carrying), position + 1);
    }

    private boolean tryKeep(int position) {
        long kw = solver.getPledgedKw(contested[position]);
        if (kw > claimsByPosition[position].remainingKw) {
            return false;
        }
        claimsByPosition[position].remainingKw -= kw;
        kept.set(contested[position]);
        return true;
    }

    private void undoKeep(int position) {
        claimsByPosition[position].remainingKw += solver.getPledgedKw(contested[position]);
        kept.clear(contested[position]);
    }

    private boolean containsKept(BitSet members) {
        var missing = (BitSet) kept.clone();
        missing.andNot(members);
        return missing.isEmpty();
    }

    /** Bounds the total of every leaf below the current node. At a leaf, it is exact. */
    private long computeUpperBoundKw(BitSet carried) {
        long boundKw = solver.getTotalKw(carried);
        for (Claim claim : claims.values()) {
            int undecidedCount = 0;
            long totalKw = 0;
            for (int index : claim.pledgeIndexes) {
                if (!carried.get(index) || kept.get(index)) {
                    continue;
                }
                if (solver.getPledgedKw(index) > claim.remainingKw) {
                    boundKw -= solver.getCountedKw(index);
                } else {
                    if (undecidedCount < MAX_SUBSET_PLEDGES) {
                        undecidedKw[undecidedCount] = solver.getCountedKw(index);
                    }
                    undecidedCount++;
                    totalKw += solver.getCountedKw(index);
                }
            }
            if (totalKw > claim.remainingKw) {
                boolean isEnumerable = undecidedCount <= MAX_SUBSET_PLEDGES && subsetStepCount < SUBSET_STEP_LIMIT;
                boundKw += (isEnumerable ? findLargestSum(undecidedCount, claim.remainingKw) : claim.remainingKw)
                        - totalKw;
            }
        }
        return boundKw;
    }

    /** Returns the largest subset sum of the first {@code count} elements of {@link #undecidedKw} up to {@code limitKw}. */
    private long findLargestSum(int count, long limitKw) {
        long largestKw = 0;
        for (int index = 0; index < count && largestKw < limitKw; index++) {
            subsetStepCount++;
            long kw = undecidedKw[index];
            if (kw <= limitKw) {
                largestKw = Math.max(largestKw, kw + findLargestSum(index, limitKw - kw));
            }
        }
        return largestKw;
    }
}
