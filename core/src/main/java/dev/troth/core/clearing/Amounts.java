package dev.troth.core.clearing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/** Operations on arrays of kW by pledge index, in which 0 marks a pledge that is not called. None changes an argument. */
final class Amounts {
    private Amounts() {}

    static long[] list(ConditionGraph graph, BitSet members, IntToLongFunction kwByIndex) {
        long[] amountsKw = new long[graph.getPledgeCount()];
        members.stream().forEach(index -> amountsKw[index] = kwByIndex.applyAsLong(index));
        return amountsKw;
    }

    static long[] list(ConditionGraph graph, FixedPoint fixedPoint) {
        long[] amountsKw = new long[graph.getPledgeCount()];
        Arrays.setAll(amountsKw, fixedPoint::getCalledKw);
        return amountsKw;
    }

    static BitSet selectMembers(long[] amountsKw) {
        return PledgeSets.select(amountsKw.length, index -> amountsKw[index] > 0);
    }

    static long sumCountedKw(ConditionGraph graph, long[] amountsKw) {
        long totalKw = 0;
        for (int index = 0; index < amountsKw.length; index++) {
            totalKw += graph.addsToTotal(index) ? amountsKw[index] : 0;
        }
        return totalKw;
    }

    /** Returns a fixed point that has evaluated no condition yet. */
    static FixedPoint createFixedPoint(ConditionGraph graph, long[] amountsKw) {
        return new FixedPoint(graph, selectMembers(amountsKw), index -> amountsKw[index]);
    }

    /** Returns the largest subset whose conditions hold at {@code amountsKw}. */
    static FixedPoint solve(ConditionGraph graph, long[] amountsKw) {
        FixedPoint fixedPoint = createFixedPoint(graph, amountsKw);
        fixedPoint.propagate();
        return fixedPoint;
    }
}
