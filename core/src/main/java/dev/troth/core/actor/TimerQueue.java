package dev.troth.core.actor;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At most one timer per actor, in (due time, id) order. Due times derive from actor state, so they are not stored. */
public final class TimerQueue<T extends Actor> {
    public static final long NEVER = Long.MAX_VALUE;

    private final NavigableSet<T> actors = new TreeSet<>(
            Comparator.<T>comparingLong(actor -> actor.timerMillis).thenComparing(Actor::getId));

    /** Replaces the actor's timer. {@link #NEVER} cancels it. */
    public void schedule(T actor, long dueMillis) {
        if (actor.timerMillis == dueMillis) {
            return;
        }
        if (actor.timerMillis != NEVER) {
            actors.remove(actor);
        }
        actor.timerMillis = dueMillis;
        if (dueMillis != NEVER) {
            actors.add(actor);
        }
    }

    public long getNextDueMillis() {
        return actors.isEmpty() ? NEVER : actors.first().timerMillis;
    }

    /** Removes and returns the first actor whose timer is due at {@code nowMillis}, if there is one. */
    public @Nullable T pollDue(long nowMillis) {
        if (actors.isEmpty() || actors.first().timerMillis > nowMillis) {
            return null;
        }
        T actor = actors.removeFirst();
        actor.timerMillis = NEVER;
        return actor;
    }
}
