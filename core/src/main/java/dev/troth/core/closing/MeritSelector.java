package dev.troth.core.closing;

import dev.troth.core.clearing.MeritSelection;
import dev.troth.core.clearing.PackingSearch;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/** Combines a round's claims with its cap and its {@code max_kw}, since rules version 5. No method changes a set. */
record MeritSelector(
        RoundTerms terms, Solver solver, Selector selector, BitSet active, IntToLongFunction limitKwByClaim) {
    /** The searches for the largest attainable total stop after this many steps. */
    private static final long MAX_SHORTFALL_STEPS = 4 << 20;

    /**
     * Why a round misses its target.
     *
     * @param packed the pledges beside which a shared pledge is taken if it exceeds its claim's limit
     * @param shortfallKw what every selection is proven to lack; 0 if {@code isSearchLimited}
     * @param smallestSelectionKw 0 unless only {@code max_kw} prevents a selection
     */
    record Miss(BitSet packed, long shortfallKw, long smallestSelectionKw, boolean isSearchLimited) {}

    /** As {@link Selector#select}, but the result meets the target only if a valid selection fits {@code max_kw}. */
    Selector.Result selectWithinMaximum(BitSet carrying) {
        Selector.Result packed = selector.select(active, limitKwByClaim, carrying);
        if (terms.getMaxKw() == 0 || !packed.meetsTarget() || solver.getTotalKw(packed.members()) <= terms.getMaxKw()) {
            return packed;
        }
        MeritSelection merit = createMeritSelection(packed, carrying);
        boolean fits = merit.fitsMaximum();
        return new Selector.Result(
                packed.members(),
                fits,
                fits ? packed.isSearchLimited() : merit.isLimited(),
                packed.stepCount() + merit.getStepCount());
    }

    /** @param packed a result of {@link #selectWithinMaximum} for {@code carrying} that meets the target */
    CappedSelection applyCap(Selector.Result packed, BitSet carrying, LongConsumer searchSteps) {
        BitSet fitting = terms.getCapKw() == 0 ? packed.members() : selector.solveFitting(active, limitKwByClaim);
        if (terms.getCapKw() == 0 || solver.getTotalKw(fitting) <= terms.getCapKw()) {
            return new CappedSelection(packed, solver.selectAll(packed.members()));
        }
        MeritSelection merit = createMeritSelection(packed, carrying);
        MeritSelection.Cheapest cheapest = merit.findCheapest();
        boolean isContested = !fitting.equals(packed.members());
        Optional<Selection> trimmed = isContested ? merit.trimAndPack(cheapest) : Optional.empty();
        Selector.Result selected = isContested
                ? selector.selectSuperset(
                        active,
                        limitKwByClaim,
                        carrying,
                        trimmed.map(Selection::getMembers).orElseGet(cheapest::getMembers))
                : packed;
        Selection called = trimmed.orElseGet(() -> merit.trimToCap(selected.members(), cheapest));
        long stepCount = selected.stepCount() + merit.getStepCount();
        searchSteps.accept(stepCount);
        return new CappedSelection(
                new Selector.Result(selected.members(), true, selected.isSearchLimited(), stepCount),
                called,
                merit.isLimited());
    }

    /** @param attainable a result of {@link #selectWithinMaximum} for all active pledges that misses the target */
    Miss explainMiss(Selector.Result attainable, LongConsumer searchSteps) {
        if (solver.getTotalKw(attainable.members()) >= terms.getTargetKw()) {
            MeritSelection merit = createMeritSelection(attainable, active);
            long smallestKw = merit.findSmallestTotalKw();
            searchSteps.accept(merit.getStepCount());
            return attainable.isSearchLimited()
                    ? new Miss(new BitSet(0), 0, smallestKw, true)
                    : new Miss(attainable.members(), terms.getTargetKw(), smallestKw, false);
        }
        if (attainable.isSearchLimited()) {
            return new Miss(new BitSet(0), 0, 0, true);
        }
        BitSet largest = attainable.members();
        long reachedKw = solver.getTotalKw(largest);
        long missedKw =
                Math.min(terms.getTargetKw(), solver.getTotalKw(selector.solveFitting(active, limitKwByClaim)) + 1);
        long stepCount = 0;
        while (missedKw - reachedKw > 1 && stepCount < MAX_SHORTFALL_STEPS) {
            long trialKw = (reachedKw + missedKw) / 2;
            Selector.Result trial = selector.withTarget(trialKw).select(active, limitKwByClaim, active);
            stepCount += trial.stepCount();
            if (trial.meetsTarget()) {
                largest = trial.members();
                reachedKw = solver.getTotalKw(largest);
            } else if (trial.isSearchLimited()) {
                break;
            } else {
                missedKw = trialKw;
            }
        }
        searchSteps.accept(stepCount);
        return new Miss(
                Mutation.ABORT_OMITS_TAKEN_CAPACITY.isActive()
                        ? largest
                        : selector.packBeside(active, limitKwByClaim, largest),
                terms.getTargetKw() - missedKw + 1,
                0,
                false);
    }

    private MeritSelection createMeritSelection(Selector.Result packed, BitSet carrying) {
        BitSet fitting = selector.solveFitting(active, limitKwByClaim);
        List<PackingSearch.Group> groups = selector.listContestedGroups(fitting, limitKwByClaim);
        return solver.createMeritSelection(fitting, groups, packed.members(), carrying);
    }
}
