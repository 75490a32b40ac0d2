package dev.troth.solver;

import static dev.troth.core.day.MarketDay.NONE;

import dev.troth.core.day.DaySelection;
import dev.troth.core.day.MarketDay;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One run of simulated annealing. Every state satisfies groups and conditions, and pays penalties for the other limits. */
final class Annealing {
    /**
     * The best valid state of a run, or its last state if none was valid.
     *
     * @param cost approximate, and without penalties
     * @param isValid without branching, it ignores the {@code min_kw} of dispatched pledges
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Result(long[] calledKw, double cost, boolean isValid) {}

    private static final int STEPS_PER_BATCH = 1_000;
    private static final int MAX_NODE_COUNT = 24;
    private static final int ADAPTATION_COUNT = 300;
    private static final double COOLING_RATIO = 0.01;

    private final MarketDay day;
    private final IntervalDispatch dispatch;
    private final Penalties penalties;
    private final SplittableRandom random;
    private final DaySelection selection;
    private final ConstraintRepair repair;
    private final MoveGenerator moves;
    private final @Nullable IntervalBranching branching;

    // By interval, for the current state and for the move under evaluation.
    private final double[] intervalCosts;
    private final long[] violationsKw;
    private final double[] movedCosts;
    private final long[] movedViolationsKw;
    private final BitSet movedIntervals = new BitSet();
    private final BitSet violatedIntervals = new BitSet();
    private double cost;

    private final long[] bestKw;
    private final BitSet changedSinceBest = new BitSet();
    private double bestCost = Double.POSITIVE_INFINITY;

    /**
     * @param branches whether to judge each state with the {@code min_kw} of dispatched pledges, which is far slower
     * @param startKw need not satisfy any constraint
     */
    Annealing(
            SearchSpace space,
            IntervalDispatch dispatch,
            Penalties penalties,
            SplittableRandom random,
            boolean branches,
            long[] startKw) {
        day = space.getDay();
        this.dispatch = dispatch;
        this.penalties = penalties;
        this.random = random;
        selection = new DaySelection(day);
        repair = new ConstraintRepair(space, selection, random);
        branching = branches ? new IntervalBranching(dispatch, selection) : null;
        moves = new MoveGenerator(space, selection, dispatch, repair, random);
        for (int index = 0; index < startKw.length; index++) {
            if (!space.isDispatched(index)) {
                repair.setKw(index, 2 * startKw[index] < day.getMinKw(index) ? 0 : startKw[index]);
            }
            selection.commitChanges();
        }
        dispatch.selectMargin(selection);
        repair.repairConditions(false);
        selection.commitChanges();
        bestKw = selection.copyAmounts();
        for (int index = 0; index < bestKw.length; index++) {
            cost += getBidCost(index, bestKw[index]);
        }
        int intervalCount = day.getTerms().getIntervalCount();
        intervalCosts = new double[intervalCount];
        violationsKw = new long[intervalCount];
        movedCosts = new double[intervalCount];
        movedViolationsKw = new long[intervalCount];
        movedIntervals.set(0, intervalCount);
        acceptMove(evaluateIntervals(0, Double.POSITIVE_INFINITY));
    }

    /** Cools from {@code firstTemperature}, a cost, until the budget ends or a valid state costs at most {@code targetCost}. */
    Result searchStates(Budget budget, double firstTemperature, double targetCost) {
        int adaptationCount = 0;
        for (double progress = budget.getProgress();
                progress < 1 && bestCost > targetCost;
                progress = budget.getProgress()) {
            double temperature = firstTemperature * StrictMath.pow(COOLING_RATIO, progress);
            long stepCount = 0;
            while (stepCount < STEPS_PER_BATCH) {
                stepCount += tryMove(temperature) + dispatch.takeStepCount() + repair.takeStepCount();
            }
            budget.addSteps(stepCount);
            if (adaptationCount < progress * ADAPTATION_COUNT) {
                adaptationCount++;
                for (int interval = 0; interval < violationsKw.length; interval++) {
                    penalties.adaptPrice(interval, violationsKw[interval] > 0);
                }
            }
        }
        boolean isValid = bestCost < Double.POSITIVE_INFINITY;
        DaySelection result = isValid ? new DaySelection(day, bestKw) : selection;
        for (int interval = 0; interval < violationsKw.length; interval++) {
            new IntervalBranching(dispatch, result).completeInterval(interval);
        }
        budget.addSteps(dispatch.takeStepCount());
        return new Result(result.copyAmounts(), isValid ? bestCost : cost, isValid);
    }

