package dev.troth.solver;

import static dev.troth.core.day.MarketDay.NONE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.day.DayConditions;
import dev.troth.core.day.DayGroup;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.Condition;
import java.util.List;
import java.util.SplittableRandom;

/** Changes amounts so that groups and conditions stay satisfied. Totals and zone limits are left to the search's penalties. */
final class ConstraintRepair {
    private static final int MAX_DRAW_COUNT = 6;

    private final SearchSpace space;
    private final MarketDay day;
    private final DayConditions conditions;
    private final DaySelection selection;
    private final SplittableRandom random;

    /** By pledge: the last move that lowered it. That move may not raise it again, so every repair terminates. */
    private final long[] loweringMoves;

    private long moveNumber = 1;
    private boolean raisesSums;
    private long stepCount;

    ConstraintRepair(SearchSpace space, DaySelection selection, SplittableRandom random) {
        this.space = space;
        day = space.getDay();
        conditions = day.getConditions();
        this.selection = selection;
        this.random = random;
        loweringMoves = new long[day.getPledgeCount()];
    }

    /** Sets the nearest amount that the pledge allows, and lowers other members of its group as far as necessary. */
    void setKw(int index, long requestedKw) {
        long upperKw = space.getUpperKw(index);
        long kw = requestedKw <= 0 || upperKw == 0 ? 0 : Math.clamp(requestedKw, day.getMinKw(index), upperKw);
        if (kw < selection.getCalledKw(index)) {
            loweringMoves[index] = moveNumber;
        } else if (day.getGroupIndex(index) != NONE && kw > selection.getCalledKw(index)) {
            makeRoomInGroup(index, kw);
        }
        selection.setKw(index, kw);
    }

    /** Returns a random called member of the pledge's group other than itself, or NONE. */
    int drawOtherMember(int index) {
        int drawn = NONE;
        int count = 0;
        int member = selection.getFirstCalledMember(day.getGroupIndex(index));
        for (; member != NONE; member = selection.getNextCalledMember(member)) {
            if (member != index && random.nextInt(++count) == 0) {
                drawn = member;
            }
        }
        return drawn;
    }

    /**
     * Ends a move: makes each false condition true by calling what it needs, to any depth, or else releases its pledge.
     *
     * @param raisesSums whether to call random pledges for a total or a count, which suits only a move that can be rejected
     */
    void repairConditions(boolean raisesSums) {
        this.raisesSums = raisesSums;
        for (int index = selection.pollUnmetPledge(); index != NONE; index = selection.pollUnmetPledge()) {
            Condition condition = requireNonNull(conditions.getCondition(index));
            int savepoint = selection.getChangeCount();
            boolean isSupported = true;
            for (int interval = day.getStartInterval(index);
                    isSupported && interval < day.getEndInterval(index);
                    interval++) {
                isSupported = supportCondition(condition, interval);
            }
            if (!isSupported || selection.findUnmetInterval(index) != NONE) {
                selection.rollBackTo(savepoint);
                setKw(index, 0);
            }
        }
        moveNumber++;
    }

    /** Returns the steps since the previous call. */
    long takeStepCount() {
        long count = stepCount;
        stepCount = 0;
        return count;
    }

    private void makeRoomInGroup(int index, long kw) {
        int groupIndex = day.getGroupIndex(index);
        DayGroup group = day.getGroups().get(groupIndex);
        if (selection.getCalledKw(index) == 0) {
            for (int member = selection.findOverlappingMember(index);
                    member != NONE;
                    member = selection.findOverlappingMember(index)) {
                setKw(member, 0);
            }
            if (selection.getCalledCount(groupIndex) >= group.getMaxCount()) {
                setKw(drawOtherMember(index), 0);
            }
        }
        long addedEnergy = (kw - selection.getCalledKw(index)) * day.getLength(index);
        // The pledge's upper bound fits the limit alone, so another member remains while it is exceeded.
        while (selection.getCalledEnergy(groupIndex) + addedEnergy > group.getMaxEnergy()) {
            long excess = selection.getCalledEnergy(groupIndex) + addedEnergy - group.getMaxEnergy();
            int member = drawOtherMember(index);
            long memberKw = selection.getCalledKw(member) - Math.ceilDiv(excess, day.getLength(member));
            setKw(member, memberKw < day.getMinKw(member) ? 0 : memberKw);
        }
    }

    private boolean supportCondition(Condition condition, int interval) {
        if (isTrue(condition, interval)) {
            return true;
        }
        List<Condition> children = Conditions.getChildren(condition);
        if (children.isEmpty()) {
            return supportLeaf(condition, interval);
        }
        int offset = random.nextInt(children.size());
        for (int position = 0; position < children.size(); position++) {
            if (supportCondition(children.get((offset + position) % children.size()), interval)
                    && isTrue(condition, interval)) {
                return true;
            }
        }
        return false;
    }

    private boolean supportLeaf(Condition leaf, int interval) {
        long threshold = conditions.getThreshold(leaf);
        int drawCount = leaf.hasRequiresPledge() ? 1 : leaf.hasRequiresResource() || raisesSums ? MAX_DRAW_COUNT : 0;
        for (int draw = 0; draw < drawCount; draw++) {
            stepCount++;
            int index = drawSupporter(leaf, interval);
            if (index != NONE
                    && loweringMoves[index] != moveNumber
                    && selection.getCalledKw(index) < space.getUpperKw(index)) {
                long neededKw = selection.getCalledKw(index) + threshold - selection.getLeafValue(leaf, interval);
                setKw(index, random.nextBoolean() ? neededKw : space.getUpperKw(index));
                if (isTrue(leaf, interval)) {
                    return true;
                }
            }
        }
        return false;
    }

    private int drawSupporter(Condition leaf, int interval) {
        if (leaf.hasRequiresPledge()) {
            return conditions.findRequiredPledge(leaf);
        }
        int counter = conditions.getCounter(leaf);
        if (leaf.hasRequiresResource()) {
            ImmutableIntArray pledges = space.getResourcePledges(counter);
            int offset = random.nextInt(Math.max(1, pledges.length()));
            for (int position = 0; position < pledges.length(); position++) {
                int index = pledges.get((offset + position) % pledges.length());
                if (day.coversInterval(index, interval)) {
                    return index;
                }
            }
            return NONE;
        }
        int index = space.getAll().drawPledge(interval, random);
        boolean raisesCounter = index != NONE
                && switch (counter) {
                    case DayConditions.TOTAL -> day.addsToTotal(index);
                    case DayConditions.PARTICIPANTS -> selection.getCalledKw(index) == 0;
                    default -> conditions.getZoneCounters(index).contains(counter);
                };
        return raisesCounter ? index : NONE;
    }

    private boolean isTrue(Condition condition, int interval) {
        stepCount += 4;
        return selection.findFalseLeaf(condition, interval) == null;
    }
}
