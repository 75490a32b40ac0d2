package dev.troth.core.escrow;

import dev.troth.core.participation.Participation;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** The live shared pledges of one round on one resource. They add up, whereas the claims of two rounds do not. */
final class SharedClaim {
    static final Comparator<SharedClaim> LARGEST_FIRST =
            Comparator.<SharedClaim>comparingLong(claim -> -claim.sharedKw).thenComparing(claim -> claim.round.getId());

    final Participation round;
    /** In the order in which they were recorded. */
    final Set<PledgeHandle> pledges = new LinkedHashSet<>();

    long sharedKw;
    long lockedKw;

    SharedClaim(Participation round) {
        this.round = round;
    }

    /** Returns the claim without the pledges that can no longer fit in {@code unreservedKw}. */
    long getFittingKw(long unreservedKw) {
        if (sharedKw <= unreservedKw) {
            return sharedKw;
        }
        long fittingKw = 0;
        for (PledgeHandle pledge : pledges) {
            long heldKw = pledge.getRecord().getHeldKw();
            if (fittingKw + heldKw <= unreservedKw) {
                fittingKw += heldKw;
            }
        }
        return fittingKw;
    }
}