    /** Returns the steps that it took outside the dispatch and the repair. */
    private long tryMove(double temperature) {
        moves.makeMove(drawViolatedInterval());
        long stepCount = 16;
        double costChange = 0;
        movedIntervals.clear();
        for (int position = 0; position < selection.getChangeCount(); position++) {
            int index = selection.getChangedIndex(position);
            costChange += getBidCost(index, selection.getChangeKw(position));
            movedIntervals.set(day.getStartInterval(index), day.getEndInterval(index));
            stepCount += 8 + day.getLength(index) / 2;
        }
        costChange = evaluateIntervals(costChange, temperature * random.nextExponential());
        if (Double.isNaN(costChange)) {
            selection.rollBackChanges();
        } else {
            acceptMove(costChange);
        }
        return stepCount;
    }

    /** Returns the move's change of the cost, or NaN if that change plus the change of the penalties exceeds {@code limit}. */
    private double evaluateIntervals(double bidCostChange, double limit) {
        double change = bidCostChange;
        double penaltyChange = 0;
        for (int interval = movedIntervals.nextSetBit(0);
                interval >= 0;
                interval = movedIntervals.nextSetBit(interval + 1)) {
            movedCosts[interval] = dispatch.evaluateInterval(selection, interval);
            movedViolationsKw[interval] = dispatch.getViolationKw();
            change += movedCosts[interval] - intervalCosts[interval];
            penaltyChange += computePenalty(interval, movedViolationsKw[interval] - violationsKw[interval]);
        }
        // Branching seldom lowers an interval's cost, so it stops once the move is rejected.
        for (int interval = movedIntervals.nextSetBit(0);
                branching != null && interval >= 0 && change + penaltyChange <= limit;
                interval = movedIntervals.nextSetBit(interval + 1)) {
            IntervalBranching.Node node = branching.findBestNode(interval, MAX_NODE_COUNT);
            change += node.cost() - movedCosts[interval];
            penaltyChange += computePenalty(interval, node.violationKw() - movedViolationsKw[interval]);
            movedCosts[interval] = node.cost();
            movedViolationsKw[interval] = node.violationKw();
        }
        return change + penaltyChange <= limit ? change : Double.NaN;
    }

    private double computePenalty(int interval, long violationKw) {
        return penalties.getPrice(interval) * (double) violationKw;
    }

    /** Returns NONE for most moves, which then start anywhere. */
    private int drawViolatedInterval() {
        if (violatedIntervals.isEmpty() || random.nextInt(4) != 0) {
            return NONE;
        }
        int interval = violatedIntervals.nextSetBit(random.nextInt(violationsKw.length));
        return interval >= 0 ? interval : violatedIntervals.nextSetBit(0);
    }

    private void acceptMove(double costChange) {
        cost += costChange;
        for (int interval = movedIntervals.nextSetBit(0);
                interval >= 0;
                interval = movedIntervals.nextSetBit(interval + 1)) {
            intervalCosts[interval] = movedCosts[interval];
            violationsKw[interval] = movedViolationsKw[interval];
            violatedIntervals.set(interval, violationsKw[interval] > 0);
        }
        for (int position = 0; position < selection.getChangeCount(); position++) {
            changedSinceBest.set(selection.getChangedIndex(position));
        }
        selection.commitChanges();
        keepIfBest();
    }

    private void keepIfBest() {
        if (violatedIntervals.isEmpty() && cost < bestCost) {
            bestCost = cost;
            changedSinceBest.stream().forEach(index -> bestKw[index] = selection.getCalledKw(index));
            changedSinceBest.clear();
        }
    }

    private double getBidCost(int index, long kw) {
        return (double) day.getPrice(index) * (double) (kw * day.getLength(index));
    }
}
