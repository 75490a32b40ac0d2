package dev.troth.core.round;

import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;

import dev.troth.core.clearing.Solver;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.Offer;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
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
            Set<String> waitingFor = new TreeSet<>();
            round.getClosing().getOutstanding().stream()
                    .forEach(index -> waitingFor.add(round.getPledges().getOwnerId(index)));
            view.setStatus(ROUND_STATUS_CLOSING).addAllWaitingFor(waitingFor);
        }
    }

    /** Adds up to {@code limit} pledges from {@code firstIndex}, and the cursor of the next page. */
    public static void listPledges(RoundActor round, int firstIndex, int limit, Round.Builder view) {
        int index = firstIndex;
        for (; index < round.getPledges().size() && view.getPledgesCount() < limit; index++) {
            Offer offer = round.getPledges().parseOffer(index);
            AcceptedPledgeState state = round.getPledges().getState(index);
            view.addPledges(Pledge.newBuilder()
                    .setId(Identifiers.join(round.getPledges().getOwnerId(index), offer.getName()))
                    .setRoundId(round.getId())
                    .setStatus(state.getWithdrawn() ? PLEDGE_STATUS_WITHDRAWN : PLEDGE_STATUS_ACCEPTED)
                    .setTerms(offer.getTerms())
                    .setReplacedBy(state.getReplacedBy())
                    .setDisposition(round.getDisposition(index))
                    .setCommittedKw(round.getCommittedKw(index))
                    .setDeferred(round.getOutcome() != null
                            && round.getSettlement().getDeferred().get(index))
                    .addAllTakenBy(state.getDetail().getTakenByList())
                    .setReason(state.getDetail().getReason())
                    .setEffectResponse(state.getEffectResponse()));
        }
        if (index < round.getPledges().size()) {
            view.setNextCursor(Integer.toString(index));
        }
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
