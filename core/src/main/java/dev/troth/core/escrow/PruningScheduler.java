package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.CommitmentsPruned;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Fires the resources' pruning timers, within a bound on each block's work. Due times derive from the actors' state. */
final class PruningScheduler {
    /** In the unit of {@link Pruning.Decision#work}. */
    private static final long WORK_PER_BLOCK = 4_000;

    private final NavigableSet<ResourceActor> timers =
            new TreeSet<>(Comparator.<ResourceActor>comparingLong(resource -> resource.pruningTimerMillis)
                    .thenComparingInt(ResourceActor::getNumber));

    /** Call it after each change to the commitments or the live pledges of {@code resource}. */
    void scheduleTimer(ResourceActor resource) {
        long dueMillis = Pruning.getDueMillis(resource.getHoldings().getPruning());
        if (dueMillis != resource.pruningTimerMillis) {
            timers.remove(resource);
            resource.pruningTimerMillis = dueMillis;
            if (dueMillis != TimerQueue.NEVER) {
                timers.add(resource);
            }
        }
    }

    long getNextDueMillis() {
        return timers.isEmpty() ? TimerQueue.NEVER : timers.first().pruningTimerMillis;
    }

    /** @param recorder logs and applies an event, and then calls {@link #scheduleTimer} */
    void fireTimers(long nowMillis, BiConsumer<ResourceActor, CommitmentsPruned> recorder) {
        long remainingWork = WORK_PER_BLOCK;
        while (remainingWork > 0 && getNextDueMillis() <= nowMillis) {
            ResourceActor resource = timers.first();
            Pruning.Decision decision = Pruning.decideEvent(resource.getHoldings(), nowMillis, remainingWork);
            remainingWork -= decision.work();
            recorder.accept(resource, decision.event());
        }
    }
}
