package dev.troth.core.escrow;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Prefetcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the ends of the holds that outcomes have resolved. Ending one misses the cache several times at its resource,
 * and no effect depends on it. So a burst of outcomes changes only its pledges' pages, and the resources follow. A
 * commitment changes no free capacity. A release does, so it ends before any decision that reads that capacity. See
 * journal/postponed-holds.md.
 */
final class PostponedHolds {
    /** Which of an outcome's plain holds end later. */
    enum Scope {
        NONE,
        COMMITMENTS,
        ALL
    }

    /** After the last outcome of a burst. It outlasts the round trips of a common deadline. */
    private static final long DELAY_MILLIS = 250;
    /** Between two blocks of the backlog, so that one checkpoint does not have to write a whole fleet. */
    private static final long INTERVAL_MILLIS = 20;
    /** In the unit of a block's {@code timer_work}. */
    private static final long WORK_PER_HOLD = 10;
    /** For each offer and command of a block, so that a steady load postpones little, and leaves no backlog. */
    private static final long HOLDS_PER_INPUT = 2;

    private static final long PLEDGES_PER_IMMEDIATE_OUTCOME = 8;
    /** Only a round of this many times a block's immediate pledges postpones releases, because commands then search for them. */
    private static final long LARGE_ROUND_FACTOR = 8;

    private final Resources resources;
    private final BiConsumer<Participation, OwnPledge> recorder;
    private final ActorTable<Participation> table;
    private final Prefetcher prefetcher = new Prefetcher();
    private final long baseImmediateCount;
    /** For each round, an index that no postponed hold precedes. It only shortens the search. */
    private final NavigableMap<Participation, Integer> firstIndexes =
            new TreeMap<>(Comparator.comparingLong(Participation::getOutcomeHeight)
                    .thenComparingLong(Participation::getOutcomeSequence)
                    .thenComparing(Participation::getId));

    private long dueMillis;
    // Of the executing block, in holds.
    private long remainingImmediateCount;
    private long inputAllowance;

    /** Since this instance was created. A resource that was searched at this count has no postponed hold. */
    private int outcomeCount = 1;

    /** @param recorder logs and applies {@code hold_ended}, and calls {@link #removeRound} after a round's last one */
    PostponedHolds(
            Resources resources, ActorTable<Participation> table, BiConsumer<Participation, OwnPledge> recorder) {
        this.resources = resources;
        this.table = table;
        this.recorder = recorder;
        baseImmediateCount =
                PLEDGES_PER_IMMEDIATE_OUTCOME * resources.getLimits().maxImmediateAppliedCount();
    }

    void restoreRound(Participation round) {
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (pledge.isHoldPostponed()) {
                resources.countPostponedHold(pledge, 1);
            }
        }
        if (round.getPledges().postponedHoldCount > 0) {
            firstIndexes.put(round, 0);
        }
    }

    void restoreDueMillis(long millis) {
        dueMillis = millis;
    }

    long getNextDueMillis() {
        return firstIndexes.isEmpty() ? TimerQueue.NEVER : dueMillis;
    }

    void beginBlock(long inputCount) {
        inputAllowance = HOLDS_PER_INPUT * inputCount;
        remainingImmediateCount = baseImmediateCount + inputAllowance;
    }

    /** Call it once for each outcome. */
    Scope selectScope(Participation round, Rules blockRules) {
        int pledgeCount = round.getPledges().getAcceptedCount();
        if (pledgeCount <= remainingImmediateCount || !blockRules.has(Feature.POSTPONED_HOLDS)) {
            remainingImmediateCount -= pledgeCount;
            return Scope.NONE;
        }
        return pledgeCount > LARGE_ROUND_FACTOR * baseImmediateCount ? Scope.ALL : Scope.COMMITMENTS;
    }

    void addRound(Participation round, long nowMillis) {
        firstIndexes.put(round, 0);
        dueMillis = nowMillis + DELAY_MILLIS;
        outcomeCount++;
    }

    void removeRound(Participation round) {
        firstIndexes.remove(round);
    }

    /** Ends the oldest holds, as far as the block's work allows. */
    void endDueHolds(long nowMillis, long timerWork) {
        long remainingCount = inputAllowance;
        if (getNextDueMillis() <= nowMillis) {
            remainingCount += Math.ceilDiv(timerWork, WORK_PER_HOLD);
            dueMillis = nowMillis + INTERVAL_MILLIS;
        }
        while (remainingCount > 0 && !firstIndexes.isEmpty()) {
            Map.Entry<Participation, Integer> first = firstIndexes.firstEntry();
            remainingCount -= endGroup(first.getKey(), first.getValue(), Math.min(remainingCount, PledgePage.CAPACITY));
        }
    }

    /** Call it before deciding anything from the free capacity of {@code resource}. */
    void endReleases(@Nullable ResourceActor resource) {
        if (resources.hasPostponedReleases()) {
            endHolds(resource);
        }
    }

    void endHolds(@Nullable ResourceActor resource) {
        if (resource != null && resources.hasPostponedHolds() && resource.searchedOutcomeCount != outcomeCount) {
            resource.searchedOutcomeCount = outcomeCount;
            List<OwnPledge> pledges = resource.getHoldings().getReservations().stream()
                    .flatMap(Reservation::streamPledges)
                    .filter(OwnPledge::isHoldPostponed)
                    .toList();
            for (OwnPledge pledge : pledges) {
                recorder.accept(
                        Objects.requireNonNull(table.find(pledge.getRound().getId())), pledge);
            }
        }
    }

    /** Returns the number of holds that it ended. */
    private int endGroup(Participation round, int firstIndex, long maxCount) {
        List<OwnPledge> group = new ArrayList<>();
        int index = firstIndex;
        while (group.size() < Math.min(maxCount, round.getPledges().postponedHoldCount)) {
            OwnPledge pledge = round.getPledges().getPledge(index++);
            if (pledge.isHoldPostponed()) {
                group.add(pledge);
            }
        }
        firstIndexes.put(round, index);
        group.forEach(pledge -> resources.getOwner(pledge).prefetchHoldings(prefetcher));
        group.forEach(pledge -> resources.getOwner(pledge).prefetchWindow(round.getWindow(), prefetcher));
        group.forEach(pledge -> recorder.accept(round, pledge));
        return group.size();
    }
}
