package dev.troth.core.round;

import dev.troth.core.rules.Feature;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundParked;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the chains in which each of a home's rounds waits for a lock of the one before it. From the rounds that a block
 * has decided, it predicts the results along each chain. A round that is going to abort then parks at once if another one
 * needs its locks, so all links resolve in parallel. Parking is always safe, so a wrong prediction only changes the order.
 */
final class WaitChains {
    /** Bounds one block's prediction, in the unit of the timer work. A longer chain continues at its next decision. */
    private static final int MAX_WORK = 5_000;

    private record Lock(RoundActor holder, long kw) {}

    /** A round whose result is certain, and the pledges that were READY then. */
    private record Result(RoundActor round, BitSet ready, boolean finalizes) {}

    /** In the order in which resources serve them. */
    private final NavigableSet<RoundActor> waitingRounds = new TreeSet<>(
            Comparator.comparingLong(RoundActor::getDeadlineMillis).thenComparing(RoundActor::getId));

    /** Of the executing block. */
    private final List<Result> results = new ArrayList<>();

    /** Returns the event with which {@code round} parks before its grace has elapsed, or null if it may not. */
    static @Nullable RoundEvent decideYield(RoundActor round) {
        return isWaiting(round)
                        && !ConfirmationRules.isAwaiting(round)
                        && !round.getClosing().meetsTarget(round.getClosing().solveFinal())
                ? RoundEvent.newBuilder()
                        .setParked(RoundParked.newBuilder().setYields(true))
                        .build()
                : null;
    }

    static boolean isWaiting(RoundActor round) {
        return round.hasClosing()
                && round.getVotes().isContended()
                && round.isCancellable()
                && round.getClosing().getAttempt() == 1
                && !round.getClosing().isGraceElapsed()
                && round.getRules().has(Feature.YIELDING);
    }

    /** Call it before the round applies {@code event}. */
    void recordResult(RoundActor round, RoundEvent event) {
        if ((event.hasDecided() || event.hasPrecommitted()) && round.hasClosing()) {
            boolean aborts = event.getDecided().getSummary().getStatus() == RoundStatus.ROUND_STATUS_ABORTED;
            results.add(new Result(round, round.getVotes().getReady(), !aborts));
        }
    }

    /** Call it after loading the round, and after each event. */
    void updateRound(RoundActor round, boolean wasWaiting) {
        boolean isWaiting = isWaiting(round);
        if (isWaiting && !wasWaiting) {
            waitingRounds.add(round);
        } else if (wasWaiting && !isWaiting) {
            waitingRounds.remove(round);
        }
    }

    /** Returns the rounds that should yield. Call it once in each block, after the last evaluation. */
    Set<RoundActor> findYieldingRounds() {
        return results.isEmpty() || waitingRounds.size() < 2 ? Set.of() : new Prediction().run();
    }

    /** Results are not stored, so none may outlive its block. */
    void endBlock() {
        results.clear();
    }

    private final class Prediction {
        // By resource id: the locks that are expected to be committed, and to be released.
        private final Map<String, List<Lock>> committedLocks = new HashMap<>();
        private final Map<String, List<Lock>> releasedLocks = new HashMap<>();

        private final Set<RoundActor> yieldingRounds = new LinkedHashSet<>();
        private long work;

        Set<RoundActor> run() {
            for (Result result : results) {
                if (tryCharge(result.round(), MAX_WORK / 2)) {
                    addLocks(result.round(), result.ready(), result.finalizes() ? committedLocks : releasedLocks);
                }
            }
            for (RoundActor round : waitingRounds) {
                if (!tryCharge(round, MAX_WORK)) {
                    break;
                }
                predictResult(round);
            }
            return yieldingRounds;
        }

        /** A round that depends on a lock of an unknown holder gets no prediction. */
        private void predictResult(RoundActor round) {
            Closing closing = round.getClosing();
            BitSet awaited = PledgeSets.subtract(round.getVotes().getOutstanding(), closing.getFirm());
            BitSet expected =
                    PledgeSets.unite(closing.getFirm(), round.getVotes().getReady());
            BitSet possible = PledgeSets.unite(expected, awaited);
            List<RoundActor> releasingRounds = new ArrayList<>();
            for (int index = awaited.nextSetBit(0);
                    index >= 0 && work <= MAX_WORK;
                    index = awaited.nextSetBit(index + 1)) {
                String resourceId = getResourceId(round, index);
                List<Lock> released = releasedLocks.getOrDefault(resourceId, List.of());
                int position = findLock(released, round, round.getPledges().getKw(index));
                if (position >= 0) {
                    expected.set(index);
                    releasingRounds.add(released.remove(position).holder());
                } else if (findLock(committedLocks.getOrDefault(resourceId, List.of()), round, 0) >= 0) {
                    possible.clear(index);
                }
            }
            if (closing.meetsTarget(closing.solveSubset(expected))) {
                addLocks(round, expected, committedLocks);
                yieldingRounds.addAll(releasingRounds);
            } else if (!closing.meetsTarget(closing.solveSubset(possible))) {
                addLocks(round, round.getVotes().getReady(), releasedLocks);
            }
        }

        private void addLocks(RoundActor round, BitSet pledges, Map<String, List<Lock>> locks) {
            PledgeSets.intersect(pledges, round.getPledges().getShared()).stream()
                    .forEach(index -> locks.computeIfAbsent(getResourceId(round, index), _ -> new ArrayList<>())
                            .add(new Lock(round, round.getPledges().getKw(index))));
        }

        /** Returns the position of a lock of at least {@code minKw} that overlaps the window of {@code round}, or -1. */
        private int findLock(List<Lock> locks, RoundActor round, long minKw) {
            Window window = round.getTerms().getWindow();
            for (int position = locks.size() - 1; position >= 0; position--, work++) {
                Lock lock = locks.get(position);
                Window locked = lock.holder().getTerms().getWindow();
                if (lock.kw() >= minKw
                        && locked.getStartMillis() < window.getEndMillis()
                        && window.getStartMillis() < locked.getEndMillis()) {
                    return position;
                }
            }
            return -1;
        }

        private boolean tryCharge(RoundActor round, int workLimit) {
            long total = work + round.getPledges().estimateSolverWork();
            work = total <= workLimit ? total : work;
            return total <= workLimit;
        }

        private static String getResourceId(RoundActor round, int index) {
            return round.getPledges().parseOffer(index).getTerms().getResource();
        }
    }
}
