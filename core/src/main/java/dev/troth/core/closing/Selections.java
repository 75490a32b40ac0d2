package dev.troth.core.closing;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.protocol.Mutation;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Selector} of a round's current pledges, and caches its results. Callers must not change a set. */
final class Selections {
    /** One evaluation has at most this many different inputs. */
    private static final int MAX_CACHED_COUNT = 5;

    // The work that a run of the cap rule is charged, and what a run that finds no fit is charged in addition.
    private static final long CAP_RULE_STEPS_PER_NODE = 16;
    private static final long FAILED_CAP_RULE_STEPS = 200_000;

    /** It has the block's rules, because a replica that restarts after their activation computes its results anew. */
    private record Input(LongBuffer limitsKw, BitSet carrying, Rules blockRules) {}

    private final ClosingRound round;
    private final Claims claims;
    private final Solver solver;
    private final Selector selector;
    private final BitSet active;
    /** In the order of their last use. */
    private final SequencedMap<Input, Selector.Result> results = new LinkedHashMap<>(2, 0.75f, /* accessOrder= */ true);

    private long @Nullable [] totalsKw;
    private long @Nullable [] possibleLimitsKw;
    private @Nullable BitSet possible;

    Selections(ClosingRound round, Claims claims) {
        ClosingPledges pledges = round.getPledges();
        this.round = round;
        this.claims = claims;
        solver = round.getClosingState().getSolver();
        selector = createSelector(new BitSet(0));
        active = PledgeSets.select(pledges.size(), pledges::isActive);
    }

    Solver getSolver() {
        return solver;
    }

    /** Returns the pledges that are neither withdrawn nor declined. */
    BitSet getActive() {
        return active;
    }

    /** Returns the kW of the active pledges, by claim. */
    long[] getTotalsKw() {
        if (totalsKw == null) {
            totalsKw = claims.sumPledges(active::get);
        }
        return totalsKw;
    }

    void removePledge(int index) {
        active.clear(index);
        results.clear();
        totalsKw = null;
        possible = null;
    }

    /** Charges a cached result too, because the work of a block must not depend on when a replica last restarted. */
    Selector.Result select(ToLongFunction<Claim> limitKw, BitSet carrying, HomeContext home) {
        long[] limitsKw = listLimits(limitKw);
        Selector.Result result = results.computeIfAbsent(
                new Input(
                        LongBuffer.wrap(limitsKw),
                        PledgeSets.intersect(carrying, active),
                        Mutation.SELECTION_CACHED_ACROSS_ACTIVATION.isActive() ? round.getRules() : home.blockRules()),
                input -> input.blockRules().has(Feature.MERIT_ORDER_SEARCH)
                        ? createMeritSelector(limitKw).selectWithinMaximum(input.carrying())
                        : selectWithinMaximum(limitsKw, input.carrying(), input.blockRules()));
        if (results.size() > MAX_CACHED_COUNT) {
            results.pollFirstEntry();
        }
        home.searchSteps().accept(result.stepCount());
        return result;
    }

    MeritSelector createMeritSelector(ToLongFunction<Claim> limitKw) {
        long[] limitsKw = listLimits(limitKw);
        return new MeritSelector(round.getTerms(), solver, selector, active, claimIndex -> limitsKw[claimIndex]);
    }

    /** Selects within the grants, and prefers every other pledge to the {@code demoted} ones. */
    Selector.Result selectDemoting(BitSet demoted, BitSet carrying, HomeContext home) {
        long[] limitsKw = listLimits(Claim::getGrantedKw);
        Selector.Result result = createSelector(demoted).select(active, claimIndex -> limitsKw[claimIndex], carrying);
        home.searchSteps().accept(result.stepCount());
        return result;
    }

    /** Runs the cap rule of version 4. If its result exceeds {@code max_kw}, this runs it again with that as the cap. */
    Selection applyCap(BitSet members, BitSet carrying, Rules blockRules) {
        Selection called = solver.select(members, carrying, blockRules);
        long maxKw = round.getTerms().getMaxKw();
        return maxKw > round.getTerms().getCapKw() && called.getTotalKw() > maxKw
                ? solver.withCap(maxKw).select(members, carrying, blockRules)
                : called;
    }

    /** A selection meets the target only if the cap rule can bring it down to {@code max_kw}. */
    private Selector.Result selectWithinMaximum(long[] limitsKw, BitSet carrying, Rules blockRules) {
        IntToLongFunction limits = claimIndex -> limitsKw[claimIndex];
        Selector.Result first = selector.select(active, limits, carrying);
        long maxKw = round.getTerms().getMaxKw();
        if (maxKw == 0 || !first.meetsTarget() || solver.getTotalKw(first.members()) <= maxKw) {
            return first;
        }
        long stepCount = first.stepCount() + CAP_RULE_STEPS_PER_NODE * solver.getSize();
        if (applyCap(first.members(), carrying, blockRules).getTotalKw() <= maxKw) {
            return new Selector.Result(first.members(), true, first.isSearchLimited(), stepCount);
        }
        stepCount += FAILED_CAP_RULE_STEPS;
        BitSet fitting = selector.solveFitting(active, limits);
        if (fitting.equals(first.members())) {
            return new Selector.Result(first.members(), false, first.isSearchLimited(), stepCount);
        }
        // A pledge that fits under max_kw may have lost its claim's capacity to one that does not.
        BitSet preferred = applyCap(fitting, carrying, blockRules).getMembers();
        Selector.Result second =
                createSelector(PledgeSets.subtract(fitting, preferred)).select(active, limits, carrying);
        boolean fits = second.meetsTarget()
                && applyCap(second.members(), carrying, blockRules).getTotalKw() <= maxKw;
        return new Selector.Result(
                fits ? second.members() : first.members(),
                fits,
                !fits || second.isSearchLimited(),
                stepCount + second.stepCount() + 2 * FAILED_CAP_RULE_STEPS);
    }

    /** Returns the pledges that some outcome may still commit. Those of one claim need not fit together. */
    BitSet findPossible(ToLongFunction<Claim> attainableKw) {
        long[] limitsKw = listLimits(attainableKw);
        if (possible == null || !Arrays.equals(limitsKw, possibleLimitsKw)) {
            possibleLimitsKw = limitsKw;
            possible = selector.solveFitting(active, claimIndex -> limitsKw[claimIndex]);
        }
        return possible;
    }

    private Selector createSelector(BitSet demoted) {
        return new Selector(
                solver,
                round.getTargetKw(),
                claims.listAll().size(),
                claims::getClaimIndex,
                index -> demoted.get(index)
                        ? Long.MAX_VALUE
                        : round.getPledges().parseOffer(index).getTerms().getPricePerMwh());
    }

    /** Limits above a claim's total are equivalent, so they give one key. */
    private long[] listLimits(ToLongFunction<Claim> limitKw) {
        long[] limitsKw = getTotalsKw().clone();
        for (Claim claim : claims.listAll()) {
            limitsKw[claim.index] = Math.min(limitsKw[claim.index], limitKw.applyAsLong(claim));
        }
        return limitsKw;
    }
}
