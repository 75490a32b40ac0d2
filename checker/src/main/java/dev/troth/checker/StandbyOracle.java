package dev.troth.checker;

import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the standby call of rules version 5 by listing every call, for a round in which no owner is silent or overdue.
 * It shares no code with the home's search. Amounts are by pledge index, which is the number minus 1.
 */
public final class StandbyOracle {
    private static final long MAX_CALL_COUNT = 20_000;
    private static final long MAX_DISPLACING_CALL_COUNT = 100_000;

    private final RoundTerms terms;
    private final List<Offer> offers;
    private final ConditionOracle conditions;
    private final long[] liveKw;
    private final long[] expectedKw;
    private final BitSet unsupportive;
    /** The most expensive first. */
    private final int[] callable;

    private long[] bestKw;
    private long bestRemainingKw;
    private long bestRank = -1;

    /** The expected effects that hold only beside standby. */
    private int[] restorable = {};

    /** The effects whose conditions are false without a call. A call may leave any of them lost. */
    private int[] displaceable = {};

    private boolean holdsTarget;

    /**
     * @param liveKw the effects that count toward {@code max_kw} if their conditions hold
     * @param expectedKw those of them that count toward the target
     * @param unsupportive the effects on which no called condition may rest
     */
    public StandbyOracle(
            RoundTerms terms,
            List<Offer> offers,
            Map<String, Integer> indexesById,
            long[] liveKw,
            long[] expectedKw,
            BitSet unsupportive,
            BitSet callable) {
        this(
                terms,
                offers,
                new ConditionOracle(terms, new RulesVersion(5), offers, indexesById),
                liveKw,
                expectedKw,
                unsupportive,
                callable);
    }

    StandbyOracle(
            RoundTerms terms,
            List<Offer> offers,
            ConditionOracle conditions,
            long[] liveKw,
            long[] expectedKw,
            BitSet unsupportive,
            BitSet callable) {
        this.unsupportive = unsupportive;
        this.terms = terms;
        this.offers = offers;
        this.conditions = conditions;
        this.liveKw = liveKw;
        this.expectedKw = expectedKw;
        this.callable = MeritOrderOracle.sortMostExpensiveFirst(offers, conditions, callable);
        bestKw = new long[offers.size()];
    }

    /** Returns the called amounts, which are all 0 if no call adds power, or nothing if there are too many calls to list. */
    public Optional<long[]> findCall() {
        long[] holdingLiveKw = solveWith(liveKw, new long[offers.size()]);
        displaceable = IntStream.range(0, offers.size())
                .filter(index -> terms.getMaxKw() != 0 && liveKw[index] > 0 && conditions.addsToTotal(index))
                .filter(index -> holdingLiveKw[index] == 0)
                .toArray();
        double callCount = Arrays.stream(callable)
                .mapToDouble(index -> getTerms(index).getKw() - Terms.getMinKw(getTerms(index)) + 2)
                .reduce(Math.max(1, offers.size() / 16), (first, second) -> first * second);
        if (callCount > MAX_CALL_COUNT) {
            return Optional.empty();
        }
        long[] uncalledKw = solveWith(expectedKw, new long[offers.size()]);
        long[] fullKw = new long[offers.size()];
        Arrays.stream(callable).forEach(index -> fullKw[index] = getTerms(index).getKw());
        long[] supportedKw = solveSupported(expectedKw, fullKw);
        Arrays.stream(callable).forEach(index -> fullKw[index] = supportedKw[index]);
        long[] restoredKw = solveWith(expectedKw, fullKw);
        restorable = IntStream.range(0, offers.size())
                .filter(index -> expectedKw[index] > 0 && conditions.addsToTotal(index))
                .filter(index -> uncalledKw[index] == 0 && restoredKw[index] > 0)
                .toArray();
        holdsTarget = sumKw(uncalledKw) >= terms.getTargetKw();
        visitCalls(0, new long[offers.size()], /* maskCount= */ 1);
        if (bestRank < 2 * terms.getTargetKw() && displaceable.length > 0 && callable.length > 0) {
            if (callCount * Math.pow(2, displaceable.length) > MAX_DISPLACING_CALL_COUNT) {
                return Optional.empty();
            }
            visitCalls(0, new long[offers.size()], 1 << displaceable.length);
        }
        return Optional.of(bestKw);
    }

