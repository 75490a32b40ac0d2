package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.StandbyOracle;
import dev.troth.core.closing.SmallRound;
import dev.troth.proto.PledgeTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StandbySelectionTest {
    private static final int ROUND_COUNT = Integer.getInteger("troth.selection.rounds", 10_000);

    @Test
    void agreesWithTheEnumerationOfSmallCalls() {
        assertThat(LongStream.range(0, ROUND_COUNT)
                        .parallel()
                        .filter(seed -> departsFromOracle(seed, /* usesVersion4= */ false)))
                .isEmpty();
    }

    /**
     * Expected failure: the search tests the support of a call only after it has lowered the amounts. In seed 21828, 5 kW of
     * standby meet their own {@code total_at_least_kw} and restore the target, but the search rejects 4 kW and calls nothing.
     */
    @Test
    @Tag("known-issue")
    void missesACallWhoseSupportNeedsALargerAmountBesideAnUnsupportiveEffect() {
        assertThat(LongStream.of(1_821, 17_907, 21_828))
                .noneMatch(seed -> departsFromOracle(seed, /* usesVersion4= */ false))
                .allMatch(seed -> compareWithOracle(seed, /* usesVersion4= */ false, /* hasUnsupportive= */ true)
                        .differs());
    }

    @Test
    void reportsALimitWheneverItDepartsFromTheOracleBesideAnUnsupportiveEffect() {
        assertThat(LongStream.concat(LongStream.range(0, 3_000), LongStream.of(17_907, 21_828))
                        .filter(seed -> compareWithOracle(seed, /* usesVersion4= */ false, /* hasUnsupportive= */ true)
                                .equals(new Comparison(/* differs= */ true, /* isLimited= */ false))))
                .isEmpty();
    }

    @Test
    void theOracleRejectsTheCallsOfVersion4() {
        assertThat(LongStream.range(0, 2_000).filter(seed -> departsFromOracle(seed, /* usesVersion4= */ true)))
                .hasSizeGreaterThan(10);
    }

    @Test
    void prunesTheCallsThatExceedMaxKwAmongConditionalPledges() {
        var round = new PlantedRound(2, /* resourceCount= */ 100, /* siblingCount= */ 10, /* conditionalPercent= */ 30);

        assertThat(round.countStandbySteps()).isLessThan(1_000_000);
    }

    private static boolean departsFromOracle(long seed, boolean usesVersion4) {
        Comparison comparison = compareWithOracle(seed, usesVersion4, /* hasUnsupportive= */ false);
        return comparison.differs() || comparison.isLimited();
    }

    /** Both components are false if the oracle has no result. */
    private record Comparison(boolean differs, boolean isLimited) {}

    /** A random part of a round is committed, of which some effects are declined or silent. The rest is on standby. */
    private static Comparison compareWithOracle(long seed, boolean usesVersion4, boolean hasUnsupportive) {
        var round = new SmallRound(seed, 3, 9, 9);
        var random = new SplittableRandom(~seed);
        int count = round.offers.size();
        BitSet members = round.compileSolver().solve(PledgeSets.select(count, _ -> random.nextBoolean()));
        long committedKw = round.compileSolver().getTotalKw(members);
        // Restored effects compete with the call only if the committed pledges nearly fill max_kw.
        if (seed % 2 == 1 && committedKw > 0) {
            round.setLimits(Math.max(1, committedKw - random.nextInt(3)), committedKw + random.nextInt(3));
        }
        Solver solver = round.compileSolver();
        Selection committed =
                solver.restoreSelection(count, index -> members.get(index) ? solver.getPledgedKw(index) : 0);
        BitSet live = PledgeSets.filter(members, _ -> random.nextInt(3) != 0);
        BitSet expected = PledgeSets.filter(live, _ -> random.nextInt(5) != 0);
        BitSet unsupportive = PledgeSets.filter(expected, _ -> hasUnsupportive && random.nextInt(3) == 0);
        BitSet callable = PledgeSets.select(count, index -> !members.get(index) && solver.getCountedKw(index) > 0);
        if (usesVersion4 && committed.getTotalKw(committed.solve(expected)) >= round.terms.getTargetKw()) {
            return new Comparison(/* differs= */ false, /* isLimited= */ false);
        }
        StandbyOrder standby = solver.createStandbyOrder();
        int[] order = standby.sortByMerit(callable);
        StandbySelection selection = solver.createStandbySelection(
                committed, live, expected, unsupportive.isEmpty() ? List.of() : List.of(unsupportive));
        Map<Integer, Long> call = usesVersion4
                ? standby.selectCall(committed, live, expected, order, List.of(), round.terms)
                : selection.selectCall(order);
        long[] callKw = new long[count];
        call.forEach((index, kw) -> callKw[index] = kw);
        var oracle = new StandbyOracle(
                round.terms,
                round.offers,
                round.mapIndexesById(),
                listKw(round, live),
                listKw(round, expected),
                unsupportive,
                callable);
        BitSet displaced = selection.getDisplaced();
        long maxKw = round.terms.getMaxKw() == 0 ? Long.MAX_VALUE : round.terms.getMaxKw();
        return oracle.findCall()
                .map(oracleKw -> !Arrays.equals(oracleKw, callKw)
                        || oracle.displacesEffect() == displaced.isEmpty()
                        || displaced.intersects(committed.solve(live))
                        || (!call.isEmpty()
                                && standby.computeRemainingKw(committed, PledgeSets.subtract(live, displaced), call)
                                        > maxKw))
                .map(differs -> new Comparison(differs, selection.isLimited()))
                .orElse(new Comparison(/* differs= */ false, /* isLimited= */ false));
    }

    private static long[] listKw(SmallRound round, BitSet members) {
        long[] amountsKw = new long[round.offers.size()];
        for (int index : members.stream().toArray()) {
            PledgeTerms terms = round.offers.get(index).getTerms();
            amountsKw[index] = terms.getKw();
        }
        return amountsKw;
    }
}
