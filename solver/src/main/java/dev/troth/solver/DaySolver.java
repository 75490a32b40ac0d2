package dev.troth.solver;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.GreedyBaseline;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Relaxation;
import dev.troth.proto.DayProposal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Finds a proposal for a day, on the caller's thread. Subgradient ascent gives the prices that prove a lower bound, and a
 * nearly valid selection. Simulated annealing then repairs and improves that. See journal/market-day.md.
 */
public final class DaySolver {
    // The parts of the budget that the prices may take. A small day needs far less. Too few iterations harm both the
    // bound
    // and the start of the search, so on a slow machine the search gives way.
    private static final double PRICE_TIME_SHARE = 0.65;
    private static final double PRICE_STEP_SHARE = 0.4;

    /** Above this gap, the greedy baseline may be cheaper, and is worth its time. */
    private static final double BASELINE_GAP = 0.01;

    /** Keeps a small day from using the whole budget. */
    private static final double MAX_SEARCH_STEPS_PER_PLEDGE = 400_000;

    /** The first temperature of each run of a phase, as a fraction of the gap. The first run only descends. */
    private static final double[] TEMPERATURES = {0, 0.5, 0.5, 0.2, 0.2, 0.05, 0.01};

    private final DayVerifier verifier;
    private final MarketDay day;
    private final SolverOptions options;
    private final Relaxation relaxation;
    private final SplittableRandom random;
    private long @Nullable [] bestKw;
    private BigInteger bestCost = BigInteger.ZERO;

    private DaySolver(DayVerifier verifier, SolverOptions options) {
        this.verifier = verifier;
        day = verifier.getDay();
        this.options = options;
        relaxation = new Relaxation(day, verifier.copyCallable());
        random = new SplittableRandom(options.seed());
    }

    /**
     * Returns a proposal that {@code verifier} accepts: a selection, or a proof that there is none. Returns null if the solver
     * found neither, which also happens if only indivisible amounts or conditions make a day infeasible.
     */
    public static @Nullable DayProposal solveDay(DayVerifier verifier, SolverOptions options) {
        var budget = new Budget(options);
        return new DaySolver(verifier, options).findProposal(budget);
    }

    private @Nullable DayProposal findProposal(Budget budget) {
        PriceSearch prices = PriceSearch.findBound(
                day, relaxation, budget.createChild(PRICE_TIME_SHARE, PRICE_STEP_SHARE * (double) options.maxSteps()));
        if (!prices.provesInfeasibility()) {
            searchSelection(prices, budget.createChild(0.9, MAX_SEARCH_STEPS_PER_PLEDGE * day.getPledgeCount()));
            if (!isGapWithin(prices, BASELINE_GAP) && !shouldStop(budget)) {
                keepIfBest(GreedyBaseline.selectPledges(verifier));
            }
            if (bestKw == null) {
                prices = PriceSearch.findInfeasibility(day, relaxation, budget);
            }
        }
        DayProposal.Builder proposal = DayProposal.newBuilder()
                .setCandidatesHash(verifier.hashCandidates())
                .setPrices(prices.getMultipliers().encode());
        if (bestKw != null) {
            return proposal.addAllCalledKw(Longs.asList(bestKw)).build();
        }
        return prices.provesInfeasibility() ? proposal.build() : null;
    }

    /**
     * The first phase dispatches the independent pledges as if they had no {@code min_kw}, the second with it, and the last
     * dispatches none. That one handles any day, and the others are far faster where they apply.
     */
    private void searchSelection(PriceSearch prices, Budget budget) {
        BitSet independent = SearchSpace.findIndependentPledges(day, relaxation);
        boolean hasMinimums = independent.stream().anyMatch(index -> day.getMinKw(index) > 1);
        long[] calledKw = RandomizedRounding.roundAmounts(day, relaxation, prices, random);
        if (!independent.isEmpty()) {
            calledKw = runPhase(prices, independent, false, calledKw, budget.createChild(hasMinimums ? 0.3 : 0.9));
        }
        if (hasMinimums) {
            calledKw = runPhase(prices, independent, true, calledKw, budget.createChild(0.85));
        }
        runPhase(prices, new BitSet(), false, calledKw, budget);
    }

    /** Returns the amounts from which the next phase starts. */
    private long[] runPhase(PriceSearch prices, BitSet dispatched, boolean branches, long[] startKw, Budget budget) {
        if (isGapWithin(prices, options.targetGap()) || shouldStop(budget)) {
            return startKw;
        }
        relaxation.minimize(prices.getMultipliers());
        var space = new SearchSpace(day, relaxation, prices, dispatched);
        var dispatch = new IntervalDispatch(space, relaxation, prices.getMultipliers());
        double bound = prices.getLowerBound();
        double targetCost = addGap(prices, options.targetGap());
        Annealing.Result best = new Annealing.Result(startKw, bound, false);
        for (int run = 0; run < TEMPERATURES.length && (run == 0 || !budget.isExhausted()); run++) {
            double gap = Math.abs(best.cost() - bound);
            if (!best.isValid()) {
                // Otherwise a run that ends far from the bound would make the next one hotter.
                gap = Math.min(gap, 0.1 * Math.abs(bound));
            }
            // The gap is spread over the marginal pledges, and the temperature must match one pledge's part.
            double temperature =
                    TEMPERATURES[run] * gap / (1 + space.getMarginal().size() / 20.0);
            var penalties = new Penalties(prices.getMultipliers(), prices.getPriceScale());
            Annealing.Result result = new Annealing(space, dispatch, penalties, random, branches, best.calledKw())
                    .searchStates(
                            budget.createChild(run == 0 ? 0.25 : 1.0 / (TEMPERATURES.length - run)),
                            temperature,
                            targetCost);
            keepIfBest(result.calledKw());
            if (!best.isValid() || (result.isValid() && result.cost() < best.cost())) {
                best = result;
            }
            if (best.isValid() && best.cost() <= targetCost) {
                break;
            }
        }
        return bestKw != null ? bestKw : best.calledKw();
    }

    /** Without a selection, an exhausted budget still allows each method's first attempt, which takes linear time. */
    private boolean shouldStop(Budget budget) {
        return bestKw == null ? options.isCancelled().getAsBoolean() : budget.isExhausted();
    }

    private void keepIfBest(long @Nullable [] calledKw) {
        if (calledKw != null && verifier.findViolation(calledKw) == null) {
            BigInteger cost = verifier.computeCost(calledKw);
            if (bestKw == null || cost.compareTo(bestCost) < 0) {
                bestKw = calledKw;
                bestCost = cost;
            }
        }
    }

    private boolean isGapWithin(PriceSearch prices, double gap) {
        return bestKw != null && bestCost.doubleValue() <= addGap(prices, gap);
    }

    private static double addGap(PriceSearch prices, double gap) {
        return prices.getLowerBound() + gap * Math.abs(prices.getLowerBound());
    }
}
