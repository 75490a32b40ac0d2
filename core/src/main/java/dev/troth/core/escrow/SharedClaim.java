package dev.troth.core.escrow;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The live shared pledges of one round on one resource. They add up, whereas the claims of two rounds do not. */
final class SharedClaim {
    private static final long UNKNOWN = Long.MIN_VALUE;
    /** How many pledges are visited in one unit of {@link WorkBudget}. */
    private static final int PLEDGES_PER_WORK = 16;

    final RoundPledges round;
    final WindowClaims siblings;
    long sharedKw;
    long lockedKw;
    /** A part of {@link #lockedKw}. */
    long precommittedKw;

    int pledgeCount;

    // Maintained by WindowClaims: the claim's key while it is sorted, and otherwise its position among the unsorted.
    WindowClaims.@Nullable Rank rank;
    int unsortedIndex;

    // The last result of getFittingKw for a claim that did not fit whole, and its argument.
    private long fittingKw;
    private long fittedInKw = UNKNOWN;

    private long smallestKw = Long.MAX_VALUE;

    private final PledgeLinks links;
    private int firstNode = PledgeLinks.NONE;

    SharedClaim(RoundPledges round, WindowClaims siblings, PledgeLinks links) {
        this.links = links;
        this.round = round;
        this.siblings = siblings;
    }

    /** Accounts for a change to {@code pledge}. The amounts are differences. */
    void updatePledge(OwnPledge pledge, int liveCount, long heldKw, long addedLockedKw) {
        if (liveCount > 0) {
            fittingKw = addIfFitting(fittingKw, heldKw, fittedInKw);
        } else if (heldKw != 0) {
            fittedInKw = UNKNOWN;
        }
        if (liveCount > 0) {
            smallestKw = Math.min(smallestKw, pledge.getKw());
        } else if (liveCount < 0 && pledge.getKw() == smallestKw) {
            smallestKw = UNKNOWN;
        }
        sharedKw += heldKw;
        lockedKw += addedLockedKw;
        pledgeCount += liveCount;
        if (liveCount != 0) {
            firstNode = links.setMembership(firstNode, pledge, liveCount > 0);
        }
    }

    /** Returns the kW of the smallest pledge. */
    long getSmallestKw() {
        if (smallestKw == UNKNOWN) {
            smallestKw = streamPledges().mapToLong(OwnPledge::getKw).min().orElseThrow();
        }
        return smallestKw;
    }

    boolean isPartlyLocked() {
        return lockedKw > 0 && lockedKw < sharedKw;
    }

    /** Returns the claim without the pledges that can no longer fit in {@code unreservedKw}. */
    long getFittingKw(long unreservedKw) {
        if (sharedKw <= unreservedKw) {
            return sharedKw;
        }
        if (fittedInKw != unreservedKw) {
            fittedInKw = unreservedKw;
            fittingKw = sumFittingKw(listHeldKw(), unreservedKw);
        }
        return fittingKw;
    }

    /** Returns whether {@link #getFittingKw} counts {@code pledge}, which must be in this claim. */
    boolean isFitting(OwnPledge pledge, long unreservedKw) {
        if (sharedKw <= unreservedKw) {
            return true;
        }
        Stream<OwnPledge> earlier = streamPledges().takeWhile(other -> other.getIndex() != pledge.getIndex());
        return sumFittingKw(earlier.mapToLong(OwnPledge::getHeldKw).toArray(), unreservedKw) + pledge.getHeldKw()
                <= unreservedKw;
    }

    /** Returns the work of {@link #getFittingKw} if the claim does not fit whole. */
    long estimateFittingWork() {
        return 1L + pledgeCount / PLEDGES_PER_WORK;
    }

    /** Returns what each pledge holds, in the order in which they were recorded. */
    long[] listHeldKw() {
        return pledgeCount == 1 ? new long[] {sharedKw} : links.listHeldKw(firstNode, pledgeCount);
    }

    boolean hasPledges() {
        return firstNode != PledgeLinks.NONE;
    }

    Stream<OwnPledge> streamPledges() {
        return links.streamPledges(firstNode);
    }

    /** Adds up, in order, the amounts that still fit in {@code limitKw}. */
    static long sumFittingKw(long[] amountsKw, long limitKw) {
        long sumKw = 0;
        for (long heldKw : amountsKw) {
            sumKw = addIfFitting(sumKw, heldKw, limitKw);
        }
        return sumKw;
    }

    private static long addIfFitting(long sumKw, long heldKw, long limitKw) {
        return sumKw + heldKw <= limitKw ? sumKw + heldKw : sumKw;
    }
}
