package dev.troth.core.actor;

import dev.troth.core.store.RowSource;
import dev.troth.proto.LogHead;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At most one timer per actor, in (due time, id) order. Due times derive from actor state, so they are not stored. */
public final class TimerQueue<T extends Actor> {
    public static final long NEVER = Long.MAX_VALUE;

    /** Precedes every actor with the same due time. */
    private static final class SearchBound extends Actor {
        SearchBound(long dueMillis) {
            super("", LogHead.getDefaultInstance());
            timerMillis = dueMillis;
        }

        @Override
        public void captureChanges(List<RowSource> sources) {}
    }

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

    /** Returns the due times of the first {@code maxCount} timers, in ascending order. */
    public long[] listDueMillis(int maxCount) {
        long[] dueMillis = new long[Math.min(maxCount, actors.size())];
        Iterator<T> ascending = actors.iterator();
        Arrays.setAll(dueMillis, _ -> ascending.next().timerMillis);
        return dueMillis;
    }

    /** Returns the last actor whose timer is after {@code afterMillis} and due at {@code nowMillis}, if there is one. */
    @SuppressWarnings("unchecked") // The comparator takes any actor, and the bound is not stored.
    public @Nullable T findLastDue(long afterMillis, long nowMillis) {
        T actor = actors.lower((T) new SearchBound(nowMillis + 1));
        return actor != null && actor.timerMillis > afterMillis ? actor : null;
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
