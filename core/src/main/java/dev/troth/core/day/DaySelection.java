package dev.troth.core.day;

import static dev.troth.core.day.DayConditions.PARTICIPANTS;
import static dev.troth.core.day.DayConditions.TOTAL;
import static dev.troth.core.day.MarketDay.NONE;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.clearing.Conditions;
import dev.troth.proto.Condition;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Called amounts with their running sums, and an undo log. It enforces no constraint. Not thread-safe. */
public final class DaySelection {
    private final MarketDay day;
    private final DayTerms terms;
    private final DayConditions conditions;
    private final long[] calledKw;
    /** By counter, then by interval. */
    private final long[][] counterValues;
    /** By zone limit, then by interval. */
    private final long[][] headroomsKw;

    private final int[] groupCounts;
    private final long[] groupEnergies;

    // The called members of each group form a doubly linked list.
    private final int[] firstMembers;
    private final int[] nextMembers;
    private final int[] previousMembers;

    /** A stack of the called pledges whose conditions may be false. */
    private final int[] uncheckedIndexes;

    private final boolean[] isUnchecked;
    private final IntConsumer markUnchecked = this::markUnchecked;
    private int uncheckedCount;

    private int[] changedIndexes = new int[16];
    private long[] changesKw = new long[16];
    private int changeCount;

    private boolean clampsTotals = true;

    public DaySelection(MarketDay day) {
        this.day = day;
        terms = day.getTerms();
        conditions = day.getConditions();
        int pledgeCount = day.getPledgeCount();
        calledKw = new long[pledgeCount];
        counterValues = new long[conditions.getCounterCount()][terms.getIntervalCount()];
        headroomsKw = new long[terms.getLimitCount()][terms.getIntervalCount()];
        for (int limit = 0; limit < headroomsKw.length; limit++) {
            for (int interval = 0; interval < terms.getIntervalCount(); interval++) {
                headroomsKw[limit][interval] = terms.getFixedLimitKw(limit, interval);
            }
        }
        groupCounts = new int[day.getGroups().size()];
        groupEnergies = new long[groupCounts.length];
        firstMembers = new int[groupCounts.length];
        Arrays.fill(firstMembers, NONE);
        nextMembers = new int[pledgeCount];
        previousMembers = new int[pledgeCount];
        uncheckedIndexes = new int[pledgeCount];
        isUnchecked = new boolean[pledgeCount];
    }

    /** Starts from {@code amountsKw}, by pledge, with an empty undo log. */
    public DaySelection(MarketDay day, long[] amountsKw) {
        this(day);
        for (int index = 0; index < amountsKw.length; index++) {
            addKw(index, amountsKw[index]);
        }
    }

    /** Returns a selection whose conditions read the actual totals, also below the minimums. */
    public static DaySelection restoreDecided(MarketDay day, BitSet pledges, IntToLongFunction calledKw) {
        var selection = new DaySelection(day);
        selection.clampsTotals = false;
        pledges.stream().forEach(index -> selection.addKw(index, calledKw.applyAsLong(index)));
        return selection;
    }

    public long getCalledKw(int index) {
        return calledKw[index];
    }

    public long[] copyAmounts() {
        return calledKw.clone();
    }

    public long getTotalKw(int interval) {
        return counterValues[TOTAL][interval];
    }

    /** Is negative if the zone exceeds its limit. */
    public long getHeadroomKw(int limit, int interval) {
        return headroomsKw[limit][interval];
    }

    public int getCalledCount(int groupIndex) {
        return groupCounts[groupIndex];
    }

    public long getCalledEnergy(int groupIndex) {
        return groupEnergies[groupIndex];
    }

    /** Returns the member that was called last, or {@link MarketDay#NONE}. */
    public int getFirstCalledMember(int groupIndex) {
        return firstMembers[groupIndex];
    }

    /** Returns the member that was called before the called member {@code index}, or {@link MarketDay#NONE}. */
    public int getNextCalledMember(int index) {
        return nextMembers[index];
    }

