package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.participation.Participation;
import dev.troth.core.participation.PledgeRecords;
import dev.troth.core.store.RowSource;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What rounds have of one resource, by window and by round. Apart from commitments, it derives from the live pledges. */
final class Holdings {
    private final NavigableMap<Window, Reservation> reservations = new TreeMap<>(Windows.BY_END);
    private final Set<Reservation> changedCommitments = new LinkedHashSet<>();
    private final Map<Participation, SharedClaim> claimByRound = new HashMap<>();
    private final NavigableSet<SharedClaim> claims = new TreeSet<>(SharedClaim.LARGEST_FIRST);
    private Capacity capacity = new Capacity(ResourceTerms.getDefaultInstance());
    /** An upper bound that only shortens searches. */
    private long longestWindowMillis;

    private long prunedUntilMillis;

    Holdings(long prunedUntilMillis) {
        this.prunedUntilMillis = prunedUntilMillis;
    }

    void setTerms(ResourceTerms terms) {
        capacity = createCapacity(terms, /* withDeclined= */ true);
    }

    /** Returns what {@code terms} would leave beside the current holdings. */
    Capacity createCapacity(ResourceTerms terms, boolean withDeclined) {
        Capacity result = new Capacity(terms);
        for (Reservation reservation : reservations.values()) {
            long committedKw = reservation.committedKw - (withDeclined ? 0 : reservation.declinedKw);
            result.add(reservation.window, committedKw + reservation.firmKw, 0);
        }
        claims.forEach(claim -> result.add(claim.round.getWindow(), 0, claim.lockedKw));
        return result;
    }

    void restoreCommitment(CommitmentRow row) {
        Reservation reservation = getReservation(row.getWindow());
        reservation.committedKw = row.getCommittedKw();
        reservation.declinedKw = row.getDeclinedKw();
        reservation.namedRounds.addAll(row.getRoundsList());
        capacity.add(row.getWindow(), row.getCommittedKw(), 0);
    }

    /** Accounts for a pledge's change from {@code before}, which is null for a new pledge, to {@code after}. */
    void updatePledge(PledgeHandle pledge, @Nullable PledgeRecord before, PledgeRecord after) {
        boolean wasLive = before != null && PledgeRecords.isLive(before);
        boolean isLive = PledgeRecords.isLive(after);
        long heldKw = (isLive ? after.getHeldKw() : 0) - (before != null && wasLive ? before.getHeldKw() : 0);
        long lockedKw = getLockedKw(after) - (before == null ? 0 : getLockedKw(before));
        if (wasLive == isLive && heldKw == 0 && lockedKw == 0) {
            return;
        }
        // Only a live pledge is committed, by the change that ends its life.
        long committedKw = after.getResolution().getCommittedKw();
        if (PledgeRecords.isShared(after)) {
            if (committedKw != 0) {
                addCommitment(getReservation(pledge.getWindow()), pledge, committedKw);
            }
            updateClaim(pledge, isLive, heldKw, lockedKw);
            capacity.add(pledge.getWindow(), committedKw, lockedKw);
        } else {
            Reservation reservation = getReservation(pledge.getWindow());
            if (committedKw != 0) {
                addCommitment(reservation, pledge, committedKw);
            }
            updateFirmHold(reservation, pledge, isLive, heldKw);
            capacity.add(pledge.getWindow(), committedKw + heldKw, 0);
        }
    }

    /** A declined commitment stays consumed for other rounds; it only stops preventing a lower capacity. */
    void declineCommitment(Window window, long kw) {
        Reservation reservation = reservations.get(window);
        if (reservation != null && reservation.committedKw > 0) {
            reservation.declinedKw += kw;
            changedCommitments.add(reservation);
        }
    }

    /**
     * Forgets the commitments that ended by {@code horizonMillis} and that no live pledge competes with. Returns whether
     * any was forgotten.
     */
    boolean pruneCommitments(long horizonMillis) {
        if (reservations.isEmpty() || reservations.firstKey().getEndMillis() > horizonMillis) {
            return false;
        }
        long cutoffMillis = capacity.getConflictSpan(Windows.create(horizonMillis, horizonMillis + 1))
                .getStartMillis();
        // A pledge whose home is cut off stays live after its window, and must not retain every later commitment.
        Queue<Window> liveSpans = listLiveSpans();
        long liveUntilMillis = Long.MIN_VALUE;
        boolean pruned = false;
        for (Iterator<Reservation> iterator = reservations.values().iterator(); iterator.hasNext(); ) {
            Reservation reservation = iterator.next();
            long endMillis = reservation.window.getEndMillis();
            if (endMillis > cutoffMillis) {
                break;
            }
            while (!liveSpans.isEmpty() && liveSpans.element().getStartMillis() < endMillis) {
                liveUntilMillis = Math.max(liveUntilMillis, liveSpans.remove().getEndMillis());
            }
            if (liveUntilMillis > reservation.window.getStartMillis()) {
                continue;
            }
            iterator.remove();
            capacity.add(reservation.window, -reservation.committedKw, 0);
            reservation.committedKw = 0;
            changedCommitments.add(reservation);
            prunedUntilMillis = Math.max(
                    prunedUntilMillis,
                    capacity.getConflictSpan(reservation.window).getEndMillis());
            pruned = true;
        }
        return pruned;
    }

