package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_LOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_QUEUED;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.Window;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * The shared pledges of one resource that wait for, watch or hold a lock. The requests are indexed so that a {@link
 * LockPass} visits only those whose state it changes, and one more for each window. The keys are fields of the pledges,
 * so a pledge must be removed before an event changes its lock state, and added again afterwards.
 */
final class LockQueue {
    private static final Comparator<OwnPledge> BY_KW =
            Comparator.comparingLong(OwnPledge::getKw).thenComparing(OwnPledge.PRIORITY);
    private static final Comparator<OwnPledge> BY_EXPIRY =
            Comparator.comparingLong(OwnPledge::getQueuedUntilMillis).thenComparing(OwnPledge.PRIORITY);

    /** Of every resource that has never had a lock or a request. It never changes. */
    static final LockQueue NONE = new LockQueue();

    /** The requests for exactly one window. */
    static final class Requests {
        final Window window;
        final NavigableSet<OwnPledge> waiters = new TreeSet<>(OwnPledge.PRIORITY);
        final NavigableSet<OwnPledge> waitersByKw = new TreeSet<>(BY_KW);
        final NavigableSet<OwnPledge> subscribersByKw = new TreeSet<>(BY_KW);

        /** The sum over {@link #waiters}. */
        long waitingKw;

        private Requests(Window window) {
            this.window = window;
        }
    }

    /** The holders that have not been recalled yet, in priority order. */
    final NavigableSet<OwnPledge> recallable = new TreeSet<>(OwnPledge.PRIORITY);

    /** The holders that their homes will commit, in priority order. */
    final NavigableSet<OwnPledge> precommitted = new TreeSet<>(OwnPledge.PRIORITY);

    private final NavigableMap<Window, Requests> requestsByWindow = new TreeMap<>(Windows.BY_END);
    private final NavigableSet<OwnPledge> waitersByExpiry = new TreeSet<>(BY_EXPIRY);

    void add(OwnPledge pledge) {
        updateSets(pledge, Set::add, pledge.getKw());
    }

    void remove(OwnPledge pledge) {
        updateSets(pledge, Set::remove, -pledge.getKw());
    }

    boolean hasRequests() {
        return !requestsByWindow.isEmpty();
    }

    int getWindowCount() {
        return requestsByWindow.size();
    }

    /** Returns a copy, in the order of {@link Windows#BY_END}. An element follows later changes until it is empty. */
    List<Requests> listRequests() {
        return List.copyOf(requestsByWindow.values());
    }

    /** Returns when the next waiter becomes a subscriber. */
    long getDueMillis() {
        return waitersByExpiry.isEmpty() ? TimerQueue.NEVER : getFirstToExpire().getQueuedUntilMillis();
    }

    /** Requires a waiter. */
    OwnPledge getFirstToExpire() {
        return waitersByExpiry.first();
    }

    private void updateSets(OwnPledge pledge, BiConsumer<Set<OwnPledge>, OwnPledge> update, long addedKw) {
        if (pledge.getLockState() == LOCK_STATE_LOCKED) {
            update.accept(recallable, pledge);
        } else if (pledge.isPrecommitted()) {
            update.accept(precommitted, pledge);
        } else if (pledge.isRequestingLock()) {
            Requests requests = requestsByWindow.computeIfAbsent(pledge.getWindow(), Requests::new);
            if (pledge.getLockState() == LOCK_STATE_QUEUED) {
                update.accept(requests.waiters, pledge);
                requests.waitingKw += addedKw;
                update.accept(requests.waitersByKw, pledge);
                update.accept(waitersByExpiry, pledge);
            } else {
                update.accept(requests.subscribersByKw, pledge);
            }
            if (requests.waiters.isEmpty() && requests.subscribersByKw.isEmpty()) {
                requestsByWindow.remove(requests.window);
            }
        }
    }
}
