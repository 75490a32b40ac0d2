package dev.troth.solver;

import static dev.troth.core.day.MarketDay.NONE;
import static dev.troth.core.day.Multipliers.MAX_PRICE;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.day.DayConditions.Link;
import dev.troth.core.day.DayGroup;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Multipliers;
import dev.troth.core.day.Relaxation;
import java.math.BigInteger;
import java.util.Arrays;

/** Maximizes the lower bound by subgradient ascent. The minimizers that it meets also guide the search for a selection. */
final class PriceSearch {
    private static final double FIRST_STEP = 0.3;
    private static final double LAST_STEP = 0.0001;
    private static final int MAX_ITERATION_COUNT = 4_000;
    private static final int ITERATIONS_PER_PROOF_ATTEMPT = 50;

    /** The size of a typical multiplier, which makes its rounding negligible. */
    private static final double WEIGHTED_SCALE = 1e7;

    /** From this progress on, the minimizers oscillate around an optimum of the linear relaxation. */
    private static final double AVERAGING_PROGRESS = 0.6;

    private final MarketDay day;
    private final DayTerms terms;
    private final Relaxation relaxation;
    private final double priceScale;
    private final double stepScale;
    private final Multipliers multipliers;
    private final AdamAscent intervalAscent;
    private final AdamAscent zoneAscent;
    private final AdamAscent energyAscent;
    private final AdamAscent linkAscent;

    // The last minimizer's sums. The first two hold the change from the previous interval.
    private final long[] totalStepsKw;
    private final long[][] usageStepsKw;
    private final long[] groupEnergies;

    /** By pledge, over the late minimizers. */
    private final long[] amountSumsKw;

    private int summedCount;

    private Multipliers bestMultipliers;
    private BigInteger bestMinimum;

    private PriceSearch(MarketDay day, Relaxation relaxation, Multipliers start, double priceScale, double stepScale) {
        this.day = day;
        terms = day.getTerms();
        this.relaxation = relaxation;
        this.priceScale = priceScale;
        this.stepScale = stepScale;
        multipliers = start;
        intervalAscent = new AdamAscent(start.intervals());
        zoneAscent = new AdamAscent(start.zones());
        energyAscent = new AdamAscent(start.energies());
        linkAscent = new AdamAscent(start.links());
        totalStepsKw = new long[terms.getIntervalCount() + 1];
        usageStepsKw = new long[terms.getLimitCount()][totalStepsKw.length];
        groupEnergies = new long[day.getGroups().size()];
        amountSumsKw = new long[day.getPledgeCount()];
        bestMultipliers = Multipliers.createZero(day, start.bidWeight());
        bestMinimum = relaxation.minimize(bestMultipliers);
    }

    /** Searches for the best lower bound, and stops early at a proof of infeasibility. */
    static PriceSearch findBound(MarketDay day, Relaxation relaxation, Budget budget) {
        var estimate = new PriceEstimate(day, relaxation);
        long bidWeight = Math.clamp((long) (WEIGHTED_SCALE / estimate.getScale()), 1, Multipliers.getMaxBidWeight(day));
        Multipliers start = Multipliers.createZero(day, bidWeight);
        Arrays.setAll(start.intervals(), interval -> bidWeight * Math.max(0, estimate.getPrice(interval)));
        var search =
                new PriceSearch(day, relaxation, start, estimate.getScale(), estimate.getScale() * (double) bidWeight);
        search.ascend(budget);
        return search;
    }

    /** Searches only for a proof of infeasibility. */
    static PriceSearch findInfeasibility(MarketDay day, Relaxation relaxation, Budget budget) {
        var search = new PriceSearch(day, relaxation, Multipliers.createZero(day, 0), 1, WEIGHTED_SCALE);
        search.ascend(budget);
        return search;
    }

    boolean provesInfeasibility() {
        return bestMultipliers.bidWeight() == 0 && bestMinimum.signum() > 0;
    }

    Multipliers getMultipliers() {
        return bestMultipliers;
    }

    double getLowerBound() {
        return Math.ceil(bestMinimum.doubleValue() / (double) bestMultipliers.bidWeight());
    }

    double getPriceScale() {
        return priceScale;
    }

    /** Returns the pledge's mean amount in the late minimizers, which approximates an optimum of the linear relaxation. */
    double getMeanKw(int index) {
        return (double) amountSumsKw[index] / Math.max(1, summedCount);
    }

    /** Returns whether some late minimizers call the pledge, but not all of them in full. */
    boolean isMarginal(int index) {
        return amountSumsKw[index] > 0 && amountSumsKw[index] < summedCount * relaxation.getUpperKw(index);
    }

    private void ascend(Budget total) {
        long iterationSteps = 2L * day.getPledgeCount()
                + multipliers.intervals().length
                + multipliers.zones().length
                + 4L * multipliers.links().length;
        Budget budget = total.createChild(1, (double) iterationSteps * MAX_ITERATION_COUNT);
        double progress = budget.getProgress();
        for (int iteration = 1; progress < 1; iteration++) {
            if (iteration % ITERATIONS_PER_PROOF_ATTEMPT == 0) {
                keepInfeasibilityProof();
            }
            if (provesInfeasibility()) {
                return;
            }
            BigInteger minimum = relaxation.minimize(multipliers);
            if (minimum.compareTo(bestMinimum) > 0) {
                bestMinimum = minimum;
                bestMultipliers = multipliers.copyWithBidWeight(multipliers.bidWeight());
            }
            sumMinimizer(progress);
            double step = FIRST_STEP * StrictMath.pow(LAST_STEP / FIRST_STEP, progress);
            updateIntervalPrices(step);
            updateLimitPrices(step);
            budget.addSteps(iterationSteps);
            progress = budget.getProgress();
        }
    }