    /** Returns another called member of the pledge's group that overlaps it, or {@link MarketDay#NONE}. */
    public int findOverlappingMember(int index) {
        int member = day.getGroupIndex(index) == NONE ? NONE : firstMembers[day.getGroupIndex(index)];
        while (member != NONE && (member == index || !day.haveOverlap(index, member))) {
            member = nextMembers[member];
        }
        return member;
    }

    /** Returns the most kW that the pledge's group allows it beside the other called members. */
    public long getGroupAllowanceKw(int index) {
        int groupIndex = day.getGroupIndex(index);
        if (groupIndex == NONE) {
            return Long.MAX_VALUE;
        }
        DayGroup group = day.getGroups().get(groupIndex);
        if (calledKw[index] == 0
                && (groupCounts[groupIndex] >= group.getMaxCount() || findOverlappingMember(index) != NONE)) {
            return 0;
        }
        long otherEnergy = groupEnergies[groupIndex] - calledKw[index] * day.getLength(index);
        return (group.getMaxEnergy() - otherEnergy) / day.getLength(index);
    }

    public void setKw(int index, long kw) {
        long changeKw = kw - calledKw[index];
        if (changeKw == 0) {
            return;
        }
        if (changeCount == changedIndexes.length) {
            changedIndexes = Arrays.copyOf(changedIndexes, 2 * changeCount);
            changesKw = Arrays.copyOf(changesKw, 2 * changeCount);
        }
        changedIndexes[changeCount] = index;
        changesKw[changeCount++] = changeKw;
        addKw(index, changeKw);
    }

    /** Returns the length of the undo log. */
    public int getChangeCount() {
        return changeCount;
    }

    public int getChangedIndex(int position) {
        return changedIndexes[position];
    }

    public long getChangeKw(int position) {
        return changesKw[position];
    }

    /** Empties the undo log. */
    public void commitChanges() {
        changeCount = 0;
    }

    /** Undoes the changes since {@link #commitChanges}. */
    public void rollBackChanges() {
        rollBackTo(0);
    }

    /** Undoes the changes since {@link #getChangeCount} returned {@code savepoint}. */
    public void rollBackTo(int savepoint) {
        while (changeCount > savepoint) {
            changeCount--;
            addKw(changedIndexes[changeCount], -changesKw[changeCount]);
        }
    }

    /** Releases pledges with false conditions until none is left. */
    public void releaseUnmetPledges() {
        for (int index = pollUnmetPledge(); index != NONE; index = pollUnmetPledge()) {
            setKw(index, 0);
        }
    }

    /**
     * Returns a called pledge whose condition is false, or {@link MarketDay#NONE}. It checks only the pledges that a change
     * may have affected, so the caller must make that condition true, release the pledge or roll back.
     */
    public int pollUnmetPledge() {
        while (uncheckedCount > 0) {
            int index = uncheckedIndexes[--uncheckedCount];
            isUnchecked[index] = false;
            if (calledKw[index] > 0 && findUnmetInterval(index) != NONE) {
                return index;
            }
        }
        return NONE;
    }

    /** Returns the first interval of the pledge in which its condition is false, or {@link MarketDay#NONE}. */
    public int findUnmetInterval(int index) {
        Condition condition = conditions.getCondition(index);
        if (condition != null) {
            int start = day.getStartInterval(index);
            int end = condition.hasRequiresPledge() || Mutation.DAY_CONDITION_CHECKED_ONCE.isActive()
                    ? start + 1
                    : day.getEndInterval(index);
            for (int interval = start; interval < end; interval++) {
                if (findFalseLeaf(condition, interval) != null) {
                    return interval;
                }
            }
        }
        return NONE;
    }

    public @Nullable Condition findFalseLeaf(Condition condition, int interval) {
        return Conditions.findFalseLeaf(
                condition, leaf -> getLeafValue(leaf, interval) >= conditions.getThreshold(leaf));
    }

