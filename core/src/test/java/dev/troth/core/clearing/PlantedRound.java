package dev.troth.core.clearing;

import dev.troth.core.closing.Selector;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** A random round that is built around a hidden valid subset, so that a search can be judged at any size. */
public final class PlantedRound {
    private final List<Candidate> pledges = new ArrayList<>();
    private final BitSet all = new BitSet();
    private final BitSet planted = new BitSet();
    private final int siblingCount;
    private final long[] limitsKw;
    private long plantedKw;

    /** Each resource has {@code siblingCount} pledges of 0.1 to 50 MW, and up to 20% more capacity than the subset uses. */
    public PlantedRound(long seed, int resourceCount, int siblingCount, int conditionalPercent) {
        this.siblingCount = siblingCount;
        var random = new SplittableRandom(seed);
        int count = resourceCount * siblingCount;
        all.set(0, count);
        long[] amountsKw = random.longs(count, 100, 50_000).toArray();
        limitsKw = new long[resourceCount];
        for (int index = 0; index < count; index++) {
            if (index % siblingCount == 0 || random.nextInt(3) == 0) {
                planted.set(index);
                limitsKw[index / siblingCount] += amountsKw[index];
                plantedKw += amountsKw[index];
            }
        }
        int[] plantedIndexes = planted.stream().toArray();
        for (int index = 0; index < count; index++) {
            var terms = PledgeTerms.newBuilder()
                    .setResource("org:r" + index / siblingCount)
                    .setKw(amountsKw[index])
                    .setPricePerMwh(random.nextInt(1_000));
            if (random.nextInt(100) < conditionalPercent) {
                boolean mustHold = planted.get(index);
                int other = mustHold ? plantedIndexes[random.nextInt(plantedIndexes.length)] : random.nextInt(count);
                long percent = random.nextInt(50, mustHold ? 101 : 150);
                Condition.Builder condition = terms.getConditionBuilder();
                switch (random.nextInt(3)) {
                    case 0 -> condition.setTotalAtLeastKw(plantedKw * percent / 100);
                    case 1 -> condition.setRequiresPledge("org:p" + other);
                    default ->
                        condition
                                .setRequiresResource("org:r" + other / siblingCount)
                                .setMinKw(limitsKw[other / siblingCount] * percent / 100);
                }
            }
            pledges.add(new Candidate("org:p" + index, terms.build(), "shed", ""));
        }
        for (int resource = 0; resource < resourceCount; resource++) {
            limitsKw[resource] += limitsKw[resource] * random.nextInt(21) / 100;
        }
    }

    /** Selects within the resources' capacities, with the subset's total as the target. */
    public Selector.Result selectWithinLimits() {
        Solver solver =
                Solver.compile(RoundTerms.newBuilder().setTargetKw(plantedKw).build(), Rules.NEWEST, pledges);
        return new Selector(
                        solver,
                        plantedKw,
                        limitsKw.length,
                        index -> index / siblingCount,
                        index -> pledges.get(index).terms().getPricePerMwh())
                .select(all, resource -> limitsKw[resource], all);
    }

    /** Returns whether the cap rule calls a valid set, with the subset's total as both the target and the cap. */
    public boolean fitsExactCap(Rules rules) {
        Solver solver = Solver.compile(
                RoundTerms.newBuilder()
                        .setTargetKw(plantedKw)
                        .setCapKw(plantedKw)
                        .build(),
                rules,
                pledges);
        BitSet called = TestPledges.applyCap(solver, solver.solve(all), rules).getMembers();
        return solver.getTotalKw(called) == plantedKw && solver.solve(called).equals(called);
    }

    /**
     * Returns the steps of the standby call after the first pledge of the committed subset is declined. The other pledges
     * are on standby, and the subset's total is both {@code target_kw} and {@code max_kw}.
     */
    long countStandbySteps() {
        Solver solver = Solver.compile(
                RoundTerms.newBuilder()
                        .setTargetKw(plantedKw)
                        .setMaxKw(plantedKw)
                        .build(),
                Rules.NEWEST,
                pledges);
        BitSet live = PledgeSets.filter(planted, index -> index != 0);
        StandbySelection selection = solver.createStandbySelection(solver.selectAll(planted), live, live, List.of());
        selection.selectCall(solver.createStandbyOrder().sortByMerit(PledgeSets.subtract(all, planted)));
        return selection.getStepCount();
    }
}
