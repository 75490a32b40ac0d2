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
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What rounds have of one resource, by window and by round. Apart from commitments, it derives from the live pledges. */
final class Holdings {
    private static final int RECENT_RESERVATION_COUNT = 16;

    private final PledgeLinks links;
    private final NavigableMap<Window, Reservation> reservations = new TreeMap<>(Windows.BY_END);
    /** A direct-mapped cache of {@link #reservations}. */
    private final @Nullable Reservation[] recentReservations = new Reservation[RECENT_RESERVATION_COUNT];

    private final List<Reservation> changedCommitments = new ArrayList<>();
    private final SharedClaims claims;
    private int sharedPledgeCount;
    private Capacity capacity = new Capacity(ResourceTerms.getDefaultInstance());
    /** An upper bound that only shortens searches. */
    private long longestWindowMillis;

    private long prunedUntilMillis;

    Holdings(long prunedUntilMillis, PledgeLinks links) {
        this.links = links;
        claims = new SharedClaims(links);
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
        getClaims().forEach(claim -> result.add(claim.round.getWindow(), 0, claim.lockedKw));
        return result;
    }

    void restoreCommitment(CommitmentRow row) {
        getReservation(row.getWindow()).restoreCommitment(row);
        capacity.add(row.getWindow(), row.getCommittedKw(), 0);
    }

    /** Accounts for a change to {@code pledge}. */
    void updatePledge(OwnPledge pledge, OwnPledge.Contribution before, OwnPledge.Contribution after) {
        long heldKw = after.heldKw() - before.heldKw();
        long lockedKw = after.lockedKw() - before.lockedKw();
        if (before.live() == after.live() && heldKw == 0 && lockedKw == 0) {
            return;
        }
        // Only a live pledge is committed, by the change that ends its life.
        long committedKw = pledge.getCommittedKw();
        if (pledge.isShared()) {
            if (committedKw != 0) {
                addCommitment(getReservation(pledge.getWindow()), pledge, committedKw);
            }
            sharedPledgeCount += (after.live() ? 1 : 0) - (before.live() ? 1 : 0);
            claims.updatePledge(pledge, after.live(), heldKw, lockedKw);
            capacity.add(pledge.getWindow(), committedKw, lockedKw);
        } else {
            Reservation reservation = getReservation(pledge.getWindow());
            if (committedKw != 0) {
                addCommitment(reservation, pledge, committedKw);
            }
            updateFirmHold(reservation, pledge, after.live(), heldKw);
            capacity.add(pledge.getWindow(), committedKw + heldKw, 0);
        }
    }

    /** A declined commitment stays consumed for other rounds; it only stops preventing a lower capacity. */
    void declineCommitment(Window window, long kw) {
        Reservation reservation = reservations.get(window);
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
            evictRecent(reservation);
            capacity.add(reservation.window, -reservation.committedKw, 0);
            reservation.committedKw = 0;
            markChanged(reservation);
            prunedUntilMillis = Math.max(
                    prunedUntilMillis,
                    capacity.getConflictSpan(reservation.window).getEndMillis());
            pruned = true;
        }
        return pruned;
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
        return reservations.values();
    }

    /** Prefetches what a change to a firm pledge in {@code window} reads. */
    void prefetchWindow(Window window, Prefetcher prefetcher) {
        Reservation reservation = recentReservations[Windows.getCacheSlot(window, RECENT_RESERVATION_COUNT)];
        prefetcher.touch(reservation == null ? 0 : reservation.firmKw);
    }

    boolean hasClaims() {
        return sharedPledgeCount > 0;
    }

    /** Returns the claims, largest first. */
    Collection<SharedClaim> getClaims() {
        return claims.listLargestFirst();
    }

    @Nullable
    SharedClaim findClaim(Participation round) {
        return claims.find(round);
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
                reservation.getNamedRounds().forEach(round -> roundIds.add(round.roundId()));
                reservation
                        .streamPledges()
                        .limit(Holders.MAX_NAMED_ROUNDS)
                        .forEach(pledge -> roundIds.add(pledge.getRound().getId()));
            }
        }
        return roundIds.stream().limit(Holders.MAX_NAMED_ROUNDS).toList();
    }

    /** Returns the ids of a few rounds that have a matching claim, committed capacity or firm capacity in {@code span}. */
    List<String> listHolderIds(Window span, Predicate<SharedClaim> claimFilter) {
        Stream<String> claiming = getClaims().stream()
                .filter(claim -> claimFilter.test(claim) && Windows.overlap(claim.round.getWindow(), span))
                .map(claim -> claim.round.getId());
        return listHolderIds(span, claiming);
    }

    /** Returns the ids of a few rounds that have committed or firm capacity in {@code span}, or are in {@code otherIds}. */
    List<String> listHolderIds(Window span, Stream<String> otherIds) {
        return Stream.concat(listReservingRoundIds(span).stream(), otherIds)
                .distinct()
                .limit(Holders.MAX_NAMED_ROUNDS)
                .toList();
    }

    /** Returns the conflict span of each window that has a live pledge, earliest start first. */
    private Queue<Window> listLiveSpans() {
        Queue<Window> spans = new PriorityQueue<>(Comparator.comparingLong(Window::getStartMillis));
        for (Reservation reservation : reservations.values()) {
            if (reservation.hasPledges()) {
                spans.add(capacity.getConflictSpan(reservation.window));
            }
        }
        getClaims().forEach(claim -> spans.add(capacity.getConflictSpan(claim.round.getWindow())));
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
            evictRecent(reservation);
        }
    }

    private Reservation getReservation(Window window) {
        int slot = Windows.getCacheSlot(window, RECENT_RESERVATION_COUNT);
        Reservation reservation = recentReservations[slot];
        if (reservation == null || !Windows.isSame(reservation.window, window)) {
            longestWindowMillis = Math.max(longestWindowMillis, window.getEndMillis() - window.getStartMillis());
            reservation = reservations.computeIfAbsent(window, _ -> new Reservation(window, links));
            recentReservations[slot] = reservation;
        }
        return reservation;
    }

    private void evictRecent(Reservation reservation) {
        recentReservations[Windows.getCacheSlot(reservation.window, RECENT_RESERVATION_COUNT)] = null;
    }

    private void markChanged(Reservation reservation) {
        if (!reservation.changed) {
            reservation.changed = true;
            changedCommitments.add(reservation);
        }
    }
}