    /** Returns the total of the live effects and the call that {@link #findCall} has returned, without displaced effects. */
    public long getRemainingKw() {
        return bestRemainingKw;
    }

    /** Returns whether the call that {@link #findCall} has returned must displace an effect. */
    public boolean displacesEffect() {
        return bestRank % 2 == 0;
    }

    /** The target counts first. Then all restored conditions do, and then the first one if the target needs no call. */
    private long rankCall(long[] holdingKw) {
        long targetKw = terms.getTargetKw();
        if (sumKw(holdingKw) < targetKw) {
            return sumKw(holdingKw);
        }
        if (Arrays.stream(restorable).allMatch(index -> holdingKw[index] > 0)) {
            return targetKw + offers.size() + 1;
        }
        return targetKw
                + Arrays.stream(restorable)
                        .filter(index -> holdsTarget && holdingKw[index] > 0)
                        .map(index -> offers.size() - index)
                        .max()
                        .orElse(0);
    }

    /** Visits the calls from the cheapest up, so the first of equal ranks is the result. */
    private void visitCalls(int position, long[] callKw, int maskCount) {
        if (position < callable.length) {
            PledgeTerms pledge = getTerms(callable[position]);
            for (long kw = 0; kw <= pledge.getKw(); kw = Math.max(kw + 1, Terms.getMinKw(pledge))) {
                callKw[callable[position]] = kw;
                visitCalls(position + 1, callKw, maskCount);
            }
            return;
        }
        for (int displacedMask = 0; displacedMask < maskCount; displacedMask++) {
            long[] holdingKw = solveWith(removeDisplaced(expectedKw, displacedMask), callKw);
            // Only a larger total, up to the target, justifies a displacement.
            long rank = displacedMask == 0
                    ? 2 * rankCall(holdingKw) + 1
                    : 2 * Math.min(sumKw(holdingKw), terms.getTargetKw());
            if (rank > bestRank && isSupported(removeDisplaced(expectedKw, displacedMask), callKw)) {
                long remainingKw = sumKw(solveWith(removeDisplaced(liveKw, displacedMask), callKw));
                if (terms.getMaxKw() == 0 || remainingKw <= terms.getMaxKw()) {
                    bestRank = rank;
                    bestKw = callKw.clone();
                    bestRemainingKw = remainingKw;
                }
            }
        }
    }

    private boolean isSupported(long[] baseKw, long[] callKw) {
        long[] supportedKw = solveSupported(baseKw, callKw);
        return Arrays.stream(callable).allMatch(index -> supportedKw[index] == callKw[index]);
    }

    private long[] solveSupported(long[] baseKw, long[] callKw) {
        long[] supportiveKw = baseKw.clone();
        unsupportive.stream().forEach(index -> supportiveKw[index] = 0);
        return solveWith(supportiveKw, callKw);
    }

    private long[] removeDisplaced(long[] amountsKw, int displacedMask) {
        long[] keptKw = amountsKw.clone();
        IntStream.range(0, displaceable.length)
                .filter(position -> (displacedMask >> position & 1) != 0)
                .forEach(position -> keptKw[displaceable[position]] = 0);
        return keptKw;
    }

    private long[] solveWith(long[] baseKw, long[] callKw) {
        long[] amountsKw = new long[baseKw.length];
        Arrays.setAll(amountsKw, index -> baseKw[index] + callKw[index]);
        BitSet holding = conditions.solve(SelectionOracle.selectCalled(amountsKw), index -> amountsKw[index]);
        Arrays.setAll(amountsKw, index -> holding.get(index) ? amountsKw[index] : 0);
        return amountsKw;
    }

    private long sumKw(long[] amountsKw) {
        return conditions.getTotalKw(SelectionOracle.selectCalled(amountsKw), index -> amountsKw[index]);
    }

    private PledgeTerms getTerms(int index) {
        return offers.get(index).getTerms();
    }
}
