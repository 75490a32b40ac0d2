package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rounds of 800 MW and up to 300 pledges whose conditions read only the total. Subset sums give the expected call. */
class StandbyTotalConditionTest {
    private static final int ROUND_COUNT = Integer.getInteger("troth.standby.rounds", 60);
    private static final int TARGET_KW = 800_000;

    @Test
    void callsTheCheapestStandbyThatRestoresTheTarget() {
        // In the last round, a bisection that repeats the totals which it has excluded runs out of steps.
        LongStream.concat(LongStream.range(0, ROUND_COUNT), LongStream.of(1_098))
                .parallel()
                .forEach(StandbyTotalConditionTest::checkRound);
    }

    private static void checkRound(long seed) {
        var random = new SplittableRandom(seed);
        int plantCount = new int[] {20, 100, 250}[random.nextInt(3)];
        int plantKw = TARGET_KW / plantCount;
        int count = plantCount + new int[] {3, 12, 40, 50}[random.nextInt(4)];
        int maxKw = TARGET_KW + new int[] {0, 50, 2_000}[random.nextInt(3)];
        int unitKw = random.nextBoolean() ? 1 : 100;
        int lowestThresholdKw = random.nextBoolean() ? TARGET_KW : TARGET_KW / 2;
        List<Candidate> pledges = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            var terms = PledgeTerms.newBuilder().setResource("org:r" + index).setPricePerMwh(index);
            if (index < plantCount) {
                terms.setKw(plantKw)
                        .setCondition(Condition.newBuilder()
                                .setTotalAtLeastKw(random.nextInt(lowestThresholdKw, TARGET_KW + 1)));
            } else {
                terms.setKw(random.nextLong(1_000 / unitKw, 50_000 / unitKw) * unitKw);
                if (random.nextInt(3) == 0) {
                    terms.getConditionBuilder().setTotalAtLeastKw(random.nextInt(lowestThresholdKw, TARGET_KW + 1));
                }
            }
            pledges.add(new Candidate("org:p" + index, terms.build(), "shed", ""));
        }
        Solver solver = Solver.compile(
                RoundTerms.newBuilder()
                        .setTargetKw(TARGET_KW)
                        .setCapKw(TARGET_KW)
                        .setMaxKw(maxKw)
                        .build(),
                Rules.NEWEST,
                pledges);
        Selection committed = solver.selectAll(PledgeSets.select(plantCount, _ -> true));
        int declinedCount = random.nextInt(1, 4);
        BitSet live = PledgeSets.select(plantCount, index -> index >= declinedCount);
        StandbyOrder standby = solver.createStandbyOrder();
        StandbySelection selection = solver.createStandbySelection(committed, live, live, List.of());

        Map<Integer, Long> call =
                selection.selectCall(standby.sortByMerit(PledgeSets.select(count, index -> index >= plantCount)));

        long remainingKw =
                standby.computeRemainingKw(committed, PledgeSets.subtract(live, selection.getDisplaced()), call);
        assertThat(selection.isLimited()).as("seed=%d", seed).isFalse();
        assertThat(remainingKw).as("seed=%d", seed).isLessThanOrEqualTo(maxKw);
        int holdingCount = committed.solve(live).cardinality();
        int dearestIndex = findDearestIndex(pledges, plantCount, maxKw, live.cardinality(), live.cardinality());
        if (dearestIndex >= 0) {
            assertThat(selection.getDisplaced().isEmpty()).as("seed=%d", seed).isTrue();
        } else {
            dearestIndex = findDearestIndex(pledges, plantCount, maxKw, holdingCount, live.cardinality());
        }
        assertThat(remainingKw >= TARGET_KW ? call.keySet().stream().reduce(-1, Math::max) : -1)
                .as("seed=%d", seed)
                .isEqualTo(dearestIndex);
    }

    /** Returns the last index of the shortest prefix of the standby that restores the target beside some plants, or -1. */
    private static int findDearestIndex(
            List<Candidate> pledges, int plantCount, int maxKw, int minKeptCount, int maxKeptCount) {
        BigInteger sums = BigInteger.ZERO;
        for (int keptCount = minKeptCount; keptCount <= maxKeptCount; keptCount++) {
            sums = sums.setBit(keptCount * (TARGET_KW / plantCount));
        }
        for (int index = plantCount; index < pledges.size(); index++) {
            sums = sums.or(sums.shiftLeft((int) pledges.get(index).terms().getKw()));
            int excessKw = sums.shiftRight(TARGET_KW).getLowestSetBit();
            if (excessKw >= 0 && TARGET_KW + excessKw <= maxKw) {
                return index;
            }
        }
        return -1;
    }
}