    /**
     * Returns the value that {@code leaf} compares with its threshold. A total is clamped to the range that a valid selection
     * has, so an incomplete selection is judged by what its completion will reach.
     */
    public long getLeafValue(Condition leaf, int interval) {
        if (leaf.hasRequiresPledge()) {
            int required = conditions.findRequiredPledge(leaf);
            return required == NONE ? 0 : calledKw[required];
        }
        int counter = conditions.getCounter(leaf);
        return clampValue(counter, interval, counterValues[counter][interval]);
    }

    private long clampValue(int counter, int interval, long value) {
        return counter == TOTAL && clampsTotals
                ? Math.clamp(value, terms.getMinTotalKw(interval), terms.getMaxTotalKw(interval))
                : value;
    }

    private void addKw(int index, long changeKw) {
        if (changeKw == 0) {
            return;
        }
        long previousKw = calledKw[index];
        calledKw[index] += changeKw;
        if (previousKw == 0) {
            markUnchecked(index);
        } else if (changeKw < 0) {
            conditions.visitPledgeReaders(index, previousKw, calledKw[index], markUnchecked);
        }
        if (day.getGroupIndex(index) != NONE) {
            updateGroup(index, previousKw);
        }
        if (day.addsToTotal(index)) {
            addToCounter(TOTAL, index, changeKw);
        }
        ImmutableIntArray zoneCounters = conditions.getZoneCounters(index);
        for (int position = 0; position < zoneCounters.length(); position++) {
            addToCounter(zoneCounters.get(position), index, changeKw);
        }
        if (conditions.getResourceCounter(index) != NONE) {
            addToResource(conditions.getResourceCounter(index), index, changeKw);
        }
        addToHeadrooms(day.getLimitUsage(index).consumed(), index, -changeKw);
        addToHeadrooms(day.getLimitUsage(index).supplied(), index, changeKw);
    }

    private void updateGroup(int index, long previousKw) {
        int groupIndex = day.getGroupIndex(index);
        groupEnergies[groupIndex] += (calledKw[index] - previousKw) * day.getLength(index);
        if (previousKw == 0) {
            groupCounts[groupIndex]++;
            joinMembers(groupIndex, index, firstMembers[groupIndex]);
            joinMembers(groupIndex, NONE, index);
        } else if (calledKw[index] == 0) {
            groupCounts[groupIndex]--;
            joinMembers(groupIndex, previousMembers[index], nextMembers[index]);
        }
    }

    private void joinMembers(int groupIndex, int previous, int next) {
        if (previous == NONE) {
            firstMembers[groupIndex] = next;
        } else {
            nextMembers[previous] = next;
        }
        if (next != NONE) {
            previousMembers[next] = previous;
        }
    }

    private void addToHeadrooms(ImmutableIntArray limits, int index, long changeKw) {
        for (int position = 0; position < limits.length(); position++) {
            long[] headrooms = headroomsKw[limits.get(position)];
            for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
                headrooms[interval] += changeKw;
            }
        }
    }

    private void addToResource(int counter, int index, long changeKw) {
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            int wasParticipant = Long.signum(counterValues[counter][interval]);
            addToValue(counter, interval, changeKw);
            addToValue(PARTICIPANTS, interval, Long.signum(counterValues[counter][interval]) - wasParticipant);
        }
    }

    private void addToCounter(int counter, int index, long changeKw) {
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            addToValue(counter, interval, changeKw);
        }
    }

    private void addToValue(int counter, int interval, long change) {
        long previous = counterValues[counter][interval];
        counterValues[counter][interval] += change;
        if (change < 0 && conditions.isCounterRead(counter)) {
            conditions.visitCounterReaders(
                    counter,
                    clampValue(counter, interval, previous),
                    clampValue(counter, interval, previous + change),
                    markUnchecked);
        }
    }

    private void markUnchecked(int index) {
        if (calledKw[index] > 0 && !isUnchecked[index] && conditions.getCondition(index) != null) {
            isUnchecked[index] = true;
            uncheckedIndexes[uncheckedCount++] = index;
        }
    }
}
