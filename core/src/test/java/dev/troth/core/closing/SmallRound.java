package dev.troth.core.closing;

import dev.troth.checker.SelectionOracle;
import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A random capped round with every kind of condition, divisible pledges, another product, claims and stale owners. */
public final class SmallRound {
    private static final int CLAIM_COUNT = 2;

    public final List<Offer> offers = new ArrayList<>();
    public RoundTerms terms;
    final BitSet all = new BitSet();
    final BitSet confirmed = new BitSet();
    private final SplittableRandom random;
    private final int[] claimIndexes;
    private final long[] limitsKw = new long[CLAIM_COUNT];
    private final long[] amountsKw;
    private final int[] resourceIndexes;
    private final long totalKw;

    /** Each pledge has up to {@code maxKw}. */
    public SmallRound(long seed, int minPledgeCount, int maxPledgeCount, long maxKw) {
        random = new SplittableRandom(seed);
        int count = random.nextInt(minPledgeCount, maxPledgeCount + 1);
        all.set(0, count);
        amountsKw = random.longs(count, 1, maxKw + 1).toArray();
        totalKw = IntStream.range(0, count).mapToLong(index -> amountsKw[index]).sum();
        resourceIndexes = random.ints(count, 0, count).toArray();
        claimIndexes = new int[count];
        int conditionalPercent = 30 * random.nextInt(4);
        int divisiblePercent = 30 * random.nextInt(3);
        boolean hasClaims = random.nextInt(3) == 0;
        boolean hasStaleOwners = random.nextInt(4) == 0;
        int lineResourceIndex = random.nextInt(4 * count);
        for (int index = 0; index < count; index++) {
            claimIndexes[index] = hasClaims ? random.nextInt(-1, CLAIM_COUNT) : Selector.NO_CLAIM;
            confirmed.set(index, !hasStaleOwners || random.nextInt(4) != 0);
            PledgeTerms.Builder pledge = PledgeTerms.newBuilder()
                    .setResource("org:r" + resourceIndexes[index])
                    .setKw(amountsKw[index])
                    .setPricePerMwh(random.nextInt(-2, 12));
            if (random.nextInt(100) < divisiblePercent) {
                pledge.setMinKw(random.nextLong(1, amountsKw[index] + 1));
            }
            if (random.nextInt(100) < conditionalPercent) {
                pledge.setCondition(createCondition(2));
            }
            offers.add(Offer.newBuilder()
                    .setTerms(pledge)
                    .setProduct(resourceIndexes[index] == lineResourceIndex ? "line" : "shed")
                    .setZone("zone-" + resourceIndexes[index] % 2)
                    .build());
        }
        for (int claimIndex = 0; claimIndex < CLAIM_COUNT; claimIndex++) {
            limitsKw[claimIndex] = random.nextLong(maxKw / 2, 2 * maxKw);
        }
        long targetKw = random.nextLong(1, totalKw * 2 / 3 + 1);
        long capKw = targetKw + (random.nextBoolean() ? 0 : random.nextLong(maxKw));
        terms = RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setCapKw(capKw)
                .setMaxKw(random.nextBoolean() ? 0 : capKw + random.nextInt(2))
                .build();
    }

    public void setLimits(long targetKw, long maxKw) {
        terms = terms.toBuilder()
                .setTargetKw(targetKw)
                .setCapKw(targetKw)
                .setMaxKw(maxKw)
                .build();
    }

    public Solver compileSolver() {
        return Solver.compile(
                terms,
                Rules.NEWEST,
                IntStream.range(0, offers.size())
                        .mapToObj(index -> new Candidate(
                                "org:p" + index,
                                offers.get(index).getTerms(),
                                offers.get(index).getProduct(),
                                offers.get(index).getZone()))
                        .toList());
    }

    public Map<String, Integer> mapIndexesById() {
        Map<String, Integer> indexesById = new HashMap<>();
        all.stream().forEach(index -> indexesById.put("org:p" + index, index));
        return indexesById;
    }

    MeritSelector createSelector() {
        Solver solver = compileSolver();
        var selector = new Selector(
                solver,
                terms.getTargetKw(),
                CLAIM_COUNT,
                index -> claimIndexes[index],
                index -> offers.get(index).getTerms().getPricePerMwh());
        return new MeritSelector(terms, solver, selector, all, claimIndex -> limitsKw[claimIndex]);
    }

    SelectionOracle createOracle() {
        List<SelectionOracle.Claim> claims = new ArrayList<>();
        for (long limitKw : limitsKw) {
            var pledges = new BitSet();
            all.stream().filter(index -> claimIndexes[index] == claims.size()).forEach(pledges::set);
            claims.add(new SelectionOracle.Claim(pledges, limitKw));
        }
        return new SelectionOracle(terms, offers, mapIndexesById(), all, confirmed, claims);
    }

    void raisePrice(int index, long increase) {
        Offer.Builder offer = offers.get(index).toBuilder();
        offer.getTermsBuilder().setPricePerMwh(offer.getTerms().getPricePerMwh() + increase);
        offers.set(index, offer.build());
    }

    private Condition createCondition(int depth) {
        Condition.Builder condition = Condition.newBuilder();
        int other = random.nextInt(amountsKw.length);
        long minKw = random.nextBoolean() ? 0 : random.nextLong(1, amountsKw[other] + 1);
        switch (random.nextInt(depth == 0 ? 5 : 8)) {
            case 0 -> condition.setTotalAtLeastKw(random.nextLong(1, totalKw + 1));
            case 1 ->
                condition
                        .getZoneTotalAtLeastBuilder()
                        .setZone("zone-" + random.nextInt(2))
                        .setKw(random.nextLong(1, totalKw / 2 + 2));
            case 2 -> condition.setParticipantsAtLeast(random.nextInt(1, 4));
            case 3 -> condition.setRequiresPledge("org:p" + other).setMinKw(minKw);
            case 4 ->
                condition.setRequiresResource("org:r" + resourceIndexes[other]).setMinKw(minKw);
            case 5 ->
                condition
                        .getAllOfBuilder()
                        .addConditions(createCondition(depth - 1))
                        .addConditions(createCondition(depth - 1));
            default ->
                condition
                        .getAnyOfBuilder()
                        .addConditions(createCondition(depth - 1))
                        .addConditions(createCondition(depth - 1));
        }
        return condition.build();
    }
}