    /** The multipliers of an infeasible day grow without limit, in a direction that proves it. */
    private void keepInfeasibilityProof() {
        Multipliers withoutBids = multipliers.copyWithBidWeight(0);
        BigInteger minimum = relaxation.minimize(withoutBids);
        if (minimum.signum() > 0) {
            bestMultipliers = withoutBids;
            bestMinimum = minimum;
        }
    }

    private void sumMinimizer(double progress) {
        Arrays.fill(totalStepsKw, 0);
        Arrays.fill(groupEnergies, 0);
        Arrays.stream(usageStepsKw).forEach(steps -> Arrays.fill(steps, 0));
        int weight = progress >= AVERAGING_PROGRESS ? 1 : 0;
        summedCount += weight;
        for (int index = 0; index < amountSumsKw.length; index++) {
            long kw = relaxation.getRelaxedKw(index);
            if (kw > 0) {
                amountSumsKw[index] += weight * kw;
                addSteps(totalStepsKw, index, day.addsToTotal(index) ? kw : 0);
                addUsage(day.getLimitUsage(index).consumed(), index, kw);
                addUsage(day.getLimitUsage(index).supplied(), index, -kw);
                if (day.getGroupIndex(index) != NONE) {
                    groupEnergies[day.getGroupIndex(index)] += kw * day.getLength(index);
                }
            }
        }
    }

    private void addUsage(ImmutableIntArray limits, int index, long kw) {
        for (int position = 0; position < limits.length(); position++) {
            addSteps(usageStepsKw[limits.get(position)], index, kw);
        }
    }

    private void addSteps(long[] stepsKw, int index, long kw) {
        stepsKw[day.getStartInterval(index)] += kw;
        stepsKw[day.getEndInterval(index)] -= kw;
    }

    /** The bound has kinks at 0 and at the shortfall price, which are often optimal. A step stops at them. */
    private void updateIntervalPrices(double step) {
        long shortfallPrice = multipliers.bidWeight() * terms.getShortfallPrice();
        long totalKw = 0;
        for (int interval = 0; interval < terms.getIntervalCount(); interval++) {
            totalKw += totalStepsKw[interval];
            long price = multipliers.intervals()[interval];
            long targetKw = terms.getTargetKw(interval);
            long lowKw = price < 0
                    ? terms.getMaxTotalKw(interval)
                    : price < shortfallPrice ? targetKw : terms.getMinTotalKw(interval);
            long highKw = price <= 0
                    ? terms.getMaxTotalKw(interval)
                    : price <= shortfallPrice ? targetKw : terms.getMinTotalKw(interval);
            long gradient = Math.clamp(totalKw, lowKw, highKw) - totalKw;
            boolean hasShortfallKink = terms.getMinTotalKw(interval) < targetKw;
            long min = price > 0 || (price == 0 && gradient >= 0) ? 0 : -MAX_PRICE;
            long max = price < 0 ? 0 : MAX_PRICE;
            intervalAscent.applyGradient(
                    interval,
                    (double) gradient,
                    step,
                    stepScale,
                    hasShortfallKink && price > shortfallPrice ? shortfallPrice : min,
                    hasShortfallKink && price < shortfallPrice ? Math.min(max, shortfallPrice) : max);
        }
    }

    /** These prices offset those of the intervals, so their steps grow with them. */
    private void updateLimitPrices(double step) {
        double meanScale = Math.max(
                stepScale,
                Arrays.stream(multipliers.intervals()).map(Math::abs).average().orElseThrow());
        for (int limit = 0; limit < usageStepsKw.length; limit++) {
            long usageKw = 0;
            for (int interval = 0; interval < terms.getIntervalCount(); interval++) {
                usageKw += usageStepsKw[limit][interval];
                long excessKw = usageKw - terms.getFixedLimitKw(limit, interval);
                zoneAscent.applyGradient(
                        limit * terms.getIntervalCount() + interval,
                        (double) excessKw,
                        step,
                        Math.max(stepScale, (double) Math.abs(multipliers.intervals()[interval])));
            }
        }
        for (int groupIndex = 0; groupIndex < groupEnergies.length; groupIndex++) {
            DayGroup group = day.getGroups().get(groupIndex);
            if (group.hasEnergyLimit()) {
                energyAscent.applyGradient(
                        groupIndex, (double) (groupEnergies[groupIndex] - group.getMaxEnergy()), step, meanScale);
            }
        }
        for (int linkIndex = 0; linkIndex < multipliers.links().length; linkIndex++) {
            Link link = day.getConditions().getLink(linkIndex);
            int gradient = Long.signum(relaxation.getRelaxedKw(link.dependent()))
                    - Long.signum(relaxation.getRelaxedKw(link.required()));
            linkAscent.applyGradient(linkIndex, gradient, step, meanScale);
        }
    }
}
