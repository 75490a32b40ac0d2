package dev.troth.core.closing;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Predicts the outcomes of a home's waiting rounds, in priority order, from those that one block has decided. It assumes
 * that a waiting claim can gain only what the home's other rounds release. A wrong prediction changes only which round
 * gets the capacity, so since rules version 5 rounds yield only if waiting could make one of them expire or time out.
 */
final class ChainPrediction {
    /** A round nearer to a decision than this has its own answer within two round trips, and so keeps its priority. */
    static final int MIN_YIELDING_DEPTH = 3;

    /** Exceeds the time of one link of a chain, which is about 1.5 round trips. */
    private static final long MAX_LINK_MILLIS = 1_000;

    /** Below {@link #MAX_LINK_MILLIS}, because a timeout costs a round only its priority, as a wrong prediction does. */
    private static final long LINK_MILLIS_WITHIN_GRACE = 250;

    /** In pledges and claims. A longer chain continues at its next decision. */
    private static final int MAX_WORK = 5_000;

    /** A prediction compares this many pairs of claims in the time that one pledge takes. */
    private static final int VISITS_PER_WORK = 64;

    /** About four searches that reach their limit. Afterwards only the rounds that need no search are predicted. */
    private static final long MAX_SEARCH_STEPS = 12 << 20;

    private enum Result {
        UNKNOWN,
        FINALIZES,
        ABORTS
    }

    private static final class PredictedRound {
        final ClosingRound round;
        final List<Holding> holdings = new ArrayList<>();
        Result result = Result.UNKNOWN;

        /** The number of links from a decided round. */
        int depth;

        /** The most kW of one grant that a finalization releases. */
        long releasableKw;

        PredictedRound(ClosingRound round) {
            this.round = round;
        }
    }

    private static final class Holding {
        final PredictedRound holder;
        final Claim claim;

        /** All holdings of the resource, the decided rounds' first and then by priority. */
        final List<Holding> rivals;

        long kw;
        boolean yields;

        Holding(PredictedRound holder, Claim claim, List<Holding> rivals) {
            this.holder = holder;
            this.claim = claim;
            this.rivals = rivals;
            kw = claim.getGrantedKw();
        }

        boolean competesWith(Holding other) {
            Window window = holder.round.getTerms().getWindow();
            Window otherWindow = other.holder.round.getTerms().getWindow();
            return !equals(other)
                    && window.getStartMillis() < otherWindow.getEndMillis()
                    && otherWindow.getStartMillis() < window.getEndMillis();
        }
    }

    private final Map<String, List<Holding>> holdingsByResource = new HashMap<>();
    private long visitCount;
    private long searchStepCount;

    Map<String, RoundEvent> decideYields(
            List<WaitChains.Decision> decisions,
            Collection<ClosingRound> waitingRounds,
            Function<ClosingRound, HomeContext> contexts) {
        Rules rules = contexts.apply(waitingRounds.iterator().next()).blockRules();
        List<PredictedRound> predicted = new ArrayList<>();
        long work = 0;
        for (WaitChains.Decision decision : decisions) {
            if (work + decision.claims().size() <= MAX_WORK / 2) {
                work += decision.claims().size();
                PredictedRound decided = addRound(decision.round(), decision.claims());
                if (decision.finalizes()) {
                    markFinalizing(decided, rules);
                } else {
                    decided.result = Result.ABORTS;
                }
            }
        }
        for (ClosingRound round : waitingRounds) {
            work += round.getClosingState().getSolver().getSize();
            if (work > MAX_WORK) {
                break;
            }
            predicted.add(addRound(round, round.getClosingState().getClaims().listAll()));
        }
        predicted.forEach(round -> predictResult(round, contexts.apply(round.round)));

        if (predicted.stream().allMatch(round -> canAwaitChain(round, contexts.apply(round.round)))) {
            return Map.of();
        }
        Map<String, RoundEvent> events = new LinkedHashMap<>();
        for (PredictedRound round : predicted) {
            List<String> resourceIds = round.holdings.stream()
                    .filter(holding -> holding.yields)
                    .map(holding -> holding.claim.resourceId)
                    .toList();
            RoundEvent event = Yields.decideYield(
                    round.round, resourceIds, contexts.apply(round.round).nowMillis());
            if (event != null) {
                events.put(round.round.getId(), event);
            }
        }
        return events;
    }

    /** Returns whether the chain reaches the round before its limit and its requests' timeout if no round yields. */
    private static boolean canAwaitChain(PredictedRound predicted, HomeContext home) {
        ClosingRound round = predicted.round;
        return home.blockRules().has(Feature.YIELDS_ONLY_NEAR_LIMIT)
                && home.nowMillis() + predicted.depth * MAX_LINK_MILLIS < ClosingTimes.getLimitMillis(round)
                && predicted.depth * LINK_MILLIS_WITHIN_GRACE < round.getTerms().getGraceMillis();
    }

