package dev.troth.core.escrow;

import java.util.Comparator;

/** The live shared pledges of one round on one resource. They add up, whereas the claims of two rounds do not. */
final class SharedClaim extends PledgeList {
    /** Equal amounts are common, so ties go to a field of the claim before they go to the round's id. */
    static final Comparator<SharedClaim> LARGEST_FIRST = (first, second) -> {
        int order = Long.compare(second.sharedKw, first.sharedKw);
        if (order == 0) {
            order = Integer.compare(first.roundIdHash, second.roundIdHash);
        }
        return order != 0 ? order : first.round.getId().compareTo(second.round.getId());
    };

    static final int SORTED = -1;

    final Participation round;

    long sharedKw;
    long lockedKw;

    /** Maintained by {@link SharedClaims}: the position among its unsorted claims, or {@link #SORTED}. */
    int unsortedIndex;

    /** The language specification fixes {@link String#hashCode}, so this is the same on every replica. */
    private final int roundIdHash;

    SharedClaim(Participation round, PledgeLinks links) {
        super(links);
        this.round = round;
        this.roundIdHash = round.getId().hashCode();
    }

    /** Returns the claim without the pledges that can no longer fit in {@code unreservedKw}. */
    long getFittingKw(long unreservedKw) {
        if (sharedKw <= unreservedKw) {
            return sharedKw;
        }
        long fittingKw = 0;
        for (long heldKw : streamPledges().mapToLong(OwnPledge::getHeldKw).toArray()) {
            if (fittingKw + heldKw <= unreservedKw) {
                fittingKw += heldKw;
            }
        }
        return fittingKw;
    }
}
