package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Selection} of a decided round, for one evaluation. Compiling the conditions parses every offer, so it does
 * that only for a result that depends on one.
 */
final class CommittedEffects {
    private final RoundActor round;
    /** It has the conditions only in a round with intervals, which keeps them compiled. */
    private final Selection amounts;

    private @Nullable Selection withConditions;

    CommittedEffects(RoundActor round) {
        this.round = round;
        AcceptedPledges pledges = round.getPledges();
        amounts = round.captureSelection(
                        pledges,
                        () -> Solver.compileUnconditional(
                                round.getTerms(),
                                pledges.size(),
                                pledges::getKw,
                                index -> pledges.getCountedKw(index) > 0))
                .get();
    }

    BitSet getMembers() {
        return amounts.getMembers();
    }

    /** See {@link Selection#getTotalKw(BitSet)}. */
    long getTotalKw(BitSet subset) {
        return amounts.getTotalKw(subset);
    }

    List<Long> listIntervalKw(BitSet subset) {
        return amounts.listIntervalKw(subset);
    }

    /** See {@link Selection#solve}. */
    BitSet solve(BitSet candidates) {
        if (round.getTerms().hasIntervals()) {
            return amounts.solve(candidates);
        }
        BitSet members = getMembers();
        BitSet holding = PledgeSets.intersect(members, candidates);
        if (holding.equals(members) || holding.stream().noneMatch(round.getPledges()::isConditional)) {
            return holding;
        }
        if (withConditions == null) {
            withConditions = round.captureSelection(round.getPledges()).get();
        }
        return withConditions.solve(candidates);
    }
}
