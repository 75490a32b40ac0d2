package dev.troth.core.round;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTimerRow;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The timers of {@link WarningRules} and {@link OwnerMonitor}. A settled round leaves memory, and is read again if its timer fires. */
public final class WarningScheduler {
    private final EventLog log;
    private final ActorTable<RoundActor> rounds;
    private final Consumer<RoundActor> evaluator;
    private final BiConsumer<RoundActor, RoundEvent> recorder;
    private final StoredTimers timers = new StoredTimers(Table.WARNING_TIMER);
    private final OwnerMonitor owners;
    private final RoundPreloader preloader;

    WarningScheduler(
            StateReader store,
            EventLog log,
            PeerProbes probes,
            ActorTable<RoundActor> rounds,
            Consumer<RoundActor> evaluator,
            BiConsumer<RoundActor, RoundEvent> recorder) {
        this.log = log;
        this.rounds = rounds;
        this.evaluator = evaluator;
        this.recorder = recorder;
        owners = new OwnerMonitor(store, probes, rounds, recorder);
        preloader = new RoundPreloader(rounds, owners);
        Table.WARNING_TIMER.scanRows(store, RoundTimerRow.parser(), timers::restoreTimer);
    }

    /** Requires that the round has applied {@code event}. */
    void updateTimer(RoundActor round, RoundEvent event) {
        Assurance assurance = round.findAssurance();
        if (assurance == null || event.hasWarningSent()) {
            return;
        }
        if (event.hasDecided() && log.getRules().has(Feature.OWNER_MONITORING)) {
            owners.addRound(round, log.getRules().has(Feature.SHARED_MONITORING_ROWS));
        }
        if (assurance.mayWarn()
                || !WarningRules.findAwaitedStandbyOwners(round, log.getRules()).isEmpty()) {
            long dueMillis = WarningRules.getEvaluationMillis(round, log.getRules(), log.getTimeMillis());
            StoredTimers.Timer previous = timers.findTimer(round.getId());
            // The wait of a notice moves the timeout when it begins and when it ends.
            if (previous != null
                    && log.getRules().has(Feature.STANDBY_WAIT_WARNINGS)
                    && (previous.dueMillis() > dueMillis
                            || previous.dueMillis() < WarningRules.getTimeoutMillis(round, log.getRules()))) {
                timers.removeTimer(round.getId());
            }
            timers.addTimer(new StoredTimers.Timer(dueMillis, round.getId()));
        } else {
            timers.removeTimer(round.getId());
        }
    }

    /** Monitors the owners, and sends the warnings that are due. Each step ends when its cost reaches {@code workLimit}. */
    public void fireTimers(long workLimit) {
        owners.fireTimers(log.getTimeMillis(), workLimit);
        long work = 0;
        StoredTimers.Timer timer;
        while (work < workLimit && (timer = timers.pollDue(log.getTimeMillis())) != null) {
            RoundActor round = Objects.requireNonNull(rounds.find(timer.roundId()));
            if (round.getSettlement().isNoticeDue()) {
                // A notice that need not wait for standby cancels its pledges before the warning omits them.
                evaluator.accept(round);
            }
            RoundEvent event = WarningRules.decideWarning(round, log.getRules(), log.getTimeMillis());
            if (event != null) {
                recorder.accept(round, event);
            }
            work += RoundScheduler.EVALUATION_COST + round.getPledges().estimateSolverWork();
        }
    }

    void endBlock() {
        owners.storeNewRows();
    }

    /** See {@link RoundPreloader#runStep}. */
    public boolean preloadRounds(long nowMillis, LongSupplier maxBytes) {
        return preloader.runStep(nowMillis, maxBytes);
    }

    public long getNextTimerMillis(long lastBlockMillis) {
        return Math.min(timers.getNextDueMillis(), owners.getNextTimerMillis(lastBlockMillis));
    }

    public long getChargedBytes() {
        return timers.getChargedBytes() + owners.getChargedBytes();
    }

    public void captureChanges(List<RowSource> sources) {
        timers.captureChanges(sources);
        owners.captureChanges(sources);
    }
}
