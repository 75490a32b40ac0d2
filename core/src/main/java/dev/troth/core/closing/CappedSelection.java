package dev.troth.core.closing;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import java.util.BitSet;
import java.util.function.Function;

/**
 * A selection, and the part of it that the cap rule calls.
 *
 * @param isCapSearchLimited whether the cap rule ran out of steps; version 4 does not track that
 */
record CappedSelection(Selector.Result selected, Selection called, boolean isCapSearchLimited) {
    /** Each costs a search and a run of the cap rule. */
    private static final int MAX_RESELECTION_COUNT = 3;

    CappedSelection(Selector.Result selected, Selection called) {
        this(selected, called, false);
    }

    /** The rule of version 4: if a surplus pledge has excluded another of its claim, it selects again with that one last. */
    static CappedSelection applyCap(ClosingRound round, Selector.Result selected, BitSet fresh, HomeContext home) {
        Selections selections = round.getClosingState().getSelections();
        Function<Selector.Result, CappedSelection> capRule =
                result -> new CappedSelection(result, selections.applyCap(result.members(), fresh, home.blockRules()));
        CappedSelection best = capRule.apply(selected);
        CappedSelection latest = best;
        BitSet demoted = new BitSet();
        for (int count = 0; count < MAX_RESELECTION_COUNT; count++) {
            BitSet excluding = PledgeSets.subtract(latest.findExcludingSurplus(round.getClosingState()), demoted);
            if (excluding.isEmpty()) {
                break;
            }
            demoted.or(excluding);
            Selector.Result reselected = selections.selectDemoting(demoted, fresh, home);
            if (!reselected.meetsTarget() || reselected.isSearchLimited()) {
                break;
            }
            latest = capRule.apply(reselected);
            if (latest.isBetterThan(best, round.getTerms().getCapKw())) {
                best = latest;
            }
        }
        return best;
    }

    private BitSet findExcludingSurplus(ClosingState state) {
        BitSet surplus = PledgeSets.subtract(selected.members(), called.getMembers());
        if (surplus.isEmpty()) {
            return surplus;
        }
        BitSet excluded =
                PledgeSets.subtract(state.getSelections().findPossible(Claim::getAttainableKw), selected.members());
        long[] excludedKw = state.getClaims().sumPledges(excluded::get);
        return PledgeSets.filter(
                surplus, index -> state.getClaims().testClaim(index, claim -> excludedKw[claim.index] > 0));
    }

    private boolean isBetterThan(CappedSelection other, long capKw) {
        return !PledgeSets.subtract(called.getMembers(), other.selected.members())
                        .isEmpty()
                && called.getTotalKw() <= Math.max(capKw, other.called.getTotalKw());
    }
}
