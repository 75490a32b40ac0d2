package dev.troth.core.day;

import com.google.common.primitives.Longs;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.proto.ConditionInputs;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** The selection of a decided day. A pledge holds only if its condition is true in each of its intervals. */
public final class IntervalSelection implements Selection {
    private final MarketDay day;
    private final BitSet members;
    private final IntToLongFunction calledKw;

    /** @param calledKw returns 0 for a pledge that is not called */
    public IntervalSelection(MarketDay day, IntToLongFunction calledKw) {
        this.day = day;
        this.calledKw = calledKw;
        members = PledgeSets.select(day.getPledgeCount(), index -> calledKw.applyAsLong(index) > 0);
    }

    @Override
    public boolean hasConditions() {
        return !day.getConditions().isEmpty();
    }

    @Override
    public BitSet getMembers() {
        return (BitSet) members.clone();
    }

    @Override
    public long getCalledKw(int index) {
        return members.get(index) ? calledKw.applyAsLong(index) : 0;
    }

    @Override
    public long getTotalKw() {
        return getTotalKw(members);
    }

    @Override
    public long getTotalKw(BitSet subset) {
        return Longs.max(computeTotalsKw(subset));
    }

    @Override
    public List<Long> listIntervalKw(BitSet subset) {
        return Longs.asList(computeTotalsKw(subset));
    }

    public long[] computeTotalsKw(BitSet subset) {
        return day.computeTotalsKw(subset, this::getCalledKw);
    }

    @Override
    public BitSet solve(BitSet candidates) {
        BitSet result = PledgeSets.intersect(members, candidates);
        if (!hasConditions()) {
            return result;
        }
        DaySelection selection = DaySelection.restoreDecided(day, result, calledKw);
        selection.releaseUnmetPledges();
        return PledgeSets.filter(result, index -> selection.getCalledKw(index) > 0);
    }

    @Override
    public BitSet solveRestored(BitSet candidates) {
        return solve(candidates);
    }

    /** An owner reads a day's totals from its outcome, and assumes that every other leaf about others is true. */
    @Override
    public SortedMap<Integer, ConditionInputs> computeConditionInputs(BitSet pledges, IntUnaryOperator ownerIndexes) {
        return Collections.emptySortedMap();
    }
}
