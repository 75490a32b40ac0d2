package dev.troth.core.round;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;

import dev.troth.proto.ApiError;
import dev.troth.protocol.ApiErrors;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory that accepted pledges take at their home, until their round settles. A pledge is charged for its
 * peak, when the round closes and its condition is compiled. The charges are part of the rules.
 */
final class OfferBudget {
    /**
     * The answer beyond a round's own limit, and to an owner without flow control when the budget is spent. It has no
     * figure, because a bundle could not show one.
     */
    static final ApiError REFUSAL = ApiErrors.create(
            ERROR_CODE_ROUND_FULL,
            "the home's memory for the pledges of this organization or this round is in use until rounds settle;"
                    + " a smaller condition needs less");

    /** An organization may use this multiple of what is free. One alone gets two thirds, and leaves the rest to others. */
    private static final int SHARE_OF_FREE_BYTES = 2;

    // A round may use an eighth of the budget beyond what ordinary pledges need, which bounds the time of its closing.
    private static final int ROUNDS_PER_BUDGET = 8;
    private static final long ORDINARY_PLEDGE_BYTES = 512;

    private final long maxBytes;
    private final Map<String, long[]> usedBytesByOwner = new HashMap<>();
    private long usedBytes;
    private long remainingBlockBytes = Long.MAX_VALUE;

    OfferBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void setRemainingBlockBytes(long bytes) {
        remainingBlockBytes = bytes;
    }

    boolean canAdmit(RoundActor round, String ownerId, int charge) {
        return charge <= remainingBlockBytes
                && getCounter(ownerId)[0] + charge <= SHARE_OF_FREE_BYTES * (maxBytes - usedBytes - charge)
                && fitsRound(round, charge);
    }

    /** This limit is final, because an open round frees no memory. */
    boolean fitsRound(RoundActor round, int charge) {
        return round.getCharges().getTotalBytes() + charge
                <= maxBytes / ROUNDS_PER_BUDGET
                        + ORDINARY_PLEDGE_BYTES * round.getPledges().size();
    }

    /** Returns what the heap and the share of {@code ownerId} still allow. Offers in flight can make it negative. */
    long getHeadroomBytes(String ownerId) {
        long freeBytes = maxBytes - usedBytes;
        return Math.min(
                remainingBlockBytes, freeBytes - (freeBytes + getCounter(ownerId)[0]) / (SHARE_OF_FREE_BYTES + 1));
    }

    boolean hasCharge(String ownerId) {
        return getCounter(ownerId)[0] > 0;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    long getUsedBytes(String ownerId) {
        return getCounter(ownerId)[0];
    }

    void charge(RoundActor round, String ownerId, int charge) {
        round.getCharges().add(round.getAudience().findIndex(ownerId), charge);
        add(ownerId, charge);
        remainingBlockBytes -= charge;
    }

    /** Counts the charges of a round that was loaded. */
    void addRound(RoundActor round) {
        round.getCharges()
                .forEach((ownerIndex, bytes) -> add(round.getAudience().getOrganizationId(ownerIndex), bytes));
    }

    void removeRound(RoundActor round) {
        round.getCharges()
                .forEach((ownerIndex, bytes) -> add(round.getAudience().getOrganizationId(ownerIndex), -bytes));
        round.getCharges().clear();
    }

    private void add(String ownerId, int bytes) {
        getCounter(ownerId)[0] += bytes;
        usedBytes += bytes;
    }

    private long[] getCounter(String ownerId) {
        return usedBytesByOwner.computeIfAbsent(ownerId, _ -> new long[1]);
    }
}
