package dev.troth.core.escrow;

import dev.troth.proto.Window;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The claims on one resource, by round and by window. */
final class SharedClaims {
    /** Of every resource that has no claim. It never changes. */
    static final SharedClaims NONE = new SharedClaims(new PledgeLinks());

    private final PledgeLinks links;
    private final Map<RoundPledges, SharedClaim> byRound = new HashMap<>();
    private final WindowMap<WindowClaims> byWindow = new WindowMap<>(WindowClaims::new);
    private final NavigableMap<RoundPledges, SharedClaim> partlyLocked = new TreeMap<>(RoundPledges.PRIORITY);
    private long upperBoundKw;

    SharedClaims(PledgeLinks links) {
        this.links = links;
    }

    @Nullable
    SharedClaim find(RoundPledges round) {
        return byRound.get(round);
    }

    /** In an order that differs between replicas. The caller must not change the collection. */
    Collection<SharedClaim> listAll() {
        return byRound.values();
    }

    /** The caller must not change the map. */
    WindowMap<WindowClaims> getWindows() {
        return byWindow;
    }

    Stream<WindowClaims> streamOverlapping(Window span) {
        return byWindow.streamOverlapping(span);
    }

    /** Returns, in priority order, the claims of which some pledges are locked and others are not. */
    List<SharedClaim> listPartlyLocked() {
        return partlyLocked.isEmpty() ? List.of() : List.copyOf(partlyLocked.values());
    }

    /** Returns an amount that no claim exceeds. It differs between replicas, so it may only shorten searches. */
    long getUpperBoundKw() {
        return upperBoundKw;
    }

    /** Accounts for a change to a shared pledge. The count and the amounts are differences. */
    void updatePledge(OwnPledge pledge, int liveCount, long heldKw, long lockedKw, long precommittedKw) {
        SharedClaim claim = byRound.computeIfAbsent(pledge.getRound(), this::createClaim);
        boolean wasPartlyLocked = claim.isPartlyLocked();
        claim.updatePledge(pledge, liveCount, heldKw, lockedKw);
        claim.precommittedKw += precommittedKw;
        claim.siblings.heldKw += heldKw;
        claim.siblings.lockedKw += lockedKw;
        claim.siblings.precommittedKw += precommittedKw;
        upperBoundKw = Math.max(upperBoundKw, claim.sharedKw);
        if (claim.isPartlyLocked()) {
            partlyLocked.put(claim.round, claim);
        } else if (wasPartlyLocked) {
            partlyLocked.remove(claim.round);
        }
        if (!claim.hasPledges()) {
            removeClaim(claim);
        } else if (liveCount != 0 || heldKw != 0) {
            claim.siblings.markUnsorted(claim);
        }
    }

    private SharedClaim createClaim(RoundPledges round) {
        SharedClaim claim = new SharedClaim(round, byWindow.getOrCreate(round.getWindow()), links);
        claim.siblings.add(claim);
        return claim;
    }

    private void removeClaim(SharedClaim claim) {
        byRound.remove(claim.round);
        claim.siblings.remove(claim);
        if (claim.siblings.isEmpty()) {
            byWindow.remove(claim.siblings.getWindow());
        }
        if (byRound.isEmpty()) {
            upperBoundKw = 0;
        }
    }
}
