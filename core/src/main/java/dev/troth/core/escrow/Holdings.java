package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.store.RowSource;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** What rounds have of one resource, by window and by round. Apart from commitments, it derives from the live pledges. */
final class Holdings {
    private final WindowMap<Reservation> reservations;
    private final List<Reservation> changedCommitments = new ArrayList<>();
    private final SharedClaims claims;
    private int sharedPledgeCount;
    private Capacity capacity = new Capacity(ResourceTerms.getDefaultInstance());
    private long prunedUntilMillis;

    Holdings(long prunedUntilMillis, PledgeLinks links) {
        reservations = new WindowMap<>(window -> new Reservation(window, links));
        claims = new SharedClaims(links);
        this.prunedUntilMillis = prunedUntilMillis;
    }

    void setTerms(ResourceTerms terms) {
        capacity = createCapacity(terms, /* withDeclined= */ true);
    }

    /** Returns what {@code terms} would leave beside the current holdings. */
    Capacity createCapacity(ResourceTerms terms, boolean withDeclined) {
        Capacity result = new Capacity(terms);
        for (Reservation reservation : reservations.getValues()) {
            long committedKw = reservation.committedKw - (withDeclined ? 0 : reservation.declinedKw);
            result.add(reservation.window, committedKw + reservation.firmKw, 0);
        }
        for (WindowClaims claimed : claims.getWindows()) {
            result.add(claimed.getWindow(), 0, claimed.lockedKw);
            result.addPrecommitted(claimed.getWindow(), claimed.precommittedKw);
        }
        return result;
    }

    void restoreCommitment(CommitmentRow row) {
        reservations.getOrCreate(row.getWindow()).restoreCommitment(row);
        capacity.add(row.getWindow(), row.getCommittedKw(), 0);
    }

    /** Accounts for a change to {@code pledge}. */
    void updatePledge(OwnPledge pledge, OwnPledge.Contribution before, OwnPledge.Contribution after) {
        long heldKw = after.heldKw() - before.heldKw();
        long lockedKw = after.lockedKw() - before.lockedKw();
        long precommittedKw = after.precommittedKw() - before.precommittedKw();
        if (before.live() == after.live() && heldKw == 0 && lockedKw == 0 && precommittedKw == 0) {
            return;
        }
        // Only a live pledge consumes capacity, by the change that ends its life.
        long committedKw = pledge.getConsumedKw();
        if (pledge.isShared()) {
            if (committedKw != 0) {
                addCommitment(reservations.getOrCreate(pledge.getWindow()), pledge, committedKw);
            }
            int liveCount = (after.live() ? 1 : 0) - (before.live() ? 1 : 0);
            sharedPledgeCount += liveCount;
            claims.updatePledge(pledge, liveCount, heldKw, lockedKw, precommittedKw);
            capacity.addPrecommitted(pledge.getWindow(), precommittedKw);
            capacity.add(pledge.getWindow(), committedKw, lockedKw);
        } else {
            Reservation reservation = reservations.getOrCreate(pledge.getWindow());
            if (committedKw != 0) {
                addCommitment(reservation, pledge, committedKw);
            }
            updateFirmHold(reservation, pledge, after.live(), heldKw);
            capacity.add(pledge.getWindow(), committedKw + heldKw, 0);
        }
    }

    /** A declined commitment stays consumed for other rounds; it only stops preventing a lower capacity. */
    void declineCommitment(Window window, long kw) {
        Reservation reservation = reservations.find(window);
        if (reservation != null && reservation.committedKw > 0) {
            reservation.declinedKw += kw;
            markChanged(reservation);
        }
    }

