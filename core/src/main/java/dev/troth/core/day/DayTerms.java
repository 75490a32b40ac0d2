package dev.troth.core.day;

import com.google.common.primitives.Longs;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Intervals;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import java.util.Arrays;
import java.util.List;

/** The terms of a round with intervals, with their defaults applied. Immutable. */
public final class DayTerms {
    private final String product;
    private final Window window;
    private final long intervalMillis;
    private final long[] targetsKw;
    private final long[] minTotalsKw;
    private final long[] maxTotalsKw;
    private final long shortfallPrice;
    private final List<ZoneLimit> zoneLimits;
    private final long[][] fixedLimitsKw;

    /** Requires validated terms. */
    public DayTerms(String product, Window window, Intervals intervals, List<ZoneLimit> zoneLimits) {
        this.product = product;
        this.window = window;
        this.zoneLimits = List.copyOf(zoneLimits);
        intervalMillis = intervals.getDurationMillis();
        targetsKw = Longs.toArray(intervals.getTargetKwList());
        maxTotalsKw = readAmounts(intervals.getMaxKwList(), Limits.MAX_TOTAL_KW);
        minTotalsKw =
                intervals.hasShortfall() ? readAmounts(intervals.getShortfall().getMinTotalKwList(), 0) : targetsKw;
        shortfallPrice = intervals.getShortfall().getPricePerMwh();
        fixedLimitsKw = zoneLimits.stream()
                .map(limit -> readAmounts(limit.getIntervalMaxKwList(), limit.getMaxKw()))
                .toArray(long[][]::new);
    }

    /** Requires a round with intervals. */
    public DayTerms(RoundTerms round) {
        this(round.getProduct(), round.getWindow(), round.getIntervals(), round.getZoneLimitsList());
    }

    /**
     * Returns the terms under which {@code round} clears. One without intervals has a single interval, which needs {@code
     * target_kw}. Beyond that, it prices the shortfall from {@code max_kw}, or from all pledged kW, at twice the highest bid.
     */
    static DayTerms create(RoundTerms round, List<DayCandidate> pledges) {
        if (round.hasIntervals()) {
            return new DayTerms(round);
        }
        long pledgedKw = 0;
        long highestPrice = 1;
        for (DayCandidate pledge : pledges) {
            pledgedKw +=
                    pledge.product().equals(round.getProduct()) ? pledge.terms().getKw() : 0;
            highestPrice = Math.max(highestPrice, pledge.terms().getPricePerMwh());
        }
        long maxKw = round.getMaxKw() == 0 ? Limits.MAX_TOTAL_KW : round.getMaxKw();
        Intervals.Builder interval = Intervals.newBuilder()
                .setDurationMillis(
                        round.getWindow().getEndMillis() - round.getWindow().getStartMillis())
                .addTargetKw(Math.clamp(pledgedKw, round.getTargetKw(), maxKw))
                .addMaxKw(maxKw);
        interval.getShortfallBuilder()
                .setPricePerMwh(Math.min(2 * highestPrice, Limits.MAX_PRICE_PER_MWH))
                .addMinTotalKw(round.getTargetKw());
        return new DayTerms(round.getProduct(), round.getWindow(), interval.build(), round.getZoneLimitsList());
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
    public int findBoundary(long timeMillis) {
        long offsetMillis = timeMillis - window.getStartMillis();
        return offsetMillis < 0 || timeMillis > window.getEndMillis() || offsetMillis % intervalMillis != 0
                ? -1
                : (int) (offsetMillis / intervalMillis);
    }

    /** Returns the time after {@code intervalCount} intervals. */
    public long getBoundaryMillis(int intervalCount) {
        return window.getStartMillis() + intervalCount * intervalMillis;
    }

    private long[] readAmounts(List<Long> amountsKw, long defaultKw) {
        if (!amountsKw.isEmpty()) {
            return Longs.toArray(amountsKw);
        }
        long[] defaultsKw = new long[targetsKw.length];
        Arrays.fill(defaultsKw, defaultKw);
        return defaultsKw;
    }
}