    void captureCommitments(String resourceId, List<RowSource> sources) {
        changedCommitments.forEach(reservation -> sources.add(reservation.captureCommitment(resourceId)));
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
        return reservations.values();
    }

    /** Returns the claims, largest first. */
    Collection<SharedClaim> getClaims() {
        return claims;
    }

    @Nullable
    SharedClaim findClaim(Participation round) {
        return claimByRound.get(round);
    }

    /** Returns the ids of a few rounds that have committed or firm capacity in {@code span}. */
    List<String> listReservingRoundIds(Window span) {
        Set<String> roundIds = new LinkedHashSet<>();
        Window lastBeforeSpan = Windows.create(Long.MAX_VALUE, span.getStartMillis());
        for (Reservation reservation :
                reservations.tailMap(lastBeforeSpan, false).values()) {
            if (roundIds.size() >= Holders.MAX_NAMED_ROUNDS
                    || reservation.window.getEndMillis() - longestWindowMillis >= span.getEndMillis()) {
                break;
            }
            if (Windows.overlap(reservation.window, span)) {
                reservation.namedRounds.forEach(round -> roundIds.add(round.getRoundId()));
                reservation.firmPledges.stream()
                        .limit(Holders.MAX_NAMED_ROUNDS)
                        .forEach(pledge -> roundIds.add(pledge.round().getId()));
            }
        }
        return roundIds.stream().limit(Holders.MAX_NAMED_ROUNDS).toList();
    }

    /** Returns the ids of a few rounds that have a matching claim, committed capacity or firm capacity in {@code span}. */
    List<String> listHolderIds(Window span, Predicate<SharedClaim> claimFilter) {
        Stream<String> claiming = claims.stream()
                .filter(claim -> claimFilter.test(claim) && Windows.overlap(claim.round.getWindow(), span))
                .map(claim -> claim.round.getId());
        return Stream.concat(listReservingRoundIds(span).stream(), claiming)
                .distinct()
                .limit(Holders.MAX_NAMED_ROUNDS)
                .toList();
    }

    /** Returns the conflict span of each window that has a live pledge, earliest start first. */
    private Queue<Window> listLiveSpans() {
        Queue<Window> spans = new PriorityQueue<>(Comparator.comparingLong(Window::getStartMillis));
        for (Reservation reservation : reservations.values()) {
            if (!reservation.firmPledges.isEmpty()) {
                spans.add(capacity.getConflictSpan(reservation.window));
            }
        }
        claims.forEach(claim -> spans.add(capacity.getConflictSpan(claim.round.getWindow())));
        return spans;
    }

    private void addCommitment(Reservation reservation, PledgeHandle pledge, long kw) {
        reservation.addCommitment(pledge.round().getId(), kw);
        changedCommitments.add(reservation);
    }

    private void updateFirmHold(Reservation reservation, PledgeHandle pledge, boolean isLive, long heldKw) {
        reservation.firmKw += heldKw;
        if (isLive) {
            reservation.firmPledges.add(pledge);
        } else {
            reservation.firmPledges.remove(pledge);
            if (reservation.firmPledges.isEmpty() && reservation.committedKw == 0) {
                reservations.remove(reservation.window);
            }
        }
    }

    private void updateClaim(PledgeHandle pledge, boolean isLive, long heldKw, long lockedKw) {
        SharedClaim claim = claimByRound.computeIfAbsent(pledge.round(), SharedClaim::new);
        claim.lockedKw += lockedKw;
        if (heldKw == 0 && lockedKw != 0) {
            // Only the lock changed, which does not affect the claim's position.
            return;
        }
        if (!claim.pledges.isEmpty()) {
            claims.remove(claim);
        }
        claim.sharedKw += heldKw;
        if (isLive) {
            claim.pledges.add(pledge);
        } else {
            claim.pledges.remove(pledge);
        }
        if (claim.pledges.isEmpty()) {
            claimByRound.remove(pledge.round());
        } else {
            claims.add(claim);
        }
    }

    private Reservation getReservation(Window window) {
        longestWindowMillis = Math.max(longestWindowMillis, window.getEndMillis() - window.getStartMillis());
        return reservations.computeIfAbsent(window, Reservation::new);
    }

    private static long getLockedKw(PledgeRecord pledge) {
        return PledgeRecords.isLocked(pledge) ? pledge.getTerms().getKw() : 0;
    }
}
