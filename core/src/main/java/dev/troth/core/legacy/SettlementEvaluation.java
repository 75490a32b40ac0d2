package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.closing.DeliveryLimits;
import dev.troth.core.closing.PeerRules;
import dev.troth.core.home.settlement.Activations;
import dev.troth.core.home.settlement.Settlement;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundSettled;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Decides the events that follow a round's decision: notices, activations and the settlement. */
final class SettlementEvaluation {
    private SettlementEvaluation() {}

    /** Returns the next event, or null if the round must wait for a message or a timer. */
    static @Nullable RoundEvent decideNextEvent(
            VotingRound round, Rules blockRules, PeerRules peerRules, long nowMillis, long discontinuityMillis) {
        Settlement settlement = round.getSettlement();
        // A notice comes first, because it cancels the deferred effects that have lost their condition.
        if (settlement.isNoticeDue()) {
            return Activations.decideNotice(round, getSelection(round), /* unissuable= */ new BitSet(0));
        }
        if (!settlement.getDeferred().isEmpty()) {
            RoundEvent timeout = ConfirmationRules.decideTimeout(round, blockRules, nowMillis, discontinuityMillis);
            return timeout != null ? timeout : decideActivation(round, blockRules, peerRules, nowMillis);
        }
        if (round.isSettled() || !settlement.isComplete()) {
            return null;
        }
        return round.newLinkedEvent()
                .setSettled(RoundSettled.getDefaultInstance())
                .build();
    }

    /** A deferred effect may rest on the pledges that were READY, and on those whose organization has applied. */
    private static @Nullable RoundEvent decideActivation(
            VotingRound round, Rules blockRules, PeerRules peerRules, long nowMillis) {
        Settlement settlement = round.getSettlement();
        ClosingPledges pledges = round.getPledges();
        BitSet applied = pledges.selectByOwner(settlement::hasApplied);
        if (applied.isEmpty()) {
            return null;
        }
        Selection selection = getSelection(round);
        BitSet ready = round.getVotes().getReady();
        BitSet fresh = round.getRules().has(Feature.FRESH_CONFIRMATION)
                ? ConfirmationRules.removeStale(round, blockRules, PledgeSets.unite(ready, applied), nowMillis)
                : PledgeSets.unite(selection.solve(ready), applied);
        // A retired owner answers nothing more. Its pledges are declined unless their effects stand.
        fresh.or(pledges.selectByOwner(round::isOwnerRetired));
        // In version 1, only an Activate ends a deferral, also of an effect that rests on a declined pledge.
        BitSet declined = round.getRules().has(Feature.ANNOUNCED_DECLINES) ? pledges.selectDeclined() : new BitSet();
        boolean isNearWindowEnd = DeliveryLimits.isNearWindowEnd(round, blockRules, nowMillis);
        BitSet activated = Activations.findActivatable(
                round,
                blockRules,
                selection,
                selection.solve(PledgeSets.subtract(fresh, declined)),
                pledges.selectDeclined(),
                isNearWindowEnd);
        if (!activated.isEmpty()) {
            return LostActivations.appliesTo(round, blockRules)
                    ? LostActivations.decideActivation(round, peerRules, selection, fresh, activated, nowMillis)
                    : Activations.createActivation(activated, new BitSet());
        }
        // An organization that is stale and has not applied needs no Confirm: the Outcome is its request.
        BitSet answering = PledgeSets.unite(fresh, ConfirmationRules.removeOwing(round, applied));
        if (answering.equals(fresh)
                || (ConfirmationRules.isAwaiting(round) && !blockRules.has(Feature.INDEPENDENT_ACTIVATION))) {
            return null;
        }
        BitSet holding = selection.solve(PledgeSets.subtract(answering, declined));
        return Activations.findActivatable(
                                round, blockRules, selection, holding, pledges.selectDeclined(), isNearWindowEnd)
                        .isEmpty()
                ? null
                : ConfirmationRules.requestConfirmation(round, holding);
    }

    private static Selection getSelection(VotingRound round) {
        Solver solver = round.hasClosing()
                ? round.getClosing().getSolver()
                : round.getPledges().compileSolver(round.getTerms(), round.getRules());
        return solver.restoreSelection(round.getPledges().size(), round::getCommittedKw);
    }
}
