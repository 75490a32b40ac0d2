package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapSearchTest {
    @Test
    void smallRoundFitsItsCapWheneverASubsetDoes() {
        assertThat(LongStream.range(0, 3_000).filter(seed -> missesAFit(seed, Rules.NEWEST)))
                .isEmpty();
    }

    @Test
    void version2MissesSomeOfThoseSubsets() {
        assertThat(LongStream.range(0, 3_000).filter(seed -> missesAFit(seed, Rules.VERSION_2)))
                .isNotEmpty();
    }

    /** Only the 15 pledges of 1,001 kW add up to the cap. */
    @Test
    void findsTheOnlySubsetThatFits() {
        assertThat(selectTotalKw(createAlternatingPledges(30, 1_000), 15_015, Rules.NEWEST))
                .isEqualTo(15_015);
    }

    @Test
    void findsTheOnlySubsetOf300PledgesThatFits750Megawatts() {
        assertThat(selectTotalKw(createAlternatingPledges(300, 5_000), 750_150, Rules.NEWEST))
                .isEqualTo(750_150);
    }

    @Test
    void completesTheOnlySubsetWithPartOfADivisiblePledge() {
        List<Candidate> pledges = createAlternatingPledges(30, 1_000);
        pledges.add(createCandidate(30, PledgeTerms.newBuilder().setKw(120).setMinKw(100)));

        assertThat(LongStream.rangeClosed(15_100, 15_135))
                .allMatch(capKw -> selectTotalKw(pledges, capKw, Rules.NEWEST) == capKw);
    }

    @Test
    void findsTheOnlySubsetBesideACheaperOneWithAFalseCondition() {
        List<Candidate> pledges = createAlternatingPledges(30, 1_000);
        pledges.add(createCandidate(
                30,
                PledgeTerms.newBuilder()
                        .setKw(1_001)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(16_000))));

        assertThat(selectTotalKw(pledges, 15_015, Rules.NEWEST)).isEqualTo(15_015);
    }

    /** The 15 larger pledges add up to the cap. */
    @Test
    void findsTheOnlySubsetThatFits15Gigawatts() {
        List<Candidate> pledges = createAlternatingPledges(30, 1_000_000);

        assertThat(selectTotalKw(pledges, 15_000_015, Rules.NEWEST)).isEqualTo(15_000_015);
        assertThat(selectTotalKw(pledges, 15_000_015, Rules.VERSION_3)).isBetween(16_000_000L, 16_000_015L);
    }

    @ParameterizedTest
    @CsvSource({"3000, 3, 0", "100, 3, 30", "1, 40, 100", "10, 3, 100"})
    void findsPlantedSubset(int resourceCount, int siblingCount, int conditionalPercent) {
        assertThat(LongStream.range(0, 4))
                .allMatch(seed -> new PlantedRound(seed, resourceCount, siblingCount, conditionalPercent)
                        .fitsExactCap(Rules.NEWEST));
    }

    @Test
    void fitsExactCapsOver1000PledgesWithRandomConditions() {
        assertThat(LongStream.range(0, 4))
                .allMatch(seed -> new PlantedRound(seed, 100, 10, 100).fitsExactCap(Rules.NEWEST));
    }

    /** Expected failure: the round is built around a subset that fits. */
    @Test
    @Tag("known-issue")
    void exceedsAnExactCapOver300PledgesThatRequireAmountsOfResources() {
        assertThat(new PlantedRound(10, 10, 30, 100).fitsExactCap(Rules.NEWEST)).isFalse();
    }

    /** Every second pledge has 1 kW more than {@code kw}. The prices ascend. */
    private static List<Candidate> createAlternatingPledges(int count, long kw) {
        List<Candidate> pledges = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            pledges.add(createCandidate(
                    index, PledgeTerms.newBuilder().setKw(kw + index % 2).setPricePerMwh(index)));
        }
        return pledges;
    }

    private static Candidate createCandidate(int index, PledgeTerms.Builder terms) {
        return new Candidate("east:p" + index, terms.setResource("east:plant").build(), "shed", "");
    }

    /** The target and the cap are the sum of a random subset of the pledges. */
    private static boolean missesAFit(long seed, Rules rules) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Candidate> pledges = new ArrayList<>();
        long capKw = 0;
        for (int count = random.nextInt(2, 13); count > 0; count--) {
            long kw = random.nextInt(10, 100);
            long minKw = random.nextInt(5) == 0 ? kw - 2 : kw;
            capKw += capKw == 0 || random.nextBoolean() ? random.nextLong(minKw, kw + 1) : 0;
            PledgeTerms terms = PledgeTerms.newBuilder()
                    .setResource("east:plant")
                    .setKw(kw)
                    .setMinKw(minKw)
                    .setPricePerMwh(random.nextInt(10))
                    .build();
            pledges.add(new Candidate("east:p" + count, terms, "shed", ""));
        }
        return selectTotalKw(pledges, capKw, rules) != capKw;
    }

    private static long selectTotalKw(List<Candidate> pledges, long capKw, Rules rules) {
        BitSet all = new BitSet();
        all.set(0, pledges.size());
        RoundTerms terms = RoundTerms.newBuilder()
                .setProduct("shed")
                .setTargetKw(capKw)
                .setCapKw(capKw)
                .build();
        Solver solver = Solver.compile(terms, rules, pledges);
        return TestPledges.applyCap(solver, rules.has(Feature.MERIT_ORDER_SEARCH) ? solver.solve(all) : all, rules)
                .getTotalKw();
    }
}
