package dev.troth.solver;

import dev.troth.core.day.DayTerms;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Relaxation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** A first estimate of each interval's marginal price, from a merit order without limits and conditions. */
final class PriceEstimate {
    private final long[] prices;
    private final double scale;

    PriceEstimate(MarketDay day, Relaxation relaxation) {
        DayTerms terms = day.getTerms();
        prices = new long[terms.getIntervalCount()];
        double[] totalsKw = new double[prices.length];
        int[] meritOrder = IntStream.range(0, day.getPledgeCount())
                .filter(index -> relaxation.getUpperKw(index) > 0)
                .boxed()
                .sorted(Comparator.comparingLong(day::getPrice))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int index : meritOrder) {
            double kw = day.addsToTotal(index) ? (double) relaxation.getUpperKw(index) : 0;
            if (day.getGroupIndex(index) != MarketDay.NONE) {
                kw /= day.getGroups().get(day.getGroupIndex(index)).getMemberCount();
            }
            for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
                if (kw > 0 && totalsKw[interval] < (double) terms.getDemandKw(interval, day.getPrice(index))) {
                    totalsKw[interval] += kw;
                    prices[interval] = day.getPrice(index);
                }
            }
        }
        long[] magnitudes = listMagnitudes(prices);
        if (magnitudes.length == 0) {
            magnitudes = listMagnitudes(
                    Arrays.stream(meritOrder).mapToLong(day::getPrice).toArray());
        }
        scale = (double)
                (magnitudes.length == 0 ? Math.max(1, terms.getShortfallPrice()) : magnitudes[magnitudes.length / 2]);
    }

    long getPrice(int interval) {
        return prices[interval];
    }

    /** Returns the size of a typical marginal price, which is at least 1. */
    double getScale() {
        return scale;
    }

    private static long[] listMagnitudes(long[] prices) {
        return Arrays.stream(prices)
                .map(Math::abs)
                .filter(price -> price > 0)
                .sorted()
                .toArray();
    }
}
