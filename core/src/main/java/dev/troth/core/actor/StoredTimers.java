package dev.troth.core.actor;

import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.RoundTimerRow;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At most one timer per round, in (due time, id) order. Each is a row, so its round can leave memory meanwhile. */
public final class StoredTimers {
    /** An entry in each collection, and a round id of the maximum length. */
    private static final long BYTES_PER_TIMER = 320;

    /** The fields are those of {@link RoundTimerRow}. */
    public record Timer(long dueMillis, String roundId, long startMillis) {
        public Timer(long dueMillis, String roundId) {
            this(dueMillis, roundId, 0);
        }
    }

    private final Table table;
    private final NavigableSet<Timer> timers =
            new TreeSet<>(Comparator.comparingLong(Timer::dueMillis).thenComparing(Timer::roundId));
    private final Map<String, Timer> timersByRound = new HashMap<>();
    private final Set<String> changedRoundIds = new LinkedHashSet<>();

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
            changedRoundIds.add(timer.roundId());
        }
    }

    public void removeTimer(String roundId) {
        Timer timer = timersByRound.remove(roundId);
        if (timer != null) {
            timers.remove(timer);
            changedRoundIds.add(roundId);
        }
    }

    /** Removes and returns the first timer that is due at {@code nowMillis}, if there is one. */
    public @Nullable Timer pollDue(long nowMillis) {
        if (timers.isEmpty() || getNextDueMillis() > nowMillis) {
            return null;
        }
        Timer first = timers.first();
        removeTimer(first.roundId());
        return first;
    }

    public boolean isEmpty() {
        return timers.isEmpty();
    }

    public long getNextDueMillis() {
        return timers.isEmpty() ? TimerQueue.NEVER : timers.first().dueMillis();
    }

    public long getChargedBytes() {
        return BYTES_PER_TIMER * timers.size();
    }

    public void captureChanges(List<RowSource> sources) {
        for (String roundId : changedRoundIds) {
            Timer timer = timersByRound.get(roundId);
            sources.add(output -> output.accept(
                    timer == null
                            ? table.encodeDeletion(roundId)
                            : table.encodeRow(
                                    RoundTimerRow.newBuilder()
                                            .setRoundId(roundId)
                                            .setDueMillis(timer.dueMillis())
                                            .setStartMillis(timer.startMillis())
                                            .build(),
                                    roundId)));
        }
        changedRoundIds.clear();
    }

    private void putTimer(Timer timer) {
        timers.add(timer);
        timersByRound.put(timer.roundId(), timer);
    }
}
