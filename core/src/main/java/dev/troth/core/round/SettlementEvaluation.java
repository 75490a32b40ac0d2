package dev.troth.core.round;

import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Feature;
import dev.troth.proto.Activate;
import dev.troth.proto.Notice;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundSettled;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Decides the events that follow a round's decision: notices, activations and the settlement. */
final class SettlementEvaluation {
    private SettlementEvaluation() {}

    /** Returns the next event, or null if the round must wait for a message or a timer. */
    static @Nullable RoundEvent decideNextEvent(RoundActor round, long nowMillis) {
        Settlement settlement = round.getSettlement();
        // A notice comes first, because it cancels the deferred effects that have lost their condition.
        if (settlement.isNoticeDue()) {
            return decideNotice(round);
        }
        if (!settlement.getDeferred().isEmpty()) {
            RoundEvent timeout = ConfirmationRules.decideTimeout(round, nowMillis);
            return timeout != null ? timeout : decideActivation(round, nowMillis);
        }
        if (round.isSettled() || !settlement.isComplete()) {
            return null;
        }
        return round.newLinkedEvent()
                .setSettled(RoundSettled.getDefaultInstance())
                .build();
    }

    private static RoundEvent decideNotice(RoundActor round) {
        Selection selection = getSelection(round);
        BitSet undeclined =
                PledgeSets.subtract(selection.getMembers(), round.getPledges().selectDeclined());
        BitSet holding = selection.solve(undeclined);
        Notice.Builder notice = Notice.newBuilder().setRemainingKw(selection.getTotalKw(holding));
        PledgeSets.forEachNumber(
                PledgeSets.subtract(
                        undeclined,
                        PledgeSets.unite(holding, round.getSettlement().getLost())),
                notice::addLostNumbers);
        return round.newLinkedEvent().setNoticeSent(notice).build();
    }

    /** A deferred effect may rest on the pledges that were READY, and on those whose organization has applied. */
    private static @Nullable RoundEvent decideActivation(RoundActor round, long nowMillis) {
        Settlement settlement = round.getSettlement();
        AcceptedPledges pledges = round.getPledges();
        BitSet applied = pledges.selectByOwner(settlement::hasApplied);
        if (applied.isEmpty()) {
            return null;
        }
        Selection selection = getSelection(round);
        BitSet ready = round.getVotes().getReady();
        BitSet fresh = round.getRules().has(Feature.FRESH_CONFIRMATION)
                ? ConfirmationRules.removeStale(round, PledgeSets.unite(ready, applied), nowMillis)
                : PledgeSets.unite(selection.solve(ready), applied);
        // Version 1 activates an effect even if something that it rests on was declined.
        BitSet declined = round.getRules().has(Feature.ANNOUNCED_DECLINES) ? pledges.selectDeclined() : new BitSet();
        BitSet activated =
                PledgeSets.intersect(settlement.getDeferred(), selection.solve(PledgeSets.subtract(fresh, declined)));
        if (!activated.isEmpty()) {
            Activate.Builder activation = Activate.newBuilder();
            PledgeSets.forEachNumber(activated, activation::addNumbers);
            return RoundEvent.newBuilder().setActivated(activation).build();
        }
        // An organization that is stale and has not applied needs no Confirm: the Outcome is its request.
        BitSet answering = PledgeSets.unite(fresh, ConfirmationRules.removeSilent(round, applied));
        if (answering.equals(fresh) || ConfirmationRules.isAwaiting(round)) {
            return null;
        }
        BitSet holding = selection.solve(PledgeSets.subtract(answering, declined));
        return holding.intersects(settlement.getDeferred())
                ? ConfirmationRules.requestConfirmation(round, holding)
                : null;
    }

    private static Selection getSelection(RoundActor round) {
        Solver solver = round.hasClosing()
                ? round.getClosing().getSolver()
                : Closing.compileSolver(round.getTerms(), round.getRules(), round.getPledges());
        return solver.restoreSelection(round.getPledges().size(), round::getCommittedKw);
    }
}
