package dev.troth.core.round;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;

import dev.troth.core.clearing.Solver;
import dev.troth.core.view.PledgeRange;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.function.UnaryOperator;

/** What only the home knows about a round. */
public final class RoundViews {
    private RoundViews() {}

    /** Replaces a participant's view of the round with the home's, without pledges. */
    public static void describeRound(RoundActor round, Round.Builder view) {
        view.setPledgedKw(round.getPledgedKw())
                .setPledgeCount(round.getPledges().size())
                .setSettled(round.isRetired());
        if (round.getOutcome() != null) {
            Audience audience = round.getAudience();
            for (int ownerIndex = 0; ownerIndex < audience.size(); ownerIndex++) {
                if (round.getSettlement().awaitsApplied(ownerIndex)) {
                    view.addWaitingFor(audience.getOrganizationId(ownerIndex));
                } else if (round.getSettlement().hasApplied(ownerIndex)) {
                    view.addAppliedBy(audience.getOrganizationId(ownerIndex));
                }
            }
        } else if (round.hasClosing()) {
            BitSet ownerIndexes = new BitSet();
            round.getClosing().getOutstanding().stream()
                    .forEach(index -> ownerIndexes.set(round.getPledges().getOwnerIndex(index)));
            ownerIndexes.stream()
                    .mapToObj(round.getAudience()::getOrganizationId)
                    .forEach(view::addWaitingFor);
            view.setStatus(ROUND_STATUS_CLOSING);
        }
    }

    /** Requires {@code firstIndex <= endIndex <= pledge_count}. */
    public static PledgeRange capturePledges(RoundActor round, int firstIndex, int endIndex) {
        return new AcceptedRange(round, firstIndex, endIndex);
    }

    /** Returns a function that adds the kW whose conditions hold now. It runs the solver, and any thread may call it. */
    public static UnaryOperator<Round> captureHoldingKw(RoundActor round) {
        if (round.getOutcome() != null) {
            return UnaryOperator.identity();
        }
        if (round.hasClosing()) {
            Solver solver = round.getClosing().getSolver();
            BitSet possible = round.getClosing().getPossible();
            return view ->
                    view.toBuilder().setHoldingKw(solver.getTotalKw(possible)).build();
        }
        RoundTerms terms = round.getTerms();
        AcceptedPledges pledges = round.getPledges().createSnapshot();
        return view -> {
            Solver solver = Closing.compileSolver(terms, pledges);
            BitSet holding = solver.solve(PledgeSets.select(pledges.size(), index -> !pledges.isWithdrawn(index)));
            return view.toBuilder().setHoldingKw(solver.getTotalKw(holding)).build();
        };
    }
}
