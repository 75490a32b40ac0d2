package dev.troth.core.actor;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** At most one timer per actor, in (due time, id) order. Due times derive from actor state, so they are not stored. */
public final class TimerQueue<T extends Actor> {
    public static final long NEVER = Long.MAX_VALUE;

    private record Key(long dueMillis, String actorId) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return dueMillis != other.dueMillis
                    ? Long.compare(dueMillis, other.dueMillis)
                    : actorId.compareTo(other.actorId);
        }
    }

    private final NavigableMap<Key, T> actors = new TreeMap<>();

    /** Replaces the actor's timer. {@link #NEVER} cancels it. */
    public void schedule(T actor, long dueMillis) {
        if (actor.timerMillis == dueMillis) {
            return;
        }
        if (actor.timerMillis != NEVER) {
            actors.remove(new Key(actor.timerMillis, actor.getId()));
        }
        actor.timerMillis = dueMillis;
        if (dueMillis != NEVER) {
            actors.put(new Key(dueMillis, actor.getId()), actor);
        }
    }

    public long getNextDueMillis() {
        return actors.isEmpty() ? NEVER : actors.firstKey().dueMillis();
    }

    /** Returns the first {@code maxCount} distinct due times after {@code timeMillis}. */
    public List<Long> listDueTimesAfter(long timeMillis, int maxCount) {
        List<Long> dueTimes = new ArrayList<>();
        Key key = actors.ceilingKey(new Key(timeMillis + 1, ""));
        for (; key != null && dueTimes.size() < maxCount; key = actors.ceilingKey(new Key(key.dueMillis() + 1, ""))) {
            dueTimes.add(key.dueMillis());
        }
        return dueTimes;
    }

    /** Removes and returns the first actor whose timer is due at {@code nowMillis}, if there is one. */
    public @Nullable T pollDue(long nowMillis) {
        if (actors.isEmpty() || getNextDueMillis() > nowMillis) {
            return null;
        }
        T actor = actors.pollFirstEntry().getValue();
        actor.timerMillis = NEVER;
        return actor;
    }

    /** Returns the first {@code maxCount} actors that are due. */
    public List<T> listDue(long nowMillis, int maxCount) {
        List<T> due = new ArrayList<>(maxCount);
        for (T actor : actors.values()) {
            if (actor.timerMillis > nowMillis || due.size() == maxCount) {
                break;
            }
            due.add(actor);
        }
        return due;
    }

    /** Returns the last {@code maxCount} actors that are due, in the queue's order, without those of the first due time. */
    public List<T> listRecentlyDue(long nowMillis, long maxCount) {
        long firstMillis = getNextDueMillis();
        List<T> recent = new ArrayList<>();
        // A stream would first count the whole range.
        for (T actor : actors.headMap(new Key(nowMillis + 1, ""), false)
                .descendingMap()
                .values()) {
            if (actor.timerMillis == firstMillis || recent.size() >= maxCount) {
                break;
            }
            recent.add(actor);
        }
        return recent.reversed();
    }
}
