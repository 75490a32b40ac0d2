package dev.troth.core.round;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.home.settlement.Settlement;
import dev.troth.core.legacy.Confirmations;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What only the home knows about a round. */
public final class RoundViews {
    private RoundViews() {}

    /** Replaces a participant's view of the round with the home's, without pledges. */
    public static void describeRound(RoundActor round, Round.Builder view) {
        view.setPledgedKw(round.getPledgedKw())
                .setPledgeCount(round.getPledges().size())
                .addAllOmittedOrganizations(round.getOmittedIds())
                .setOpenedBy(round.getOpenerSubject())
                .setCancelledBy(round.getCancelledBy())
                .setSmallestSelectionKw(round.getSmallestSelectionKw())
                .setSearchLimited(round.isSearchLimited())
                .setDeliveredKwh(round.getDeliveries().totalKwh())
                .setDeliveryCount(round.getDeliveries().pledgeCount())
                .setSettled(round.isSettled());
        Contingency contingency = round.findContingency();
        if (contingency != null) {
            contingency.describeRound(round.getAudience(), view);
        }
        Audience audience = round.getAudience();
        round.getUnannounced().stream()
                .forEach(index -> view.addUnannouncedOrganizations(audience.getOrganizationId(index)));
        AcceptedPledges pledges = round.getPledges();
        for (int index = 0; index < audience.size(); index++) {
            if (round.isOwnerRetired(index)) {
                view.addRetiredParticipants(audience.getOrganizationId(index));
            }
        }
        Settlement settlement = round.getOutcome() == null ? null : round.getSettlement();
        BitSet owing;
        if (settlement != null) {
            owing = pledges.findOwners(settlement.getActivating());
        } else if (round.hasClosing()) {
            owing = pledges.findOwners(round.getVotes().getOutstanding());
            view.setStatus(ROUND_STATUS_CLOSING);
        } else if (round.isClosingWithGrants()) {
            owing = round.getClosingState().findWaitingOwners();
            view.addAllContendedResources(round.getClosingState().listContendedResources());
            view.setStatus(ROUND_STATUS_CLOSING);
        } else if (!round.isOpen()) {
            owing = new BitSet(0);
            view.setStatus(ROUND_STATUS_CLOSING);
        } else {
            return;
        }
        Confirmations confirmations = round.findConfirmations();
        for (int index = 0; index < audience.size(); index++) {
            boolean isAwaited = owing.get(index)
                    || round.getAwaitedPeers().get(index)
                    || (settlement != null && settlement.awaitsApplied(index))
                    || (confirmations != null && confirmations.owesAnswer(index));
            if (isAwaited && !round.isOwnerRetired(index)) {
                view.addWaitingFor(audience.getOrganizationId(index));
            }
            if (settlement != null && settlement.hasApplied(index)) {
                view.addAppliedBy(audience.getOrganizationId(index));
            }
        }
    }

    /** Requires {@code firstIndex <= endIndex <= pledge_count}. */
    public static AcceptedRange capturePledges(RoundActor round, int firstIndex, int endIndex) {
        return new AcceptedRange(round, firstIndex, endIndex);
    }

    public static List<String> listAudience(RoundActor round) {
        return round.getAudience().getOrganizationIds();
    }

    public static int getPledgeCount(RoundActor round) {
        return round.getPledges().size();
    }

    /** Returns the work of {@link #captureSolvedKw}, in plain pledges. */
    public static int estimateSolverWork(RoundActor round) {
        return round.getPledges().estimateSolverWork();
    }

    /** Returns a function that adds {@code holding_kw} or {@code assured_kw}. It runs the solver, and any thread may call it. */
    public static UnaryOperator<Round> captureSolvedKw(RoundActor round) {
        if (round.getOutcome() != null) {
            return captureAssuredKw(round);
        }
        if (round.getTerms().hasIntervals()) {
            return UnaryOperator.identity();
        }
        if (round.isClosingWithGrants()) {
            long possibleKw = round.getClosingState().computePossibleKw();
            return view -> view.toBuilder().setHoldingKw(possibleKw).build();
        }
        if (round.hasClosing()) {
            Solver solver = round.getClosing().getSolver();
            BitSet possible = round.getClosing().getPossible();
            return view ->
                    view.toBuilder().setHoldingKw(solver.getTotalKw(possible)).build();
        }
        RoundTerms terms = round.getTerms();
        Rules rules = round.getRules();
        AcceptedPledges pledges = round.getPledges().createSnapshot();
        return view -> {
            Solver solver = pledges.compileSolver(terms, rules);
            BitSet holding = solver.solve(PledgeSets.select(pledges.size(), pledges::isActive));
            return view.toBuilder().setHoldingKw(solver.getTotalKw(holding)).build();
        };
    }

    /** Returns whether {@link #captureSolvedKw} adds anything. */
    public static boolean hasSolvedKw(RoundActor round) {
        return round.getOutcome() == null ? !round.getTerms().hasIntervals() : round.findAssurance() != null;
    }

    private static UnaryOperator<Round> captureAssuredKw(RoundActor round) {
        Assurance current = round.findAssurance();
        if (current == null) {
            return UnaryOperator.identity();
        }
        Assurance assurance = new Assurance(current.toRow());
        AcceptedPledges pledges = round.getPledges().createSnapshot();
        Supplier<Selection> selections = round.captureSelection(pledges);
        return view -> {
            BitSet confirmed = assurance.selectConfirmed(pledges);
            if (confirmed.isEmpty()) {
                return view.toBuilder()
                        .setAssuredKw(0)
                        .clearIntervalAssuredKw()
                        .addAllIntervalAssuredKw(
                                Collections.nCopies(view.getDay().getCommittedKwCount(), 0L))
                        .build();
            }
            Selection selection = selections.get();
            BitSet assured = selection.solve(confirmed);
            return view.toBuilder()
                    .setAssuredKw(selection.getTotalKw(assured))
                    .clearIntervalAssuredKw()
                    .addAllIntervalAssuredKw(selection.listIntervalKw(assured))
                    .build();
        };
    }
}
