package dev.troth.core.escrow;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The claims on one resource. Only firm pledges, refusals and views need them in order, so a changed claim is sorted on
 * the next such read, and a resource with only shared pledges never sorts. The order is total, so no result depends on
 * when that happens.
 */
final class SharedClaims {
    private final PledgeLinks links;
    private final Map<Participation, SharedClaim> claimByRound = new HashMap<>();

    // Each claim is in exactly one of these.
    private final NavigableSet<SharedClaim> sorted = new TreeSet<>(SharedClaim.LARGEST_FIRST);
    private final List<SharedClaim> unsorted = new ArrayList<>();

    SharedClaims(PledgeLinks links) {
        this.links = links;
    }

    @Nullable
    SharedClaim find(Participation round) {
        return claimByRound.get(round);
    }

    Collection<SharedClaim> listLargestFirst() {
        for (SharedClaim claim : unsorted) {
            claim.unsortedIndex = SharedClaim.SORTED;
            sorted.add(claim);
        }
        unsorted.clear();
        return sorted;
    }

    /** Accounts for a change to a shared pledge. The amounts are differences. */
    void updatePledge(OwnPledge pledge, boolean isLive, long heldKw, long lockedKw) {
        SharedClaim claim = claimByRound.computeIfAbsent(pledge.getRound(), this::createClaim);
        if (heldKw != 0 && claim.unsortedIndex == SharedClaim.SORTED) {
            sorted.remove(claim);
            addUnsorted(claim);
        }
        claim.sharedKw += heldKw;
        claim.lockedKw += lockedKw;
        claim.setMembership(pledge, isLive);
        if (!claim.hasPledges()) {
            removeClaim(claim);
        }
    }

    private SharedClaim createClaim(Participation round) {
        SharedClaim claim = new SharedClaim(round, links);
        addUnsorted(claim);
        return claim;
    }

    private void addUnsorted(SharedClaim claim) {
        claim.unsortedIndex = unsorted.size();
        unsorted.add(claim);
    }

    private void removeClaim(SharedClaim claim) {
        claimByRound.remove(claim.round);
        if (claim.unsortedIndex == SharedClaim.SORTED) {
            sorted.remove(claim);
            return;
        }
        SharedClaim last = unsorted.getLast();
        last.unsortedIndex = claim.unsortedIndex;
        unsorted.set(claim.unsortedIndex, last);
        unsorted.removeLast();
    }
}
