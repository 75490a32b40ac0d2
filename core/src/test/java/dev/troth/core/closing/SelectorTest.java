package dev.troth.core.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.clearing.BruteForce;
import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.PlantedRound;
import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectorTest {
    private static final class Instance {
        final List<Candidate> pledges = new ArrayList<>();
        final List<Integer> claimIndexes = new ArrayList<>();
        final BitSet active = new BitSet();
        final BitSet carrying = new BitSet();
        final long[] limitsKw;
        final long targetKw;

        Instance(long targetKw, long... limitsKw) {
            this.targetKw = targetKw;
            this.limitsKw = limitsKw;
        }

        void add(int claimIndex, long kw, long price, @Nullable Condition condition) {
            add(claimIndex, kw, price, condition, "shed");
        }

        void add(int claimIndex, long kw, long price, @Nullable Condition condition, String product) {
            var terms = PledgeTerms.newBuilder()
                    .setResource("org:r" + claimIndex)
                    .setKw(kw)
                    .setPricePerMwh(price);
            if (condition != null) {
                terms.setCondition(condition);
            }
            active.set(pledges.size());
            carrying.set(pledges.size());
            claimIndexes.add(claimIndex);
            pledges.add(new Candidate("org:p" + pledges.size(), terms.build(), product, ""));
        }

        Selector.Result select() {
            Solver solver =
                    Solver.compile(RoundTerms.newBuilder().setTargetKw(targetKw).build(), Rules.NEWEST, pledges);
            return new Selector(solver, targetKw, limitsKw.length, claimIndexes::get, this::getPrice)
                    .select(active, claimIndex -> limitsKw[claimIndex], carrying);
        }

        long getPrice(int index) {
            return pledges.get(index).terms().getPricePerMwh();
        }

        boolean isValid(BitSet members) {
            long[] remainingKw = limitsKw.clone();
            for (int index : members.stream().toArray()) {
                int claimIndex = claimIndexes.get(index);
                if (claimIndex != Selector.NO_CLAIM) {
                    remainingKw[claimIndex] -= pledges.get(index).terms().getKw();
                    if (remainingKw[claimIndex] < 0) {
                        return false;
                    }
                }
            }
            return members.stream().allMatch(active::get)
                    && removeFalseConditions(members).equals(members);
        }

        boolean meetsTarget(BitSet members) {
            var carried = (BitSet) members.clone();
            carried.and(carrying);
            return removeFalseConditions(carried).stream()
                            .mapToObj(pledges::get)
                            .filter(pledge -> pledge.product().equals("shed"))
                            .mapToLong(pledge -> pledge.terms().getKw())
                            .sum()
                    >= targetKw;
        }

        BitSet removeFalseConditions(BitSet members) {
            return new BruteForce(
                            pledges,
                            Rules.NEWEST,
                            false,
                            index -> pledges.get(index).terms().getKw())
                    .removeFalseConditions(members);
        }

        /** Returns whether a valid proper superset of {@code base} meets the target. */
        boolean hasWitnessAbove(BitSet base) {
            int[] others = active.stream().filter(index -> !base.get(index)).toArray();
            for (long bits = 1; bits < 1L << others.length; bits++) {
                var superset = (BitSet) base.clone();
                BitSet.valueOf(new long[] {bits}).stream().forEach(position -> superset.set(others[position]));
                if (isValid(superset) && meetsTarget(superset)) {
                    return true;
                }
            }
            return false;
        }
    }

    @Test
    void returnsMaximalWitnessWheneverEnumerationFindsOne() {
        int feasibleCount = 0;
        for (int seed = 0; seed < 5000; seed++) {
            Instance instance = generateInstance(new SplittableRandom(seed));
            Selector.Result result = instance.select();

            assertThat(result.isSearchLimited()).as("seed %d", seed).isFalse();
            assertThat(instance.isValid(result.members())).as("seed %d", seed).isTrue();
            assertThat(result.meetsTarget()).as("seed %d", seed).isEqualTo(instance.hasWitnessAbove(new BitSet()));
            if (result.meetsTarget()) {
                assertThat(instance.meetsTarget(result.members()))
                        .as("seed %d", seed)
                        .isTrue();
                assertThat(instance.hasWitnessAbove(result.members()))
                        .as("seed %d", seed)
                        .isFalse();
                feasibleCount++;
            }
        }
        assertThat(feasibleCount).isBetween(1000, 4000);
    }

    @Test
    void costsOneSolveWithoutContestedPledges() {
        var instance = new Instance(10, 10, 4);
        instance.add(0, 4, 0, null);
        instance.add(0, 6, 0, null);
        instance.add(1, 5, 0, null);

        Selector.Result result = instance.select();

        assertThat(result.members().stream()).containsExactly(0, 1);
        assertThat(result.stepCount()).isEqualTo(3);
    }

    @Test
    void isExactInLargeRoundWhoseCheapestSiblingsSuffice() {
        int claimCount = 10_000;
        var instance = new Instance(
                6L * claimCount,
                IntStream.range(0, claimCount).mapToLong(_ -> 10).toArray());
        for (int claimIndex = 0; claimIndex < claimCount; claimIndex++) {
            instance.add(claimIndex, 7, 2, null);
            instance.add(claimIndex, 6, 1, null);
        }

        Selector.Result result = instance.select();

        assertThat(result.meetsTarget()).isTrue();
        assertThat(result.isSearchLimited()).isFalse();
        assertThat(result.members().stream()).hasSize(claimCount).allMatch(index -> index % 2 == 1);
    }

    @Test
    void completesSearchOverTenContestedPledgesAtSize512() {
        Selector.Result result = createParityInstance(10, 500, 500).select();

        assertThat(result.meetsTarget()).isTrue();
        assertThat(result.isSearchLimited()).isFalse();
    }

    @Test
    void fallbackRetainsPledgesThatNeedNoContestedPledge() {
        Instance instance = createHardInstance(100, 100);

        Selector.Result result = instance.select();

        assertThat(result.isSearchLimited()).isTrue();
        assertThat(result.meetsTarget()).isTrue();
        assertThat(instance.isValid(result.members())).isTrue();
        assertThat(result.members().get(60, 160).cardinality()).isEqualTo(100);
        assertThat(result.stepCount()).isLessThan(4 << 20);
    }

    @Test
    void reportsLimitedSearchThatMissesTarget() {
        Selector.Result result = createHardInstance(0, 999_999_999).select();

        assertThat(result.meetsTarget()).isFalse();
        assertThat(result.isSearchLimited()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3000, 3, 0", "3000, 3, 30", "1, 40, 100", "10, 10, 100", "100, 3, 100", "100, 10, 30"})
    void findsPlantedSubset(int resourceCount, int siblingCount, int conditionalPercent) {
        assertThat(IntStream.range(0, 5))
                .allMatch(seed -> new PlantedRound(seed, resourceCount, siblingCount, conditionalPercent)
                        .selectWithinLimits()
                        .meetsTarget());
    }

    @Test
    @Tag("known-issue")
    void missesPlantedSubsetOf9000ContestedPledgesWithRandomConditions() {
        Selector.Result result = new PlantedRound(0, 3_000, 3, 100).selectWithinLimits();

        assertThat(result.meetsTarget()).isFalse();
        assertThat(result.isSearchLimited()).isTrue();
    }

    /** The cheapest sibling requires its resource's limit, which is 3 modulo 4. Every sum is 0 or 1. */
    private static Instance createHardInstance(int firmCount, long targetKw) {
        long limitKw = 999_999_999;
        var instance = new Instance(targetKw, limitKw);
        instance.add(
                0,
                1,
                0,
                Condition.newBuilder()
                        .setRequiresResource("org:r0")
                        .setMinKw(limitKw)
                        .build());
        new SplittableRandom(1).longs(59, 1, 15_000_000).forEach(units -> instance.add(0, 4 * units, 1, null));
        IntStream.range(0, firmCount).forEach(_ -> instance.add(Selector.NO_CLAIM, 1, 0, null));
        return instance;
    }

    /** The cheapest sibling requires an odd amount of its resource, which pledges of 2 kW cannot add up to. */
    private static Instance createParityInstance(int siblingCount, int firmCount, long targetKw) {
        var instance = new Instance(targetKw, siblingCount + 1L);
        instance.add(
                0,
                2,
                0,
                Condition.newBuilder()
                        .setRequiresResource("org:r0")
                        .setMinKw(siblingCount + 1L)
                        .build());
        IntStream.range(1, siblingCount).forEach(_ -> instance.add(0, 2, 1, null));
        IntStream.range(0, firmCount).forEach(_ -> instance.add(Selector.NO_CLAIM, 1, 0, null));
        return instance;
    }

    private static Instance generateInstance(SplittableRandom random) {
        var instance =
                new Instance(random.nextInt(1, 16), random.longs(3, 0, 15).toArray());
        int pledgeCount = random.nextInt(3, 11);
        for (int index = 0; index < pledgeCount; index++) {
            int claimIndex = random.nextInt(Selector.NO_CLAIM, 3);
            instance.add(
                    claimIndex,
                    random.nextInt(1, 9),
                    random.nextInt(-1, 3),
                    random.nextBoolean() ? generateCondition(random, pledgeCount) : null,
                    claimIndex == 2 ? "line" : "shed");
            instance.active.set(index, random.nextInt(10) > 0);
            instance.carrying.set(index, random.nextInt(10) > 0);
        }
        return instance;
    }

    private static Condition generateCondition(SplittableRandom random, int pledgeCount) {
        Condition.Builder condition = Condition.newBuilder();
        switch (random.nextInt(5)) {
            case 0 -> condition.setTotalAtLeastKw(random.nextInt(1, 20));
            case 1 -> condition.setRequiresPledge("org:p" + random.nextInt(pledgeCount));
            case 2 -> condition.setParticipantsAtLeast(random.nextInt(1, 4));
            case 3 -> condition.setRequiresResource("org:r" + random.nextInt(3)).setMinKw(random.nextInt(9));
            default ->
                condition.setAnyOf(ConditionList.newBuilder()
                        .addConditions(generateCondition(random, pledgeCount))
                        .addConditions(generateCondition(random, pledgeCount)));
        }
        return condition.build();
    }
}