    /**
     * Forgets the commitments that ended by {@code horizonMillis} and that no live pledge competes with. Returns whether
     * any was forgotten.
     */
    boolean pruneCommitments(long horizonMillis) {
        if (reservations.getValues().isEmpty()
                || reservations.getValues().getFirst().window.getEndMillis() > horizonMillis) {
            return false;
        }
        long cutoffMillis = capacity.getConflictSpan(Windows.create(horizonMillis, horizonMillis + 1))
                .getStartMillis();
        // A pledge whose home is cut off stays live after its window, and must not retain every later commitment.
        Queue<Window> liveSpans = listLiveSpans();
        long liveUntilMillis = Long.MIN_VALUE;
        List<Reservation> pruned = new ArrayList<>();
        for (Reservation reservation : reservations.getValues()) {
            long endMillis = reservation.window.getEndMillis();
            if (endMillis > cutoffMillis) {
                break;
            }
            while (!liveSpans.isEmpty() && liveSpans.element().getStartMillis() < endMillis) {
                liveUntilMillis = Math.max(liveUntilMillis, liveSpans.remove().getEndMillis());
            }
            if (liveUntilMillis <= reservation.window.getStartMillis()) {
                pruned.add(reservation);
            }
        }
        for (Reservation reservation : pruned) {
            reservations.remove(reservation.window);
            capacity.add(reservation.window, -reservation.committedKw, 0);
            reservation.committedKw = 0;
            markChanged(reservation);
            prunedUntilMillis = Math.max(
                    prunedUntilMillis,
                    capacity.getConflictSpan(reservation.window).getEndMillis());
        }
        return !pruned.isEmpty();
    }

    void captureCommitments(String resourceId, List<RowSource> sources) {
        for (Reservation reservation : changedCommitments) {
            reservation.changed = false;
            sources.add(reservation.captureCommitment(resourceId));
        }
        changedCommitments.clear();
    }

    /** Returns the time before which commitments may have been forgotten, and a new pledge could be counted twice. */
    long getPrunedUntilMillis() {
        return prunedUntilMillis;
    }

    Capacity getCapacity() {
        return capacity;
    }

    Collection<Reservation> getReservations() {
        return reservations.getValues();
    }

    Stream<Reservation> streamReservations(Window span) {
        return reservations.streamOverlapping(span);
    }

    /** Prefetches what a change to a firm pledge in {@code window} reads. */
    void prefetchWindow(Window window, Prefetcher prefetcher) {
        reservations.prefetch(window, prefetcher);
        capacity.prefetchWindow(window, prefetcher);
    }

    boolean hasClaims() {
        return sharedPledgeCount > 0;
    }

    SharedClaims getClaims() {
        return claims;
    }

    /** Returns the ids of a few rounds that have committed or firm capacity in {@code span}, and then of {@code others}. */
    List<String> listHolderIds(Window span, Stream<RoundPledges> others) {
        Set<String> roundIds = new LinkedHashSet<>();
        Iterator<Reservation> overlapping = reservations.streamOverlapping(span).iterator();
        while (roundIds.size() < Holders.MAX_NAMED_ROUNDS && overlapping.hasNext()) {
            overlapping.next().collectRoundIds(roundIds);
        }
        if (roundIds.size() < Holders.MAX_NAMED_ROUNDS) {
            others.map(RoundPledges::getId)
                    .distinct()
                    .limit(Holders.MAX_NAMED_ROUNDS)
                    .forEach(roundIds::add);
        }
        List<String> found = List.copyOf(roundIds);
        return found.subList(0, Math.min(found.size(), Holders.MAX_NAMED_ROUNDS));
    }

    /** Returns the conflict span of each window that has a live pledge, earliest start first. */
    private Queue<Window> listLiveSpans() {
        Queue<Window> spans = new PriorityQueue<>(Comparator.comparingLong(Window::getStartMillis));
        for (Reservation reservation : reservations.getValues()) {
            if (reservation.hasPledges()) {
                spans.add(capacity.getConflictSpan(reservation.window));
            }
        }
        claims.getWindows().forEach(claimed -> spans.add(capacity.getConflictSpan(claimed.getWindow())));
        return spans;
    }

    private void addCommitment(Reservation reservation, OwnPledge pledge, long kw) {
        reservation.addCommitment(pledge.getRound().getId(), kw);
        markChanged(reservation);
    }

    private void updateFirmHold(Reservation reservation, OwnPledge pledge, boolean isLive, long heldKw) {
        reservation.firmKw += heldKw;
        reservation.setMembership(pledge, isLive);
        if (!reservation.hasPledges() && reservation.committedKw == 0) {
            reservations.remove(reservation.window);
        }
    }

    private void markChanged(Reservation reservation) {
        if (!reservation.changed) {
            reservation.changed = true;
            changedCommitments.add(reservation);
        }
    }
}
