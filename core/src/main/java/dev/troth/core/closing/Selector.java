package dev.troth.core.closing;

import dev.troth.core.clearing.PackingSearch;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Solver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Selects pledges whose conditions hold together and whose claims fit given limits. A claim is the round's shared pledges
 * on one resource. Results are logged and replayed, so a change to the order or to the limits of the search needs a new
 * rules version. Immutable; no method changes or retains a bit set.
 */
public final class Selector {
    public static final int NO_CLAIM = -1;

    /**
     * The result of {@link #select}.
     *
     * @param members a set whose conditions hold and whose claims fit, even if it misses the target. If it meets the
     *     target and the search was not limited, no superset has those properties
     * @param meetsTarget whether the carrying members meet the target without the other members
     * @param isSearchLimited whether the search ended at its step limit, so that a valid or larger set may exist
     * @param stepCount the work done, in visits of a pledge or a condition node
     */
    public record Result(BitSet members, boolean meetsTarget, boolean isSearchLimited, long stepCount) {}

    private final Solver solver;
    private final long targetKw;
    private final int claimCount;
    private final IntUnaryOperator claimIndexByPledge;
    private final IntToLongFunction priceByPledge;

    /**
     * @param claimIndexByPledge returns {@link #NO_CLAIM} for a firm pledge
     * @param priceByPledge called only for the pledges of claims that exceed their limit
     */
    public Selector(
            Solver solver,
            long targetKw,
            int claimCount,
            IntUnaryOperator claimIndexByPledge,
            IntToLongFunction priceByPledge) {
        this.solver = solver;
        this.targetKw = targetKw;
        this.claimCount = claimCount;
        this.claimIndexByPledge = claimIndexByPledge;
        this.priceByPledge = priceByPledge;
    }

    /**
     * Selects a subset of {@code active}. Among pledges that do not fit together, it prefers the cheaper, then the earlier.
     *
     * @param carrying the pledges that may count toward the target
     */
    public Result select(BitSet active, IntToLongFunction limitKwByClaim, BitSet carrying) {
        return selectSuperset(active, limitKwByClaim, carrying, new BitSet(0));
    }

    /** As {@link #select}, but the result contains {@code required}, whose conditions must hold and whose claims must fit. */
    Result selectSuperset(BitSet active, IntToLongFunction limitKwByClaim, BitSet carrying, BitSet required) {
        BitSet members = solveFitting(active, limitKwByClaim);
        int[] contested = listContested(members, limitKwByClaim, required);
        if (contested.length == 0) {
            return new Result(members, meetsTarget(members, carrying), false, solver.getSize());
        }
        // The search's first leaf costs one solve, so a round of any size gets an exact result if that leaf is valid.
        BitSet kept = keepWhileFitting(members, contested, limitKwByClaim);
        BitSet firstLeaf = solver.solve(kept);
        boolean meetsTarget = meetsTarget(firstLeaf, carrying);
        if (meetsTarget && Arrays.stream(contested).allMatch(index -> kept.get(index) == firstLeaf.get(index))) {
            return new Result(firstLeaf, true, false, 2 * solver.getSize());
        }
        PackingSearch.Result found =
                solver.findPacking(members, carrying, targetKw, groupByClaim(contested, limitKwByClaim), contested);
        long stepCount = 4 * solver.getSize() + found.stepCount();
        if (found.members() == null) {
            return new Result(firstLeaf, meetsTarget, found.isLimited(), stepCount);
        }
        // A search that has used up the steps for the preferred order continues in another.
        return PledgeSets.subtract(required, found.members()).isEmpty()
                ? new Result(found.members(), true, false, stepCount)
                : new Result(firstLeaf, meetsTarget, true, stepCount);
    }

    /** Adds to {@code required} each pledge of {@link #solveFitting} that still fits, whether or not its condition then holds. */
    BitSet packBeside(BitSet active, IntToLongFunction limitKwByClaim, BitSet required) {
        BitSet members = solveFitting(active, limitKwByClaim);
        return keepWhileFitting(members, listContested(members, limitKwByClaim, required), limitKwByClaim);
    }

