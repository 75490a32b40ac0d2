package dev.troth.checker;

import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/** Computes a pass of the cap rule from the most expensive pledge down, by solving the whole round again for every trial. */
final class MeritOrderOracle {
    /** The trials take quadratic time, and in a larger round the rule may reach its step limit. */
    static final int MAX_PLEDGE_COUNT = 200;

    private final long capKw;
    private final List<Offer> offers;
    private final ConditionOracle conditions;
    private final Predicate<long[]> acceptsBounds;
    /** The pledges that are lowered, and not released, if either would remove the excess. */
    private final IntPredicate prefersLowering;

    private final long[] calledKw;

    /** {@code holding} is the largest set whose conditions hold at the offered amounts. */
    private MeritOrderOracle(
            long capKw,
            List<Offer> offers,
            ConditionOracle conditions,
            BitSet holding,
            Predicate<long[]> acceptsBounds,
            IntPredicate prefersLowering) {
        this.capKw = capKw;
        this.offers = offers;
        this.conditions = conditions;
        this.acceptsBounds = acceptsBounds;
        this.prefersLowering = prefersLowering;
        this.calledKw = new long[offers.size()];
        holding.stream().forEach(index -> calledKw[index] = getTerms(index).getKw());
        Arrays.stream(sortMostExpensiveFirst(offers, conditions, holding)).forEach(this::reducePledge);
    }

    /** Keeps a change if the target is still met. That is the result whenever it fits the cap. */
    static MeritOrderOracle runFirstPass(
            RoundTerms terms,
            RulesVersion blockVersion,
            List<Offer> offers,
            ConditionOracle conditions,
            BitSet holding,
            BitSet confirmed) {
        Predicate<long[]> meetsTarget = boundsKw -> {
            BitSet candidates = SelectionOracle.selectCalled(boundsKw);
            candidates.and(confirmed);
            IntToLongFunction amounts = index -> boundsKw[index];
            return conditions.getTotalKw(conditions.solve(candidates, amounts), amounts) >= terms.getTargetKw();
        };
        return blockVersion.includesVersion5()
                ? runVersion5Pass(terms, terms.getCapKw(), offers, conditions, holding, meetsTarget)
                : new MeritOrderOracle(terms.getCapKw(), offers, conditions, holding, meetsTarget, _ -> true);
    }

    static MeritOrderOracle runVersion5Pass(
            RoundTerms terms,
            long capKw,
            List<Offer> offers,
            ConditionOracle conditions,
            BitSet holding,
            Predicate<long[]> acceptsBounds) {
        return new MeritOrderOracle(
                capKw,
                offers,
                conditions,
                holding,
                acceptsBounds,
                index -> conditions.holdsAtTotal(index, terms.getTargetKw()));
    }

    /** Returns the {@code members} of the round's product. Of two with equal prices, the later one comes first. */
    static int[] sortMostExpensiveFirst(List<Offer> offers, ConditionOracle conditions, BitSet members) {
        return members.stream()
                .filter(conditions::addsToTotal)
                .boxed()
                .sorted(Comparator.comparingLong(
                                (Integer index) -> offers.get(index).getTerms().getPricePerMwh())
                        .thenComparing(Comparator.naturalOrder())
                        .reversed())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    long getTotalKw() {
        return conditions.getTotalKw(SelectionOracle.selectCalled(calledKw), index -> calledKw[index]);
    }

    /** Describes the first of {@code members} whose actual amount differs from this pass's. */
    Optional<String> describeDifference(BitSet members, IntToLongFunction actualKw) {
        return members.stream()
                .filter(index -> actualKw.applyAsLong(index) != calledKw[index])
                .mapToObj(index -> "called %d kW of number %d, but the merit order calls %d kW"
                        .formatted(actualKw.applyAsLong(index), index + 1, calledKw[index]))
                .findFirst();
    }

    private void reducePledge(int index) {
        long excessKw = getTotalKw() - capKw;
        if (excessKw <= 0 || calledKw[index] == 0) {
            return;
        }
        long divisibleKw = calledKw[index] - Terms.getMinKw(getTerms(index));
        if ((excessKw > divisibleKw || !prefersLowering.test(index)) && acceptsReduction(index, calledKw[index])) {
            calledKw[index] = 0;
        } else {
            calledKw[index] -= findLargestReduction(index, Math.min(excessKw, divisibleKw));
        }
        BitSet remaining = conditions.solve(SelectionOracle.selectCalled(calledKw), other -> calledKw[other]);
        for (int other = 0; other < calledKw.length; other++) {
            calledKw[other] = remaining.get(other) ? calledKw[other] : 0;
        }
    }

    private long findLargestReduction(int index, long maxKw) {
        long reductionKw = 0;
        for (long stepKw = Long.highestOneBit(maxKw); stepKw > 0; stepKw /= 2) {
            if (reductionKw + stepKw <= maxKw && acceptsReduction(index, reductionKw + stepKw)) {
                reductionKw += stepKw;
            }
        }
        return reductionKw;
    }

    private boolean acceptsReduction(int index, long reductionKw) {
        long[] boundsKw = calledKw.clone();
        boundsKw[index] -= reductionKw;
        return acceptsBounds.test(boundsKw);
    }

    private PledgeTerms getTerms(int index) {
        return offers.get(index).getTerms();
    }
}
