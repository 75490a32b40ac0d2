package dev.troth.core.actor;

import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.proto.RoundTimerRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At most one timer per round, in (due time, id) order. Each is a row, so its round can leave memory meanwhile. */
public final class StoredTimers {
    /** An entry in each collection, and a round id of the maximum length. */
    private static final long BYTES_PER_TIMER = 320;

    private static final int MAX_UNSORTED_COUNT = 4_096;

    /** The fields are those of {@link RoundTimerRow}. */
    public record Timer(long dueMillis, String roundId, long startMillis) {
        public Timer(long dueMillis, String roundId) {
            this(dueMillis, roundId, 0);
        }
    }

    private final Table table;
    private final NavigableSet<Timer> timers =
            new TreeSet<>(Comparator.comparingLong(Timer::dueMillis).thenComparing(Timer::roundId));
    /** Not in {@link #timers} yet. A common deadline adds thousands, and none is due soon. */
    private final List<Timer> unsorted = new ArrayList<>();

    private long unsortedDueMillis = TimerQueue.NEVER;
    private final Map<String, Timer> timersByRound = new HashMap<>();

    /** For each round whose timer has changed since the last checkpoint, whether that checkpoint lacks its row. */
    private final Map<String, Boolean> changes = new LinkedHashMap<>();

    public StoredTimers(Table table) {
        this.table = table;
    }

    public void restoreTimer(RoundTimerRow row) {
        putTimer(new Timer(row.getDueMillis(), row.getRoundId(), row.getStartMillis()));
    }

    /** Does nothing if the round has a timer already. */
    public void addTimer(Timer timer) {
        if (!timersByRound.containsKey(timer.roundId())) {
            putTimer(timer);
            changes.putIfAbsent(timer.roundId(), true);
        }
    }

    public void removeTimer(String roundId) {
        Timer timer = timersByRound.remove(roundId);
        if (timer != null) {
            sortTimers();
            timers.remove(timer);
            changes.putIfAbsent(roundId, false);
        }
    }

    /** Removes and returns the first timer that is due at {@code nowMillis}, if there is one. */
    public @Nullable Timer pollDue(long nowMillis) {
        if (isEmpty() || getNextDueMillis() > nowMillis) {
            return null;
        }
        sortTimers();
        Timer first = timers.first();
        removeTimer(first.roundId());
        return first;
    }

    public @Nullable Timer findTimer(String roundId) {
        return timersByRound.get(roundId);
    }

    /** Returns the first {@code maxCount} timers. */
    public List<Timer> listFirst(int maxCount) {
        sortTimers();
        return timers.stream().limit(maxCount).toList();
    }

    public int size() {
        return timersByRound.size();
    }

    public boolean isEmpty() {
        return timersByRound.isEmpty();
    }

    public long getNextDueMillis() {
        return Math.min(
                unsortedDueMillis,
                timers.isEmpty() ? TimerQueue.NEVER : timers.first().dueMillis());
    }

    public long getChargedBytes() {
        return BYTES_PER_TIMER * timersByRound.size();
    }

    public void captureChanges(List<RowSource> sources) {
        changes.forEach((roundId, isNewKey) -> {
            Timer timer = timersByRound.get(roundId);
            sources.add(output -> output.accept(encodeTimer(roundId, timer).withNewKey(isNewKey)));
        });
        changes.clear();
    }

    private EncodedRow encodeTimer(String roundId, @Nullable Timer timer) {
        if (timer == null) {
            return table.encodeDeletion(roundId);
        }
        return table.encodeRow(
                RoundTimerRow.newBuilder()
                        .setRoundId(roundId)
                        .setDueMillis(timer.dueMillis())
                        .setStartMillis(timer.startMillis())
                        .build(),
                roundId);
    }

    private void putTimer(Timer timer) {
        if (unsorted.size() == MAX_UNSORTED_COUNT) {
            sortTimers();
        }
        unsorted.add(timer);
        unsortedDueMillis = Math.min(unsortedDueMillis, timer.dueMillis());
        timersByRound.put(timer.roundId(), timer);
    }

    private void sortTimers() {
        unsorted.forEach(timers::add);
        unsorted.clear();
        unsortedDueMillis = TimerQueue.NEVER;
    }
}