    /** Returns the claims whose {@code members} exceed their limit, each with the cheapest pledge first. */
    List<PackingSearch.Group> listContestedGroups(BitSet members, IntToLongFunction limitKwByClaim) {
        return groupByClaim(listContested(members, limitKwByClaim, new BitSet(0)), limitKwByClaim);
    }

    Selector withTarget(long newTargetKw) {
        return new Selector(solver, newTargetKw, claimCount, claimIndexByPledge, priceByPledge);
    }

    private BitSet keepWhileFitting(BitSet members, int[] contested, IntToLongFunction limitKwByClaim) {
        var kept = (BitSet) members.clone();
        long[] keptKw = new long[claimCount];
        for (int index : contested) {
            int claimIndex = getClaimIndex(index);
            if (keptKw[claimIndex] + solver.getPledgedKw(index) <= limitKwByClaim.applyAsLong(claimIndex)) {
                keptKw[claimIndex] += solver.getPledgedKw(index);
            } else {
                kept.clear(index);
            }
        }
        return kept;
    }

    private List<PackingSearch.Group> groupByClaim(int[] contested, IntToLongFunction limitKwByClaim) {
        SortedMap<Integer, PackingSearch.Group> groups = new TreeMap<>();
        for (int index : contested) {
            groups.computeIfAbsent(
                            getClaimIndex(index),
                            claimIndex ->
                                    new PackingSearch.Group(new ArrayList<>(), limitKwByClaim.applyAsLong(claimIndex)))
                    .pledgeIndexes()
                    .add(index);
        }
        return List.copyOf(groups.values());
    }

    /** Solves the pledges of {@code active} that alone fit their claim's limit. Every selection is a subset of the result. */
    public BitSet solveFitting(BitSet active, IntToLongFunction limitKwByClaim) {
        var fitting = (BitSet) active.clone();
        for (int index = active.nextSetBit(0); index >= 0 && claimCount > 0; index = active.nextSetBit(index + 1)) {
            int claimIndex = getClaimIndex(index);
            if (claimIndex != NO_CLAIM && solver.getPledgedKw(index) > limitKwByClaim.applyAsLong(claimIndex)) {
                fitting.clear(index);
            }
        }
        return solver.solve(fitting);
    }

    /** Returns the pledged kW of {@code members}, by claim. */
    public long[] sumClaims(BitSet members) {
        long[] totalsKw = new long[claimCount];
        for (int index = members.nextSetBit(0); index >= 0 && claimCount > 0; index = members.nextSetBit(index + 1)) {
            int claimIndex = getClaimIndex(index);
            if (claimIndex != NO_CLAIM) {
                totalsKw[claimIndex] += solver.getPledgedKw(index);
            }
        }
        return totalsKw;
    }

    private int getClaimIndex(int pledgeIndex) {
        return claimIndexByPledge.applyAsInt(pledgeIndex);
    }

    private boolean meetsTarget(BitSet solved, BitSet carrying) {
        var carried = (BitSet) solved.clone();
        carried.and(carrying);
        return solver.getTotalKw(carried.equals(solved) ? carried : solver.solve(carried)) >= targetKw;
    }

    /** Returns the members whose claim exceeds its limit: the {@code required} ones, then by price and index. */
    private int[] listContested(BitSet members, IntToLongFunction limitKwByClaim, BitSet required) {
        if (claimCount == 0) {
            return new int[0];
        }
        record PricedPledge(int index, long price) {}
        long[] totalsKw = sumClaims(members);
        return members.stream()
                .filter(index -> {
                    int claimIndex = getClaimIndex(index);
                    return claimIndex != NO_CLAIM && totalsKw[claimIndex] > limitKwByClaim.applyAsLong(claimIndex);
                })
                .mapToObj(index -> new PricedPledge(
                        index, required.get(index) ? Long.MIN_VALUE : priceByPledge.applyAsLong(index)))
                .sorted(Comparator.comparingLong(PricedPledge::price).thenComparingInt(PricedPledge::index))
                .mapToInt(PricedPledge::index)
                .toArray();
    }
}
