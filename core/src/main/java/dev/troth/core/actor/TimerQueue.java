package dev.troth.core.actor;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** At most one timer per actor, in (due time, id) order. Due times derive from actor state, so they are not stored. The suspendable timers of
 * one due time follow the others, and can be suspended together in constant time. */
public final class TimerQueue<T extends Actor> {
    public static final long NEVER = Long.MAX_VALUE;

    private record Key(long dueMillis, boolean isSuspendable, String actorId) implements Comparable<Key> {
        static Key createFirst(long dueMillis) {
            return new Key(dueMillis, /* isSuspendable= */ false, "");
        }

        @Override
        public int compareTo(Key other) {
            if (dueMillis != other.dueMillis) {
                return Long.compare(dueMillis, other.dueMillis);
            }
            return isSuspendable != other.isSuspendable
                    ? Boolean.compare(isSuspendable, other.isSuspendable)
                    : actorId.compareTo(other.actorId);
        }
    }

    private final NavigableMap<Key, T> actors = new TreeMap<>();
    private final LongPredicate isSuspended;

    public TimerQueue() {
        this(_ -> false);
    }

    /** Creates a queue whose suspendable timers are not due while {@code isSuspended} accepts their due time. */
    public TimerQueue(LongPredicate isSuspended) {
        this.isSuspended = isSuspended;
    }

    /** Replaces the actor's timer. {@link #NEVER} cancels it. */
    public void schedule(T actor, long dueMillis) {
        schedule(actor, dueMillis, /* isSuspendable= */ false);
    }

    public void schedule(T actor, long dueMillis, boolean isSuspendable) {
        if (actor.timerMillis == dueMillis && actor.isTimerSuspendable == isSuspendable) {
            return;
        }
        if (actor.timerMillis != NEVER) {
            actors.remove(new Key(actor.timerMillis, actor.isTimerSuspendable, actor.getId()));
        }
        actor.timerMillis = dueMillis;
        actor.isTimerSuspendable = isSuspendable;
        if (dueMillis != NEVER) {
            actors.put(new Key(dueMillis, isSuspendable, actor.getId()), actor);
        }
    }

    public long getNextDueMillis() {
        Key first = findFirstKey();
        return first == null ? NEVER : first.dueMillis();
    }

    /** Returns the first {@code maxCount} distinct due times after {@code timeMillis}. */
    public List<Long> listDueTimesAfter(long timeMillis, int maxCount) {
        List<Long> dueTimes = new ArrayList<>();
        Key key = actors.ceilingKey(Key.createFirst(timeMillis + 1));
        for (;
                key != null && dueTimes.size() < maxCount;
                key = actors.ceilingKey(Key.createFirst(key.dueMillis() + 1))) {
            dueTimes.add(key.dueMillis());
        }
        return dueTimes;
    }

    /** Removes and returns the first actor whose timer is due at {@code nowMillis}, if there is one. */
    public @Nullable T pollDue(long nowMillis) {
        Key first = findFirstKey();
        return first == null || first.dueMillis() > nowMillis ? null : removeTimer(first);
    }

    /** Removes and returns the first actor with a suspendable timer at {@code dueMillis}, if there is one. */
    public @Nullable T pollSuspendable(long dueMillis) {
        Key first = actors.ceilingKey(new Key(dueMillis, /* isSuspendable= */ true, ""));
        return first == null || first.dueMillis() != dueMillis ? null : removeTimer(first);
    }

    /** Returns up to {@code maxCount} actors with a timer at {@code dueMillis} that follow {@code previous}, which was just polled. */
    public List<T> listDueAfter(T previous, long dueMillis, int maxCount) {
        List<T> due = new ArrayList<>(maxCount);
        for (T actor : actors.tailMap(new Key(dueMillis, previous.isTimerSuspendable, previous.getId()))
                .values()) {
            if (actor.timerMillis != dueMillis || due.size() == maxCount) {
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
        for (T actor : actors.headMap(Key.createFirst(nowMillis + 1), false)
                .descendingMap()
                .values()) {
            if (actor.timerMillis <= firstMillis
                    || recent.size() >= maxCount
                    || (actor.isTimerSuspendable && isSuspended.test(actor.timerMillis))) {
                break;
            }
            recent.add(actor);
        }
        return recent.reversed();
    }

    private @Nullable Key findFirstKey() {
        Key key = actors.isEmpty() ? null : actors.firstKey();
        while (key != null && key.isSuspendable() && isSuspended.test(key.dueMillis())) {
            key = actors.ceilingKey(Key.createFirst(key.dueMillis() + 1));
        }
        return key;
    }

    private T removeTimer(Key key) {
        T actor = Objects.requireNonNull(actors.remove(key));
        actor.timerMillis = NEVER;
        return actor;
    }
}
