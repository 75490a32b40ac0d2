package dev.troth.solver;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.troth.core.day.MarketDay.NONE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.FormatMethod;
import dev.troth.core.clearing.Explainer;
import dev.troth.core.day.AmountBounds;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Multipliers;
import dev.troth.core.day.Relaxation;
import dev.troth.core.day.Verdict;
import dev.troth.proto.Condition;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import java.util.BitSet;
import java.util.Locale;

/**
 * Explains a decided day for an auditor. It computes its own prices, because a home chooses the logged ones and could hide
 * its share of the gap with them. Not thread-safe.
 */
public final class DayExplainer {
    /** If several apply to a pledge, it gets the first. */
    public enum Cause {
        CALLED,
        WITHDRAWN,
        /** The home left it out of the candidates. */
        EXCLUDED,
        /** Its {@code min_kw} alone exceeds {@code max_kw}, a zone's limit or its group's energy. */
        TOO_LARGE,
        /** Its bid is not below the mean price of its intervals. */
        PRICE,
        /** Its bid is below that price, but not after the prices of the congested zones. */
        ZONE_LIMIT,
        /** Other members of its group were called, and leave no room or value the energy higher. */
        GROUP,
        CONDITION_UNMET,
        /** It is worth calling at these prices. Indivisible amounts can require that, and so can a home's bias. */
        PROFITABLE
    }

    public record Explanation(Cause cause, String message) {}

    private final MarketDay day;
    private final BitSet live;
    private final BitSet callable;
    private final DaySelection selection;
    private final Multipliers multipliers;
    private final Relaxation relaxation;
    private final DayResult result;

    /** @throws IllegalArgumentException if {@code calledKw} is no valid selection */
    public DayExplainer(DayVerifier verifier, long[] calledKw, SolverOptions options) {
        String violation = verifier.findViolation(calledKw);
        checkArgument(violation == null, "calledKw is invalid: %s", violation);
        day = verifier.getDay();
        live = verifier.copyLive();
        callable = verifier.copyCallable();
        selection = new DaySelection(day, calledKw);
        relaxation = new Relaxation(day, live);
        multipliers =
                PriceSearch.findBound(day, relaxation, new Budget(options)).getMultipliers();
        relaxation.minimize(multipliers);
        DayProposal proposal = DayProposal.newBuilder()
                .setCandidatesHash(verifier.hashCandidates())
                .addAllCalledKw(Longs.asList(calledKw))
                .setPrices(multipliers.encode())
                .build();
        result = ((Verdict.Valid) verifier.verifyProposal(proposal)).result();
    }

    /** Returns the cost, with the lower bound and the shares of the gap at the explainer's prices. */
    public DayResult getResult() {
        return result;
    }

    /** Returns the marginal price of an interval outside every congested zone, in minor currency units per MWh. */
    public double getIntervalPrice(int interval) {
        return (double) multipliers.intervals()[interval] / (double) multipliers.bidWeight();
    }

    /** Returns by how much a zone limit lowers that price inside its zone. */
    public double getZonePrice(int limit, int interval) {
        return (double) multipliers.getZonePrice(limit, interval) / (double) multipliers.bidWeight();
    }

    public Explanation explainPledge(int index) {
        if (selection.getCalledKw(index) > 0) {
            return createExplanation(Cause.CALLED, "called for %d kW", selection.getCalledKw(index));
        }
        if (!live.get(index)) {
            return createExplanation(Cause.WITHDRAWN, "withdrawn or replaced");
        }
        if (!callable.get(index)) {
            return createExplanation(Cause.EXCLUDED, "the home excluded it from the candidates");
        }
        long upperKw = AmountBounds.computeSoleUpperKw(day, index);
        if (upperKw < day.getMinKw(index)) {
            return createExplanation(
                    Cause.TOO_LARGE, "min_kw is %d, but the limits allow %d kW", day.getMinKw(index), upperKw);
        }
        return explainCandidate(index);
    }

    private Explanation explainCandidate(int index) {
        long bid = day.getPrice(index);
        double weight = (double) multipliers.bidWeight();
        double netValue = (double) bid - (double) relaxation.getReducedCost(index) / weight / day.getLength(index);
        double localPrice = netValue + (double) relaxation.getEnergyPrice(index) / weight;
        double systemPrice = day.addsToTotal(index) ? 0 : localPrice;
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            systemPrice += day.addsToTotal(index) ? getIntervalPrice(interval) / day.getLength(index) : 0;
        }
        // A marginal bid equals the price, up to the error of the ascent.
        double comparedBid = (double) bid + 0.001 * Math.abs(systemPrice);
        if (comparedBid >= Math.max(systemPrice, localPrice)) {
            return createExplanation(
                    Cause.PRICE, "its bid of %d is not below the mean price of %.0f", bid, systemPrice);
        }
        if (comparedBid >= localPrice) {
            return createExplanation(
                    Cause.ZONE_LIMIT,
                    "its bid of %d is not below %.0f, to which zone limits lower the mean price of %.0f",
                    bid,
                    localPrice,
                    systemPrice);
        }
        int groupIndex = day.getGroupIndex(index);
        if (groupIndex != NONE
                && selection.getCalledCount(groupIndex) > 0
                && (selection.getGroupAllowanceKw(index) < day.getMinKw(index) || comparedBid >= netValue)) {
            int overlapping = selection.findOverlappingMember(index);
            return createExplanation(
                    Cause.GROUP,
                    "pledge %d of group %s was called instead",
                    1 + (overlapping != NONE ? overlapping : selection.getFirstCalledMember(groupIndex)),
                    day.getGroups().get(groupIndex).getName());
        }
        selection.setKw(index, day.getPledgedKw(index));
        Explanation explanation = explainProfitable(index, localPrice);
        selection.rollBackChanges();
        return explanation;
    }

    private Explanation explainProfitable(int index, double localPrice) {
        int interval = selection.findUnmetInterval(index);
        if (interval == NONE) {
            return createExplanation(
                    Cause.PROFITABLE,
                    "not called although its bid of %d is below the mean price of %.0f",
                    day.getPrice(index),
                    localPrice);
        }
        Condition condition = requireNonNull(day.getConditions().getCondition(index));
        Condition leaf = requireNonNull(selection.findFalseLeaf(condition, interval));
        return createExplanation(
                Cause.CONDITION_UNMET,
                "in interval %d, %s",
                interval,
                Explainer.describeLeaf(
                        leaf,
                        selection.getLeafValue(leaf, interval),
                        day.getConditions().getThreshold(leaf)));
    }

    @FormatMethod
    private static Explanation createExplanation(Cause cause, String format, Object... arguments) {
        return new Explanation(cause, String.format(Locale.ROOT, format, arguments));
    }
}
