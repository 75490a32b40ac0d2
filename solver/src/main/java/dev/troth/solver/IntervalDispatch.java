package dev.troth.solver;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Multipliers;
import dev.troth.core.day.Relaxation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Completes one interval of a selection with independent pledges, in merit order, as if they had no {@code min_kw}. The search
 * then judges a block by what it displaces. Only the pledges near the margin take part.
 */
final class IntervalDispatch {
    /** Of the called and of the uncalled pledges of an interval, at least this many each take part. */
    private static final int MIN_MARGIN_SIZE = 16;

    /** A narrower margin confines the blocks' total to a narrower range, in which the search gets stuck. */
    private static final int OFFERS_PER_MARGINAL_OFFER = 12;

    private final DayTerms terms;
    private final List<List<Offer>> allOffers = new ArrayList<>();
    private final Offer[][] activeOffers;

    // The result of the last evaluation.
    private final long[] headroomsKw;
    private long totalKw;
    private long violationKw;
    private @Nullable Offer fractionalOffer;
    private long stepCount;

    /** @param relaxation minimized at {@code multipliers} */
    IntervalDispatch(SearchSpace space, Relaxation relaxation, Multipliers multipliers) {
        MarketDay day = space.getDay();
        terms = day.getTerms();
        headroomsKw = new long[terms.getLimitCount()];
        activeOffers = new Offer[terms.getIntervalCount()][0];
        for (int interval = 0; interval < activeOffers.length; interval++) {
            allOffers.add(new ArrayList<>());
        }
        space.streamDispatched().forEach(index -> {
            int interval = day.getStartInterval(index);
            ImmutableIntArray limits = day.getLimitUsage(index).consumed();
            long meritPrice = day.getPrice(index) + computeSurcharge(limits, interval, multipliers);
            allOffers.get(interval).add(new Offer(space, index, meritPrice, relaxation.getReducedCost(index)));
        });
        allOffers.forEach(offers -> offers.sort(Comparator.comparingLong((Offer offer) -> offer.meritPrice)));
    }

    /**
     * Bids alone give the best order unless zones overlap: a pledge in two congested zones displaces one in each. The dearest
     * limit is enforced by its headroom, and the others add their prices.
     */
    private static long computeSurcharge(ImmutableIntArray limits, int interval, Multipliers multipliers) {
        long sum = 0;
        long largest = 0;
        for (int position = 0; position < limits.length(); position++) {
            long price = multipliers.getZonePrice(limits.get(position), interval);
            sum += price;
            largest = Math.max(largest, price);
        }
        return (sum - largest) / multipliers.bidWeight();
    }

    /** Dispatches all independent pledges anew. Those far from the margin keep that amount, and the others get 0. */
    void selectMargin(DaySelection selection) {
        for (int interval = 0; interval < activeOffers.length; interval++) {
            List<Offer> offers = allOffers.get(interval);
            offers.forEach(offer -> selection.setKw(offer.index, 0));
            activeOffers[interval] = offers.toArray(Offer[]::new);
            dispatchOffers(selection, interval, true);
            List<Offer> ascending = new ArrayList<>(offers);
            ascending.sort(Comparator.comparingLong(offer -> offer.reducedCost));
            int marginSize = Math.max(MIN_MARGIN_SIZE, offers.size() / OFFERS_PER_MARGINAL_OFFER);
            List<Offer> margin = new ArrayList<>();
            ascending.reversed().stream()
                    .filter(offer -> selection.getCalledKw(offer.index) == offer.upperKw)
                    .limit(marginSize)
                    .forEach(margin::add);
            ascending.stream()
                    .filter(offer -> selection.getCalledKw(offer.index) == 0)
                    .limit(marginSize)
                    .forEach(margin::add);
            ascending.stream()
                    .filter(offer -> selection.getCalledKw(offer.index) % offer.upperKw != 0)
                    .forEach(margin::add);
            margin.forEach(offer -> selection.setKw(offer.index, 0));
            margin.sort(
                    Comparator.comparingLong((Offer offer) -> offer.meritPrice).thenComparingInt(offer -> offer.index));
            activeOffers[interval] = margin.toArray(Offer[]::new);
        }
    }

    /** Adds the dispatched amounts to {@code selection}. */
    void completeInterval(DaySelection selection, int interval) {
        dispatchOffers(selection, interval, true);
    }

    /** Returns the cost of the dispatched amounts and of the shortfall. The getters then describe the completed interval. */
    double evaluateInterval(DaySelection selection, int interval) {
        return dispatchOffers(selection, interval, false);
    }

    long getTotalKw() {
        return totalKw;
    }

    long getHeadroomKw(int limit) {
        return headroomsKw[limit];
    }

    /** Returns an offer that was dispatched below its {@code min_kw}, or null. */
    @Nullable
    Offer getFractionalOffer() {
        return fractionalOffer;
    }

    /** Returns the sum of the kW by which the interval misses its hard limits. */
    long getViolationKw() {
        return violationKw;
    }

    void addSteps(long count) {
        stepCount += count;
    }

    /** Returns the steps since the previous call. */
    long takeStepCount() {
        long count = stepCount;
        stepCount = 0;
        return count;
    }

    private double dispatchOffers(DaySelection selection, int interval, boolean setsAmounts) {
        long excessKw = 0;
        for (int limit = 0; limit < headroomsKw.length; limit++) {
            headroomsKw[limit] = selection.getHeadroomKw(limit, interval);
            excessKw += Math.max(0, -headroomsKw[limit]);
        }
        long sumKw = selection.getTotalKw(interval);
        double cost = 0;
        int visitedCount = 0;
        fractionalOffer = null;
        for (Offer offer : activeOffers[interval]) {
            if (sumKw >= offer.demandKw) {
                break;
            }
            visitedCount++;
            long kw = Math.min(offer.availableKw, offer.demandKw - sumKw);
            for (int limit : offer.limits) {
                kw = Math.min(kw, Math.max(0, headroomsKw[limit]));
            }
            for (int limit : offer.limits) {
                headroomsKw[limit] -= kw;
            }
            sumKw += kw;
            cost += (double) kw * offer.price;
            if (kw < offer.minKw && kw > 0 && selection.getCalledKw(offer.index) == 0) {
                fractionalOffer = offer;
            }
            if (setsAmounts) {
                selection.setKw(offer.index, selection.getCalledKw(offer.index) + kw);
            }
        }
        stepCount += 2 + (visitedCount + headroomsKw.length) / 3;
        totalKw = sumKw;
        violationKw = excessKw
                + Math.max(0, terms.getMinTotalKw(interval) - sumKw)
                + Math.max(0, sumKw - terms.getMaxTotalKw(interval));
        return cost + (double) terms.getShortfallPrice() * (double) Math.max(0, terms.getTargetKw(interval) - sumKw);
    }
}
