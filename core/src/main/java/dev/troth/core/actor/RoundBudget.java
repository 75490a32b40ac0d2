package dev.troth.core.actor;

import dev.troth.proto.RoundTerms;

/**
 * Bounds the memory that one home's rounds take. The home charges a round until it settles, and refuses to open one
 * beyond the limit. Every organization in the audience charges it until the outcome arrives, which is earlier in stream
 * order, so only a faulty home can exceed the limit there.
 */
public final class RoundBudget {
    /** Estimates of the heap that a round without pledges takes. */
    private static final int ROUND_BYTES = 512;

    private static final int AUDIENCE_ENTRY_BYTES = 128;

    private final long maxBytes;
    private long usedBytes;

    public RoundBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public boolean hasRoomFor(RoundTerms terms) {
        return usedBytes + estimateBytes(terms) <= maxBytes;
    }

    public void addRound(RoundTerms terms) {
        usedBytes += estimateBytes(terms);
    }

    public void removeRound(RoundTerms terms) {
        usedBytes -= estimateBytes(terms);
    }

    public String describeLimit() {
        return "the limit of " + maxBytes + " bytes, at " + ROUND_BYTES + " a round and " + AUDIENCE_ENTRY_BYTES
                + " an audience entry";
    }

    private static long estimateBytes(RoundTerms terms) {
        return ROUND_BYTES + (long) AUDIENCE_ENTRY_BYTES * terms.getAudienceCount();
    }
}
