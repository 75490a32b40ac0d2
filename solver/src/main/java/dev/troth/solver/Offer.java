package dev.troth.solver;

import dev.troth.core.day.MarketDay;

/** An independent pledge, with the fields that the inner loop of {@link IntervalDispatch} reads. */
final class Offer {
    final int index;
    final long minKw;
    final long upperKw;
    final double price;
    final long meritPrice;
    final long reducedCost;
    final int[] limits;

    /** The interval's total up to which the pledge is worth calling. */
    final long demandKw;

    /** What the dispatch may add. It is below {@link #upperKw} only during {@link IntervalBranching}. */
    long availableKw;

    Offer(SearchSpace space, int index, long meritPrice, long reducedCost) {
        MarketDay day = space.getDay();
        this.index = index;
        this.meritPrice = meritPrice;
        this.reducedCost = reducedCost;
        minKw = day.getMinKw(index);
        upperKw = space.getUpperKw(index);
        price = (double) day.getPrice(index);
        limits = day.getLimitUsage(index).consumed().toArray();
        demandKw = day.getTerms().getDemandKw(day.getStartInterval(index), meritPrice);
        availableKw = upperKw;
    }
}
