package dev.troth.core.actor;

import dev.troth.proto.RoundTerms;

/**
 * Bounds the memory that one home's rounds take. The home charges a round until it settles, and refuses to open one
 * beyond the limit. Every organization in the audience charges it until the outcome arrives, which is earlier in stream
 * order, so only a faulty home can exceed the limit there.
 *
 * <p>The limit falls as the federation grows, because every organization holds the rounds of every home.
 */
public final class RoundBudget {
    /** Estimates of the heap that a round without pledges takes. */
    private static final int ROUND_BYTES = 512;

    private static final int AUDIENCE_ENTRY_BYTES = 128;
    /** Its three bounds, and its committed, remaining and assured kW, in lists that can have spare capacity. */
    private static final int INTERVAL_BYTES = 96;

    private static final int ZONE_LIMIT_BYTES = 256;

    // Between these sizes of the federation, the sum of all homes' limits is constant.
    private static final int MIN_HOME_COUNT = 8;
    private static final int MAX_HOME_COUNT = 64;

    private static final int RESERVE_DIVISOR = 64;

    private final long maxBytes;
    private long usedBytes;

    public RoundBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public boolean hasCapacityFor(RoundTerms terms, int homeCount) {
        return usedBytes + estimateBytes(terms) <= getLimitBytes(homeCount);
    }

    /** Returns whether the round needs the last 64th of the limit, and {@code openerBytes} is more than half of the limit. */
    public boolean isReservedForOthers(RoundTerms terms, int homeCount, long openerBytes) {
        long limitBytes = getLimitBytes(homeCount);
        return openerBytes > limitBytes / 2
                && usedBytes + estimateBytes(terms) > limitBytes - limitBytes / RESERVE_DIVISOR;
    }

    public void addRound(RoundTerms terms) {
        usedBytes += estimateBytes(terms);
    }

    public void removeRound(RoundTerms terms) {
        usedBytes -= estimateBytes(terms);
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public String describeLimit(int homeCount) {
        return "the limit of " + getLimitBytes(homeCount) + " bytes, at " + ROUND_BYTES + " a round and "
                + AUDIENCE_ENTRY_BYTES + " an audience entry";
    }

    private long getLimitBytes(int homeCount) {
        return maxBytes / Math.clamp(homeCount, MIN_HOME_COUNT, MAX_HOME_COUNT) * MIN_HOME_COUNT;
    }

    public static long estimateBytes(RoundTerms terms) {
        long bytes = ROUND_BYTES
                + (long) AUDIENCE_ENTRY_BYTES * (terms.getAudienceCount() + terms.getZonesCount())
                + (long) INTERVAL_BYTES * terms.getIntervals().getTargetKwCount();
        for (int index = 0; index < terms.getZoneLimitsCount(); index++) {
            bytes += ZONE_LIMIT_BYTES
                    + (long) Long.BYTES * terms.getZoneLimits(index).getIntervalMaxKwCount();
        }
        return bytes;
    }
}
