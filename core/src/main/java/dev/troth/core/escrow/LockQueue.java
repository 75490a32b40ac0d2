package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.LockState;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The shared pledges of one resource that wait for, watch or hold a lock, each in priority order. */
final class LockQueue {
    final NavigableSet<PledgeHandle> waiters = new TreeSet<>(PledgeHandle.PRIORITY);
    final NavigableSet<PledgeHandle> subscribers = new TreeSet<>(PledgeHandle.PRIORITY);
    /** The holders that have not been recalled yet. */
    final NavigableSet<PledgeHandle> recallable = new TreeSet<>(PledgeHandle.PRIORITY);

    void movePledge(PledgeHandle pledge, LockState before, LockState after) {
        Set<PledgeHandle> source = findSet(before);
        if (source != null) {
            source.remove(pledge);
        }
        Set<PledgeHandle> destination = findSet(after);
        if (destination != null) {
            destination.add(pledge);
        }
    }

    int getRequestCount() {
        return waiters.size() + subscribers.size();
    }

    /** Returns when the next waiter becomes a subscriber. */
    long getDueMillis() {
        return waiters.stream()
                .mapToLong(waiter -> waiter.getRecord().getQueuedUntilMillis())
                .min()
                .orElse(TimerQueue.NEVER);
    }

    private @Nullable Set<PledgeHandle> findSet(LockState state) {
        return switch (state) {
            case LOCK_STATE_QUEUED -> waiters;
            case LOCK_STATE_SUBSCRIBED -> subscribers;
            case LOCK_STATE_LOCKED -> recallable;
            default -> null;
        };
    }
}
