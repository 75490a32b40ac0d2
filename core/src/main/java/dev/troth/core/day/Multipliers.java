package dev.troth.core.day;

import com.google.common.primitives.Longs;
import dev.troth.proto.DayPrices;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link DayPrices} in arrays, which a solver may change in place. */
@SuppressWarnings("ArrayRecordComponent")
public record Multipliers(long bidWeight, long[] intervals, long[] zones, long[] energies, long[] links) {
    /**
     * Also limits each bid times {@code bidWeight}. A pledge's reduced cost for each kW sums at most 67 such terms in each of
     * 1,000 intervals, which fits 64 bits. Times 10^9 kW and 10^6 pledges, and with 10^9 links, it fits 128 bits.
     */
    public static final long MAX_PRICE = 100_000_000_000_000L;

    public static Multipliers createZero(MarketDay day, long bidWeight) {
        int intervalCount = day.getTerms().getIntervalCount();
        return new Multipliers(
                bidWeight,
                new long[intervalCount],
                new long[day.getTerms().getLimitCount() * intervalCount],
                new long[day.getGroups().size()],
                new long[day.getConditions().getLinkCount()]);
    }

    public static Multipliers decode(DayPrices prices) {
        return new Multipliers(
                prices.getBidWeight(),
                Longs.toArray(prices.getIntervalPricesList()),
                Longs.toArray(prices.getZonePricesList()),
                Longs.toArray(prices.getEnergyPricesList()),
                Longs.toArray(prices.getLinkPricesList()));
    }

    public static long getMaxBidWeight(MarketDay day) {
        long largestPrice = Math.max(1, day.getTerms().getShortfallPrice());
        for (int index = 0; index < day.getPledgeCount(); index++) {
            largestPrice = Math.max(largestPrice, Math.abs(day.getPrice(index)));
        }
        return MAX_PRICE / largestPrice;
    }

    /** Returns what is wrong with the first invalid field of {@code prices}, or null. */
    static @Nullable String findError(MarketDay day, DayPrices prices) {
        long maxBidWeight = getMaxBidWeight(day);
        if (prices.getBidWeight() < 0 || prices.getBidWeight() > maxBidWeight) {
            return "bid_weight must be from 0 to " + maxBidWeight + ", but is " + prices.getBidWeight();
        }
        Multipliers zero = createZero(day, 0);
        String error = findError("interval_prices", prices.getIntervalPricesList(), zero.intervals, -MAX_PRICE);
        error = error != null ? error : findError("zone_prices", prices.getZonePricesList(), zero.zones, 0);
        error = error != null ? error : findError("energy_prices", prices.getEnergyPricesList(), zero.energies, 0);
        return error != null ? error : findError("link_prices", prices.getLinkPricesList(), zero.links, 0);
    }

    public DayPrices encode() {
        return DayPrices.newBuilder()
                .setBidWeight(bidWeight)
                .addAllIntervalPrices(Longs.asList(intervals))
                .addAllZonePrices(Longs.asList(zones))
                .addAllEnergyPrices(Longs.asList(energies))
                .addAllLinkPrices(Longs.asList(links))
                .build();
    }

    /** Returns a copy that shares no array, with another weight. */
    public Multipliers copyWithBidWeight(long weight) {
        return new Multipliers(weight, intervals.clone(), zones.clone(), energies.clone(), links.clone());
    }

    public long getZonePrice(int limit, int interval) {
        return zones[limit * intervals.length + interval];
    }

    private static @Nullable String findError(String field, List<Long> prices, long[] template, long minPrice) {
        if (prices.size() != template.length) {
            return field + " must have " + template.length + " elements, but has " + prices.size();
        }
        for (long price : prices) {
            if (price < minPrice || price > MAX_PRICE) {
                return field + " must be from " + minPrice + " to " + MAX_PRICE + ", but has " + price;
            }
        }
        return null;
    }
}
