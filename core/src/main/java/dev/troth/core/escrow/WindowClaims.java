package dev.troth.core.escrow;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The claims on one resource for exactly one window. Only firm pledges, refusals and views need them in order, so a
 * changed claim is sorted on the next such read, and a resource with only shared pledges rarely sorts. The order is
 * total, so no result depends on when that happens.
 */
final class WindowClaims extends WindowMap.Node<WindowClaims> {
    /**
     * Largest first. Equal amounts are common, so ties go to the hash of the round's id before they go to the id. The
     * language specification fixes {@link String#hashCode}, so the order is the same on every replica.
     */
    record Rank(long sharedKw, int roundIdHash, String roundId) implements Comparable<Rank> {
        @Override
        public int compareTo(Rank other) {
            int order = Long.compare(other.sharedKw, sharedKw);
            if (order == 0) {
                order = Integer.compare(roundIdHash, other.roundIdHash);
            }
            return order != 0 ? order : roundId.compareTo(other.roundId);
        }
    }

    /** Bounds the sorting that one read or firm pledge has to do. */
    private static final int MAX_UNSORTED_COUNT = 1_024;

    /** The sum over all rounds. */
    long heldKw;

    long lockedKw;
    /** A part of {@link #lockedKw}. */
    long precommittedKw;

    // Each claim is in exactly one of these.
    private final NavigableMap<Rank, SharedClaim> sorted = new TreeMap<>();
    private final List<SharedClaim> unsorted = new ArrayList<>();
    /** The sorted claims that have several pledges, and can therefore fit in part. */
    private final NavigableMap<Rank, SharedClaim> divisible = new TreeMap<>();

    WindowClaims(Window window) {
        super(window);
    }

    boolean isEmpty() {
        return unsorted.isEmpty() && sorted.isEmpty();
    }

    void add(SharedClaim claim) {
        if (unsorted.size() >= MAX_UNSORTED_COUNT) {
            sort();
        }
        claim.unsortedIndex = unsorted.size();
        unsorted.add(claim);
    }

    void remove(SharedClaim claim) {
        if (claim.rank != null) {
            sorted.remove(claim.rank);
            divisible.remove(claim.rank);
            claim.rank = null;
            return;
        }
        SharedClaim last = unsorted.getLast();
        last.unsortedIndex = claim.unsortedIndex;
        unsorted.set(claim.unsortedIndex, last);
        unsorted.removeLast();
    }

    /** Call it after the amount or the number of pledges of {@code claim} has changed. */
    void markUnsorted(SharedClaim claim) {
        if (claim.rank != null) {
            remove(claim);
            add(claim);
        }
    }

    /** The order differs between replicas. */
    void visitClaims(Consumer<SharedClaim> visitor) {
        unsorted.forEach(visitor);
        if (!sorted.isEmpty()) {
            sorted.values().forEach(visitor);
        }
    }

    SequencedCollection<SharedClaim> listLargestFirst() {
        sort();
        return sorted.sequencedValues();
    }

    long getLargestKw() {
        sort();
        return sorted.firstKey().sharedKw();
    }

    /** Returns the largest {@link ProtectedClaims#computeKw}. */
    long getLargestFittingKw(long unreservedKw, Rules rules) {
        sort();
        Rank firstFitting = new Rank(unreservedKw, Integer.MIN_VALUE, "");
        Rank largestWhole = sorted.ceilingKey(firstFitting);
        long largestKw = largestWhole == null ? 0 : largestWhole.sharedKw();
        for (SharedClaim claim : listDivisibleAbove(unreservedKw)) {
            largestKw = Math.max(largestKw, ProtectedClaims.computeKw(claim.listHeldKw(), unreservedKw, rules));
        }
        return largestKw;
    }

    /** Returns the work of {@link #getLargestFittingKw}, or any amount above {@code limit}. */
    long estimateFittingWork(long unreservedKw, long limit, Rules rules) {
        sort();
        long work = 0;
        for (SharedClaim claim : divisible.values()) {
            if (claim.sharedKw <= unreservedKw || work > limit) {
                break;
            }
            work += claim.estimateFittingWork()
                    + ProtectedClaims.estimateSearchWork(claim.pledgeCount, unreservedKw, rules);
        }
        return work;
    }

    /** Returns the claims that have several pledges, and exceed {@code limitKw}. */
    Collection<SharedClaim> listDivisibleAbove(long limitKw) {
        sort();
        return divisible
                .headMap(new Rank(limitKw, Integer.MIN_VALUE, ""), false)
                .values();
    }

    /** Returns whether some claim has several pledges. */
    boolean hasDivisibleClaim() {
        sort();
        return !divisible.isEmpty();
    }

    private void sort() {
        if (unsorted.isEmpty()) {
            return;
        }
        for (SharedClaim claim : unsorted) {
            claim.rank = new Rank(claim.sharedKw, claim.round.getId().hashCode(), claim.round.getId());
            sorted.put(claim.rank, claim);
            if (claim.pledgeCount > 1) {
                divisible.put(claim.rank, claim);
            }
        }
        unsorted.clear();
    }
}
