package dev.troth.core.round;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTimerRow;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The timers of {@link WarningRules}. A settled round leaves memory, and is read again if its timer fires. */
public final class WarningScheduler {
    private final EventLog log;
    private final ActorTable<RoundActor> rounds;
    private final Consumer<RoundActor> evaluator;
    private final BiConsumer<RoundActor, RoundEvent> recorder;
    private final StoredTimers timers = new StoredTimers(Table.WARNING_TIMER);

    WarningScheduler(
            StateReader store,
            EventLog log,
            ActorTable<RoundActor> rounds,
            Consumer<RoundActor> evaluator,
            BiConsumer<RoundActor, RoundEvent> recorder) {
        this.log = log;
        this.rounds = rounds;
        this.evaluator = evaluator;
        this.recorder = recorder;
        Table.WARNING_TIMER.scanRows(store, RoundTimerRow.parser(), timers::restoreTimer);
    }

    /** Requires that the round has applied {@code event}. */
    void updateTimer(RoundActor round, RoundEvent event) {
        Assurance assurance = round.findAssurance();
        if (assurance == null || event.hasWarningSent()) {
            return;
        }
        if (assurance.mayWarn()) {
            timers.addTimer(new StoredTimers.Timer(
                    WarningRules.getEvaluationMillis(round, log.getTimeMillis()), round.getId()));
        } else {
            timers.removeTimer(round.getId());
        }
    }

    /** Sends the warnings that are due, until their cost reaches {@code workLimit}. */
    public void fireTimers(long workLimit) {
        long work = 0;
        StoredTimers.Timer timer;
        while (work < workLimit && (timer = timers.pollDue(log.getTimeMillis())) != null) {
            RoundActor round = Objects.requireNonNull(rounds.find(timer.roundId()));
            if (round.getSettlement().isNoticeDue()) {
                // A warning omits the pledges that this notice names, so it must not arrive first.
                evaluator.accept(round);
            }
            RoundEvent event = WarningRules.decideWarning(round, log.getTimeMillis());
            if (event != null) {
                recorder.accept(round, event);
            }
            work += RoundScheduler.EVALUATION_COST + round.getPledges().estimateSolverWork();
        }
    }

    public long getNextTimerMillis() {
        return timers.getNextDueMillis();
    }

    public long getChargedBytes() {
        return timers.getChargedBytes();
    }

    public void captureChanges(List<RowSource> sources) {
        timers.captureChanges(sources);
    }
}
