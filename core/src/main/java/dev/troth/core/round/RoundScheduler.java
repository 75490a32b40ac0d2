package dev.troth.core.round;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.home.closing.AnswerWait;
import dev.troth.core.home.day.DayState;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Prefetcher;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which rounds a block evaluates, within the block's work limit. */
public final class RoundScheduler {
    /** The fixed cost of evaluating a round, in the unit of the work bound: one pledge. */
    static final int EVALUATION_COST = 10;

    /** Of the rounds that are prefetched together. Each has about 50 cache lines. */
    private static final int PREFETCH_COUNT = 16;

    private final Prefetcher prefetcher = new Prefetcher();
    private final EventLog log;
    private final ActorTable<RoundActor> rounds;
    /** Evaluates a round, and returns the work of its searches, which no estimate includes. */
    private final ToLongFunction<RoundActor> evaluator;

    private final TimerQueue<RoundActor> timers;
    /** The rounds whose notice became due in the executing block. */
    private final Set<RoundActor> declinedRounds = new LinkedHashSet<>();

    /** Those of the last block. The log has them only once a block has begun. */
    private Rules timerRules;

    private int runningGraceCount;

    RoundScheduler(
            EventLog log,
            ActorTable<RoundActor> rounds,
            Rules timerRules,
            ToLongFunction<RoundActor> evaluator,
            LongPredicate isSuspendedDeadline) {
        timers = new TimerQueue<>(isSuspendedDeadline);
        this.log = log;
        this.rounds = rounds;
        this.timerRules = timerRules;
        this.evaluator = evaluator;
    }

    void scheduleTimer(RoundActor round) {
        long dueMillis = round.getProtocol().getDueMillis(round, timerRules);
        timers.schedule(
                round,
                dueMillis,
                dueMillis == round.getDeadlineMillis()
                        && round.isOpen()
                        && round.getRules().has(Feature.ANSWER_WAIT)
                        && round.findDay() == null
                        && AnswerWait.isSuspendable(round.getTerms()));
    }

    /** Adds the round to those that need heartbeat blocks if {@code sign} is 1, and removes it if -1. */
    void countHeartbeat(RoundActor round, int sign) {
        runningGraceCount += round.needsHeartbeat(timerRules) ? sign : 0;
    }

    void addDueNotice(RoundActor round) {
        declinedRounds.add(round);
    }

    /** Evaluates due rounds until their cost reaches {@code workLimit}, and returns that cost. */
    public long fireTimers(long workLimit) {
        updateTimerRules();
        return evaluateRounds(() -> timers.pollDue(log.getTimeMillis()), workLimit);
    }

    /** As {@link #fireTimers}, but only for the first attempts that are suspended with {@code deadlineMillis}. */
    public long fireSuspendableTimers(long deadlineMillis, long workLimit) {
        updateTimerRules();
        return evaluateRounds(() -> timers.pollSuspendable(deadlineMillis), workLimit);
    }

    private long evaluateRounds(Supplier<@Nullable RoundActor> dueRounds, long workLimit) {
        long work = 0;
        RoundActor round;
        for (int count = 0; work < workLimit && (round = dueRounds.get()) != null; count++) {
            if (count % PREFETCH_COUNT == 1) {
                RoundPrefetching.prefetchDecisions(
                        timers.listDueAfter(round, round.getDeadlineMillis(), PREFETCH_COUNT), prefetcher);
            }
            work += evaluator.applyAsLong(round);
            work += EVALUATION_COST + estimateWork(round);
        }
        return work;
    }

    /**
     * Evaluates rounds that would otherwise wait behind a backlog, and never exceeds {@code workLimit}. Those that share
     * their deadline with the fewest others come first.
     */
    public void fireRecentTimers(long workLimit) {
        Map<Long, List<RoundActor>> roundsByDeadline = timers.listRecentlyDue(log.getTimeMillis(), workLimit).stream()
                .collect(Collectors.groupingBy(RoundActor::getDeadlineMillis, TreeMap::new, Collectors.toList()));
        List<RoundActor> recent = roundsByDeadline.values().stream()
                .sorted(Comparator.comparingInt(List::size))
                .flatMap(List::stream)
                .toList();
        evaluateFittingRounds(recent, workLimit);
    }

    /** Sends the notices for this block's declines, and never exceeds {@code workLimit}. */
    public void fireNoticeTimers(long workLimit) {
        evaluateFittingRounds(declinedRounds, workLimit);
    }

    public void endBlock() {
        declinedRounds.clear();
    }

    /** With these, a leader proposes a deadline's block while the blocks of earlier timers are still in flight. */
    public List<Long> listNextTimersMillis() {
        return timers.listDueTimesAfter(log.getTimeMillis(), /* maxCount= */ 8);
    }

    public long getNextTimerMillis() {
        updateTimerRules();
        return timers.getNextDueMillis();
    }

    public boolean isAnyGraceRunning() {
        updateTimerRules();
        return runningGraceCount > 0;
    }

    /** Reschedules every round if the organization has activated newer rules. */
    private void updateTimerRules() {
        if (timerRules.includes(log.getRules())) {
            return;
        }
        timerRules = log.getRules();
        runningGraceCount = 0;
        for (RoundActor round : rounds.listLive()) {
            scheduleTimer(round);
            countHeartbeat(round, 1);
        }
    }

    private void evaluateFittingRounds(Iterable<RoundActor> dueRounds, long workLimit) {
        long remainingWork = workLimit;
        for (RoundActor round : dueRounds) {
            // The estimate of an open round is too low, because this evaluation may close it.
            long work = (long) EVALUATION_COST + round.getPledges().estimateSolverWork();
            if (work <= remainingWork) {
                remainingWork -= work + evaluator.applyAsLong(round);
            }
        }
    }

    private int estimateWork(RoundActor round) {
        DayState day = round.findDay();
        if (round.isOpen() || (day != null && day.isSearching())) {
            return round.getPledges().getOwners().cardinality();
        }
        return log.getRules().has(Feature.OFFER_BUDGET)
                ? round.getPledges().estimateSolverWork()
                : round.getPledges().size();
    }
}
