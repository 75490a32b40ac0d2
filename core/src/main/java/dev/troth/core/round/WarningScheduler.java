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
import dev.troth.protocol.Mutation;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * The timers of {@link WarningRules} and {@link OwnerMonitor}. A settled round leaves memory, and is read again if its timer fires.
 *
 * <p>A late acknowledgement only reduces a risk. Unless it is the round's last, the round therefore waits for a
 * <em>reassessment</em>, which is later the more rounds wait for one, and covers all acknowledgements until then.
 */
public final class WarningScheduler {
    private final EventLog log;
    private final ActorTable<RoundActor> rounds;
    private final ToLongFunction<RoundActor> evaluator;
    private final BiConsumer<RoundActor, RoundEvent> recorder;
    private final StoredTimers timers = new StoredTimers(Table.WARNING_TIMER);
    private final StoredTimers reassessments = new StoredTimers(Table.REASSESSMENT_TIMER);
    private final OwnerMonitor owners;
    private final RoundPreloader preloader;

    WarningScheduler(
            StateReader store,
            EventLog log,
            PeerProbes probes,
            ActorTable<RoundActor> rounds,
            ToLongFunction<RoundActor> evaluator,
            BiConsumer<RoundActor, RoundEvent> recorder) {
        this.log = log;
        this.rounds = rounds;
        this.evaluator = evaluator;
        this.recorder = recorder;
        owners = new OwnerMonitor(store, probes, rounds, recorder);
        preloader = new RoundPreloader(rounds, owners);
        Table.WARNING_TIMER.scanRows(store, RoundTimerRow.parser(), timers::restoreTimer);
        Table.REASSESSMENT_TIMER.scanRows(store, RoundTimerRow.parser(), reassessments::restoreTimer);
    }

    /** Requires that the round has applied {@code event}. */
    void updateTimer(RoundActor round, RoundEvent event) {
        if (round.findAssurance() == null || event.hasWarningSent()) {
            return;
        }
        if (event.hasEffectsAcknowledged()) {
            updateAfterAcknowledgements(round);
            return;
        }
        if (event.hasDecided() && log.getRules().has(Feature.OWNER_MONITORING)) {
            owners.addRound(round, log.getRules().has(Feature.SHARED_MONITORING_ROWS));
        }
        updateWarningTimer(round);
    }

    /** Requires that the round has applied them. */
    void updateAfterAcknowledgements(RoundActor round) {
        if (Acknowledgements.canAwaitReassessment(round)) {
            requestReassessment(round);
            return;
        }
        if (!mayCall(round)) {
            reassessments.removeTimer(round.getId());
        }
        updateWarningTimer(round);
    }

    private void updateWarningTimer(RoundActor round) {
        if (Objects.requireNonNull(round.findAssurance()).mayWarn()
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
                var _ = evaluator.applyAsLong(round);
            }
            work += updateWarning(round);
        }
        while (work < workLimit && (timer = reassessments.pollDue(log.getTimeMillis())) != null) {
            RoundActor round = Objects.requireNonNull(rounds.find(timer.roundId()));
            if (round.hasPendingContingency() || round.getSettlement().isNoticeDue()) {
                work += evaluator.applyAsLong(round) + estimateWork(round);
            }
            work += updateWarning(round);
        }
    }

    /** Returns its work. */
    private long updateWarning(RoundActor round) {
        RoundEvent event = WarningRules.decideWarning(round, log.getRules(), log.getTimeMillis());
        if (event != null) {
            recorder.accept(round, event);
        }
        return estimateWork(round);
    }

    private static long estimateWork(RoundActor round) {
        return (long) RoundScheduler.EVALUATION_COST + round.getPledges().estimateSolverWork();
    }

    /** A timely acknowledgement needs none: the round has no silent effect, and still has the timer of its first warning. */
    private void requestReassessment(RoundActor round) {
        boolean mayCall = mayCall(round);
        if ((mayCall || timers.findTimer(round.getId()) == null) && !Mutation.REASSESSMENT_OMITTED.isActive()) {
            reassessments.addTimer(new StoredTimers.Timer(
                    WarningRules.getReassessmentMillis(round, mayCall, reassessments.size(), log.getTimeMillis()),
                    round.getId()));
        }
    }

    private static boolean mayCall(RoundActor round) {
        Contingency contingency = round.findContingency();
        return contingency != null && contingency.mayReportEnableCall();
    }

    void endBlock() {
        owners.storeNewRows();
    }

    /** See {@link RoundPreloader#runStep}. */
    public boolean preloadRounds(long nowMillis, LongSupplier maxBytes) {
        return preloader.runStep(nowMillis, maxBytes);
    }

    public long getNextTimerMillis(long lastBlockMillis) {
        return Math.min(
                Math.min(timers.getNextDueMillis(), reassessments.getNextDueMillis()),
                owners.getNextTimerMillis(lastBlockMillis));
    }

    public long getChargedBytes() {
        return timers.getChargedBytes() + reassessments.getChargedBytes() + owners.getChargedBytes();
    }

    public void captureChanges(List<RowSource> sources) {
        timers.captureChanges(sources);
        reassessments.captureChanges(sources);
        owners.captureChanges(sources);
    }
}