    private PredictedRound addRound(ClosingRound round, List<Claim> claims) {
        var predicted = new PredictedRound(round);
        for (Claim claim : claims) {
            List<Holding> rivals = holdingsByResource.computeIfAbsent(claim.resourceId, _ -> new ArrayList<>());
            rivals.add(new Holding(predicted, claim, rivals));
            predicted.holdings.add(rivals.getLast());
        }
        return predicted;
    }

    private void predictResult(PredictedRound predicted, HomeContext home) {
        ClosingRound round = predicted.round;
        if (searchStepCount > MAX_SEARCH_STEPS
                && home.blockRules().has(Feature.BOUNDED_PREDICTION_STEPS)
                && mayNeedSearch(predicted)) {
            return;
        }
        Selections selections = round.getClosingState().getSelections();
        long[] certainKw = new long[predicted.holdings.size()];
        long[] possibleKw = new long[certainKw.length];
        long[] neededKw =
                round.getClosingState().getClaims().sumPledges(selections.findPossible(Claim::getAttainableKw)::get);
        for (Holding holding : predicted.holdings) {
            visitCount += holding.rivals.size();
            if (visitCount > MAX_WORK * VISITS_PER_WORK) {
                return;
            }
            estimateGrant(holding, neededKw[holding.claim.index], certainKw, possibleKw);
        }
        BitSet responsive = PledgeSets.subtract(
                selections.getActive(),
                round.getPledges().selectByOwner(owner -> home.freshness().isOverdue(round.getOrganizationId(owner))));
        Selector.Result selected = selections.select(claim -> certainKw[claim.index], responsive, home);
        searchStepCount += selected.stepCount();
        if (selected.meetsTarget()) {
            markFinalizing(predicted, home.blockRules());
            long[] selectedKw = round.getClosingState().getClaims().sumPledges(selected.members()::get);
            predicted.holdings.forEach(holding -> takeReleasedKw(holding, selectedKw[holding.claim.index]));
            return;
        }
        Selector.Result possible = selections.select(claim -> possibleKw[claim.index], selections.getActive(), home);
        searchStepCount += possible.stepCount();
        predicted.result = possible.meetsTarget() ? Result.UNKNOWN : Result.ABORTS;
    }

    /** A selection searches only among the pledges of one claim, or for a set within {@code max_kw}. */
    private static boolean mayNeedSearch(PredictedRound predicted) {
        return predicted.round.getPledges().getShared().cardinality() > predicted.holdings.size()
                || predicted.round.getTerms().getMaxKw() != 0;
    }

    /** Sets the claim's elements of both arrays. Unless a rival commits, it may be waiting for another home's round. */
    private static void estimateGrant(Holding holding, long neededKw, long[] certainKw, long[] possibleKw) {
        long releasedKw = 0;
        long undecidedKw = 0;
        boolean isTaken = false;
        for (Holding rival : holding.rivals) {
            if (holding.kw < neededKw && rival.kw > 0 && holding.competesWith(rival)) {
                switch (rival.holder.result) {
                    case UNKNOWN -> undecidedKw += rival.kw;
                    case FINALIZES -> {
                        undecidedKw += Math.min(rival.kw, rival.holder.releasableKw);
                        isTaken |= rival.kw > rival.holder.releasableKw;
                    }
                    case ABORTS -> releasedKw += rival.kw;
                }
                holding.holder.depth = Math.max(holding.holder.depth, rival.holder.depth + 1);
            }
        }
        long limitKw = holding.claim.getAttainableKw();
        certainKw[holding.claim.index] = Math.min(limitKw, holding.kw + releasedKw);
        possibleKw[holding.claim.index] = isTaken ? Math.min(limitKw, holding.kw + releasedKw + undecidedKw) : limitKw;
    }

    /** Every earlier rival that aborts must yield, or the released kW would go to it first. */
    private static void takeReleasedKw(Holding holding, long selectedKw) {
        if (selectedKw <= holding.kw) {
            return;
        }
        for (Holding rival : holding.rivals) {
            if (rival.holder.result == Result.ABORTS && holding.competesWith(rival)) {
                long kw = Math.min(rival.kw, selectedKw - holding.kw);
                rival.kw -= kw;
                holding.kw += kw;
                rival.yields = rival.holder.depth >= MIN_YIELDING_DEPTH;
            }
        }
    }

    /** A cap can release any of a round's grants, but in total only what its pledges have beyond the target. */
    private static void markFinalizing(PredictedRound predicted, Rules rules) {
        ClosingRound round = predicted.round;
        predicted.result = Result.FINALIZES;
        if (round.getTerms().getCapKw() != 0) {
            predicted.releasableKw =
                    rules.has(Feature.CAPPED_PREDICTIONS) ? round.getPledgedKw() - round.getTargetKw() : Long.MAX_VALUE;
        }
    }
}
