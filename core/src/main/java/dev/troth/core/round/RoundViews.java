package dev.troth.core.round;

import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;

import dev.troth.core.clearing.Solver;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Offer;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** What only the home knows about a round. */
public final class RoundViews {
    private RoundViews() {}

    /** Replaces a participant's view of the round with the home's, without pledges. */
    public static void describeRound(RoundActor round, Round.Builder view) {
        view.setPledgedKw(round.getPledgedKw())
                .setPledgeCount(round.getPledgeCount())
                .setSettled(round.isRetired());
        if (round.getOutcome() != null) {
            view.addAllWaitingFor(round.listParticipantIds(/* applied= */ false))
                    .addAllAppliedBy(round.listParticipantIds(/* applied= */ true));
        } else if (round.hasClosing()) {
            Set<String> waitingFor = new TreeSet<>();
            round.getClosing().getOutstanding().stream()
                    .forEach(index -> waitingFor.add(round.getPledge(index).organizationId()));
            view.setStatus(ROUND_STATUS_CLOSING).addAllWaitingFor(waitingFor);
        }
    }

    /** Adds up to {@code limit} pledges from {@code firstIndex}, and the cursor of the next page. */
    public static void listPledges(RoundActor round, int firstIndex, int limit, Round.Builder view) {
        int index = firstIndex;
        for (; index < round.getPledgeCount() && view.getPledgesCount() < limit; index++) {
            HomePledge pledge = round.getPledge(index);
            Offer offer = pledge.parseOffer();
            DispositionDetail detail =
                    Objects.requireNonNullElse(pledge.detail(), DispositionDetail.getDefaultInstance());
            view.addPledges(Pledge.newBuilder()
                    .setId(Identifiers.join(pledge.organizationId(), offer.getName()))
                    .setRoundId(round.getId())
                    .setStatus(pledge.withdrawn() ? PLEDGE_STATUS_WITHDRAWN : PLEDGE_STATUS_ACCEPTED)
                    .setTerms(offer.getTerms())
                    .setReplacedBy(pledge.replacedBy())
                    .setDisposition(pledge.disposition())
                    .setCommittedKw(pledge.getCommittedKw())
                    .setDeferred(round.getDeferred().get(index))
                    .addAllTakenBy(detail.getTakenByList())
                    .setReason(detail.getReason())
                    .setEffectResponse(pledge.effectResponse()));
        }
        if (index < round.getPledgeCount()) {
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
        List<HomePledge> pledges = round.copyPledges();
        return view -> {
            Solver solver = Closing.compileSolver(terms, pledges);
            BitSet holding = solver.solve(PledgeSets.select(pledges, pledge -> !pledge.withdrawn()));
            return view.toBuilder().setHoldingKw(solver.getTotalKw(holding)).build();
        };
    }
}
