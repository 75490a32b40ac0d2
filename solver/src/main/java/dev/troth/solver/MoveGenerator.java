package dev.troth.solver;

import static dev.troth.core.day.MarketDay.NONE;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.MarketDay;
import java.util.SplittableRandom;

/** Makes random changes to a selection: one pledge's amount, and often others that offset it in one of its intervals. */
final class MoveGenerator {
    private static final int MAX_DRAW_COUNT = 12;

    private final SearchSpace space;
    private final MarketDay day;
    private final DayTerms terms;
    private final DaySelection selection;
    private final IntervalDispatch dispatch;
    private final ConstraintRepair repair;
    private final SplittableRandom random;

    MoveGenerator(
            SearchSpace space,
            DaySelection selection,
            IntervalDispatch dispatch,
            ConstraintRepair repair,
            SplittableRandom random) {
        this.space = space;
        day = space.getDay();
        terms = day.getTerms();
        this.selection = selection;
        this.dispatch = dispatch;
        this.repair = repair;
        this.random = random;
    }

    /** Leaves its changes in the undo log. They start in {@code interval}, or anywhere if that is NONE. */
    void makeMove(int interval) {
        int index = drawPledge(interval, random.nextInt(5) < 2);
        if (index == NONE) {
            return;
        }
        if (selection.getCalledKw(index) == 0) {
            callPledge(index, chooseAmount(index));
        } else if (day.getMinKw(index) == space.getUpperKw(index) || random.nextInt(4) == 0) {
            repair.setKw(index, 0);
        } else {
            changeAmount(index, chooseAmount(index));
        }
        while (selection.getChangeCount() > 0 && random.nextBoolean()) {
            offsetChange(random.nextInt(selection.getChangeCount()));
        }
        repair.repairConditions(random.nextInt(4) == 0);
    }

    private void callPledge(int index, long kw) {
        if (day.getGroupIndex(index) != NONE && random.nextInt(4) == 0) {
            int member = repair.drawOtherMember(index);
            if (member != NONE) {
                repair.setKw(member, 0);
            }
        }
        long allowanceKw = selection.getGroupAllowanceKw(index);
        repair.setKw(
                index, allowanceKw >= day.getMinKw(index) && random.nextBoolean() ? Math.min(kw, allowanceKw) : kw);
    }

    /** Energy that a member gives up can go to another. */
    private void changeAmount(int index, long kw) {
        boolean isLower = kw < selection.getCalledKw(index);
        repair.setKw(index, kw);
        int member = isLower && day.getGroupIndex(index) != NONE ? repair.drawOtherMember(index) : NONE;
        if (member != NONE && random.nextBoolean()) {
            repair.setKw(member, selection.getGroupAllowanceKw(member));
        }
    }

    private void offsetChange(int position) {
        int changed = selection.getChangedIndex(position);
        long changeKw = selection.getChangeKw(position);
        int interval = day.getStartInterval(changed) + random.nextInt(day.getLength(changed));
        int line = random.nextInt(4) == 0 ? space.getLines().drawPledge(interval, random) : NONE;
        int index = line != NONE ? line : drawPledge(interval, changeKw > 0 || random.nextInt(3) == 0);
        if (index == NONE || index == changed) {
            return;
        }
        boolean sameDirection = day.addsToTotal(index) != day.addsToTotal(changed);
        long calledKw = selection.getCalledKw(index);
        long kw = random.nextBoolean()
                ? calledKw + (sameDirection ? changeKw : -changeKw)
                : computeBoundaryKw(index, random.nextBoolean());
        if (calledKw == 0) {
            callPledge(index, kw);
        } else {
            changeAmount(index, kw < day.getMinKw(index) && random.nextBoolean() ? 0 : kw);
        }
    }

    /** Prefers a pledge that is called or not, as {@code called} says. */
    private int drawPledge(int interval, boolean called) {
        int drawn = NONE;
        SearchSpace.Pool pool = random.nextInt(4) == 0 ? space.getAll() : space.getMarginal();
        for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
            drawn = pool.drawPledge(interval, random);
            if (drawn == NONE) {
                pool = space.getAll();
            } else if ((selection.getCalledKw(drawn) > 0) == called) {
                break;
            }
        }
        return drawn;
    }

    private long chooseAmount(int index) {
        long minKw = day.getMinKw(index);
        long upperKw = space.getUpperKw(index);
        long calledKw = selection.getCalledKw(index);
        if (minKw == upperKw) {
            return upperKw;
        }
        int kind = random.nextInt(10);
        if (kind < 3 && calledKw < upperKw) {
            return upperKw;
        }
        if (kind < 6) {
            return Math.max(minKw, computeBoundaryKw(index, random.nextBoolean()));
        }
        if (calledKw == 0) {
            return kind == 6 ? minKw : random.nextLong(minKw, upperKw + 1);
        }
        long changeKw = 1 + (random.nextLong(upperKw - minKw) >> random.nextInt(6));
        return Math.max(minKw, calledKw + (calledKw == upperKw || random.nextBoolean() ? -changeKw : changeKw));
    }

    /** Returns the least amount that leaves no interval of the pledge short, or the largest that exceeds no limit. */
    private long computeBoundaryKw(int index, boolean largest) {
        ImmutableIntArray limits = largest
                ? day.getLimitUsage(index).consumed()
                : day.getLimitUsage(index).supplied();
        boolean aimsAtTarget = random.nextBoolean();
        long slackKw = space.getUpperKw(index);
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            if (largest) {
                long ceilingKw = aimsAtTarget ? terms.getTargetKw(interval) : terms.getMaxTotalKw(interval);
                slackKw = Math.min(
                        slackKw, day.addsToTotal(index) ? ceilingKw - selection.getTotalKw(interval) : slackKw);
            } else {
                dispatch.evaluateInterval(selection, interval);
                long floorKw = aimsAtTarget ? terms.getTargetKw(interval) : terms.getMinTotalKw(interval);
                slackKw = Math.min(slackKw, day.addsToTotal(index) ? dispatch.getTotalKw() - floorKw : slackKw);
            }
            for (int position = 0; position < limits.length(); position++) {
                int limit = limits.get(position);
                slackKw = Math.min(
                        slackKw, largest ? selection.getHeadroomKw(limit, interval) : dispatch.getHeadroomKw(limit));
            }
        }
        return selection.getCalledKw(index) + (largest ? slackKw : -slackKw);
    }
}
