package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.LockState;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The shared pledges of one resource that wait for, watch or hold a lock, each in priority order. */
final class LockQueue {
    final NavigableSet<OwnPledge> waiters = new TreeSet<>(OwnPledge.PRIORITY);
    final NavigableSet<OwnPledge> subscribers = new TreeSet<>(OwnPledge.PRIORITY);
    /** The holders that have not been recalled yet. */
    final NavigableSet<OwnPledge> recallable = new TreeSet<>(OwnPledge.PRIORITY);

    /** The holders that their homes will commit. */
    final NavigableSet<OwnPledge> precommitted = new TreeSet<>(OwnPledge.PRIORITY);

    /** The sum of the first two sizes. Every event of the resource reads it. */
    private int requestCount;

    void movePledge(OwnPledge pledge, LockState before, LockState after) {
        Set<OwnPledge> source = findSet(before);
        if (source != null) {
            source.remove(pledge);
        }
        Set<OwnPledge> destination = findSet(after);
        if (destination != null) {
            destination.add(pledge);
        }
        requestCount = waiters.size() + subscribers.size();
    }

    int getRequestCount() {
        return requestCount;
    }

    /** Returns when the next waiter becomes a subscriber. */
    long getDueMillis() {
        return waiters.stream()
                .mapToLong(waiter -> waiter.getQueuedUntilMillis())
                .min()
                .orElse(TimerQueue.NEVER);
    }

    private @Nullable Set<OwnPledge> findSet(LockState state) {
        return switch (state) {
            case LOCK_STATE_QUEUED -> waiters;
            case LOCK_STATE_SUBSCRIBED -> subscribers;
            case LOCK_STATE_LOCKED -> recallable;
            case LOCK_STATE_PRECOMMITTED -> precommitted;
            default -> null;
        };
    }
}
