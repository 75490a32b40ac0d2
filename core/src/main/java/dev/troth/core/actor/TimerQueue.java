package dev.troth.core.actor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * At most one timer per actor, in (due time, id) order. Due times derive from actor state, so they are not stored.
 *
 * <p>It is a binary heap in which each actor knows its index, because {@link java.util.PriorityQueue} removes in linear
 * time. The due times have an array of their own, so that a comparison reads an actor only to break a tie.
 */
public final class TimerQueue<T extends Actor> {
    public static final long NEVER = Long.MAX_VALUE;
    static final int NOT_SCHEDULED = -1;

    private final List<T> actors = new ArrayList<>();
    private long[] dueTimesMillis = new long[16];

    /** Replaces the actor's timer. {@link #NEVER} cancels it. */
    public void schedule(T actor, long dueMillis) {
        int index = actor.timerIndex;
        if (index == NOT_SCHEDULED) {
            if (dueMillis != NEVER) {
                add(actor, dueMillis);
            }
        } else if (dueMillis == NEVER) {
            remove(actor);
        } else if (dueMillis != dueTimesMillis[index]) {
            sift(index, actor, dueMillis);
        }
    }

    public long getNextDueMillis() {
        return actors.isEmpty() ? NEVER : dueTimesMillis[0];
    }

    /** Removes and returns the first actor whose timer is due at {@code nowMillis}, if there is one. */
    public @Nullable T pollDue(long nowMillis) {
        if (actors.isEmpty() || dueTimesMillis[0] > nowMillis) {
            return null;
        }
        T actor = actors.getFirst();
        remove(actor);
        return actor;
    }

    private void add(T actor, long dueMillis) {
        if (actors.size() == dueTimesMillis.length) {
            dueTimesMillis = Arrays.copyOf(dueTimesMillis, 2 * dueTimesMillis.length);
        }
        actors.add(actor);
        sift(actors.size() - 1, actor, dueMillis);
    }

    private void remove(T actor) {
        T last = actors.removeLast();
        if (actor.timerIndex < actors.size()) {
            sift(actor.timerIndex, last, dueTimesMillis[actors.size()]);
        }
        actor.timerIndex = NOT_SCHEDULED;
    }

    /** Overwrites the entry at {@code startIndex} with a timer, and moves that up or down to restore the heap order. */
    private void sift(int startIndex, T actor, long dueMillis) {
        int index = startIndex;
        while (index > 0 && !isEarlier((index - 1) / 2, actor, dueMillis)) {
            index = moveEntry((index - 1) / 2, index);
        }
        for (int child = 2 * index + 1; child < actors.size(); child = 2 * index + 1) {
            if (child + 1 < actors.size() && isEarlier(child + 1, actors.get(child), dueTimesMillis[child])) {
                child++;
            }
            if (!isEarlier(child, actor, dueMillis)) {
                break;
            }
            index = moveEntry(child, index);
        }
        setEntry(index, actor, dueMillis);
    }

    private boolean isEarlier(int index, T actor, long dueMillis) {
        return dueTimesMillis[index] == dueMillis
                ? actors.get(index).getId().compareTo(actor.getId()) < 0
                : dueTimesMillis[index] < dueMillis;
    }

    /** Returns {@code source}, which is now vacant. */
    private int moveEntry(int source, int target) {
        setEntry(target, actors.get(source), dueTimesMillis[source]);
        return source;
    }

    private void setEntry(int index, T actor, long dueMillis) {
        actors.set(index, actor);
        dueTimesMillis[index] = dueMillis;
        actor.timerIndex = index;
    }
}
