package dev.troth.core.day;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Intervals;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import java.util.Arrays;
import java.util.List;

/** The terms of a round with intervals, with their defaults applied. Immutable. */
public final class DayTerms {
    public static final int MAX_INTERVAL_COUNT = 1_000;

    private final String product;
    private final Window window;
    private final long intervalMillis;
    private final long[] targetsKw;
    private final long[] minTotalsKw;
    private final long[] maxTotalsKw;
    private final long shortfallPrice;
    private final List<ZoneLimit> zoneLimits;
    private final long[][] fixedLimitsKw;

    /** @throws IllegalArgumentException with the path of the first invalid field */
    public DayTerms(String product, Window window, Intervals intervals, List<ZoneLimit> zoneLimits) {
        this.product = product;
        this.window = window;
        this.zoneLimits = List.copyOf(zoneLimits);
        intervalMillis = intervals.getDurationMillis();
        long windowMillis = window.getEndMillis() - window.getStartMillis();
        checkArgument(
                intervalMillis > 0
                        && windowMillis > 0
                        && windowMillis % intervalMillis == 0
                        && windowMillis / intervalMillis <= MAX_INTERVAL_COUNT,
                "intervals.duration of %s ms must divide the window of %s ms into 1 to %s intervals",
                intervalMillis,
                windowMillis,
                MAX_INTERVAL_COUNT);
        int intervalCount = (int) (windowMillis / intervalMillis);
        targetsKw = readAmounts("intervals.target_kw", intervals.getTargetKwList(), intervalCount);
        maxTotalsKw = intervals.getMaxKwCount() == 0
                ? repeatAmount(Limits.MAX_TOTAL_KW, intervalCount)
                : readAmounts("intervals.max_kw", intervals.getMaxKwList(), intervalCount);
        List<Long> minimums = intervals.getShortfall().getMinTotalKwList();
        if (minimums.isEmpty()) {
            minTotalsKw = intervals.hasShortfall() ? new long[intervalCount] : targetsKw;
        } else {
            minTotalsKw = readAmounts("intervals.shortfall.min_total_kw", minimums, intervalCount);
        }
        shortfallPrice = intervals.getShortfall().getPricePerMwh();
        checkArgument(
                shortfallPrice >= 0 && shortfallPrice <= Limits.MAX_PRICE_PER_MWH,
                "intervals.shortfall.price_per_mwh must be from 0 to %s, but is %s",
                Limits.MAX_PRICE_PER_MWH,
                shortfallPrice);
        for (int interval = 0; interval < intervalCount; interval++) {
            checkArgument(
                    minTotalsKw[interval] <= targetsKw[interval] && targetsKw[interval] <= maxTotalsKw[interval],
                    "intervals.target_kw[%s] must be from min_total_kw=%s to max_kw=%s, but is %s",
                    interval,
                    minTotalsKw[interval],
                    maxTotalsKw[interval],
                    targetsKw[interval]);
        }
        checkArgument(
                zoneLimits.size() <= Limits.MAX_ZONES_PER_ROUND,
                "zone_limits has %s elements, and the limit is %s",
                zoneLimits.size(),
                Limits.MAX_ZONES_PER_ROUND);
        fixedLimitsKw = new long[zoneLimits.size()][];
        Arrays.setAll(fixedLimitsKw, limit -> readLimit("zone_limits[" + limit + "]", zoneLimits.get(limit)));
    }

    public String getProduct() {
        return product;
    }

    public int getIntervalCount() {
        return targetsKw.length;
    }

    public long getIntervalMillis() {
        return intervalMillis;
    }

    public long getTargetKw(int interval) {
        return targetsKw[interval];
    }

    /** Equals the target unless the round prices a shortfall. */
    public long getMinTotalKw(int interval) {
        return minTotalsKw[interval];
    }

    public long getMaxTotalKw(int interval) {
        return maxTotalsKw[interval];
    }

    public long getShortfallPrice() {
        return shortfallPrice;
    }

    /** Returns the total up to which a further kW at {@code pricePerMwh} is needed or lowers the cost. */
    public long getDemandKw(int interval, long pricePerMwh) {
        if (pricePerMwh < 0) {
            return maxTotalsKw[interval];
        }
        return pricePerMwh <= shortfallPrice ? targetsKw[interval] : minTotalsKw[interval];
    }

    public int getLimitCount() {
        return zoneLimits.size();
    }

    public ZoneLimit getZoneLimit(int limit) {
        return zoneLimits.get(limit);
    }

    /** Returns 0 for a limit that is a line's called kW. */
    public long getFixedLimitKw(int limit, int interval) {
        return fixedLimitsKw[limit][interval];
    }

    /** Returns the number of intervals before {@code timeMillis}, or -1 if that is no boundary of an interval. */
    int findBoundary(long timeMillis) {
        long offsetMillis = timeMillis - window.getStartMillis();
        return offsetMillis < 0 || timeMillis > window.getEndMillis() || offsetMillis % intervalMillis != 0
                ? -1
                : (int) (offsetMillis / intervalMillis);
    }

    private long[] readLimit(String field, ZoneLimit limit) {
        boolean hasSeries = limit.getIntervalMaxKwCount() > 0;
        int kindCount = (limit.hasMaxKw() ? 1 : 0)
                + (hasSeries ? 1 : 0)
                + (limit.getResource().isEmpty() ? 0 : 1);
        checkArgument(kindCount == 1, "%s must have exactly one of max_kw, interval_max_kw and resource", field);
        if (hasSeries) {
            return readAmounts(field + ".interval_max_kw", limit.getIntervalMaxKwList(), getIntervalCount());
        }
        checkAmount(field + ".max_kw", limit.getMaxKw());
        return repeatAmount(limit.getMaxKw(), getIntervalCount());
    }

    private static long[] readAmounts(String field, List<Long> amountsKw, int intervalCount) {
        checkArgument(
                amountsKw.size() == intervalCount,
                "%s has %s elements, but the window has %s intervals",
                field,
                amountsKw.size(),
                intervalCount);
        amountsKw.forEach(kw -> checkAmount(field, kw));
        return Longs.toArray(amountsKw);
    }

    private static void checkAmount(String field, long kw) {
        checkArgument(
                kw >= 0 && kw <= Limits.MAX_TOTAL_KW,
                "%s must be from 0 to %s, but has %s",
                field,
                Limits.MAX_TOTAL_KW,
                kw);
    }

    private static long[] repeatAmount(long kw, int intervalCount) {
        long[] amountsKw = new long[intervalCount];
        Arrays.fill(amountsKw, kw);
        return amountsKw;
    }
}
