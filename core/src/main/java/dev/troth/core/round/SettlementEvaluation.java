package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.closing.PeerRules;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Activate;
import dev.troth.proto.Notice;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundSettled;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Decides the events that follow a round's decision: notices, activations and the settlement. */
final class SettlementEvaluation {
    private SettlementEvaluation() {}

    /** Returns the next event, or null if the round must wait for a message or a timer. */
    static @Nullable RoundEvent decideNextEvent(
            RoundActor round, Rules blockRules, PeerRules peerRules, long nowMillis, long discontinuityMillis) {
        Settlement settlement = round.getSettlement();
        // A notice comes first, because it cancels the deferred effects that have lost their condition.
        if (settlement.isNoticeDue()) {
            return decideNotice(round, getSelection(round), /* unissuable= */ new BitSet(0));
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

    static RoundEvent createActivation(BitSet activated, BitSet lost) {
        Activate.Builder activation = Activate.newBuilder();
        PledgeSets.forEachNumber(activated, activation::addNumbers);
        PledgeSets.forEachNumber(lost, activation::addLostNumbers);
        return RoundEvent.newBuilder().setActivated(activation).build();
    }

    /** The notice names the deferred effects {@code unissuable} as lost, whether or not their conditions are true. */
    static RoundEvent decideNotice(RoundActor round, Selection selection, BitSet unissuable) {
        BitSet undeclined = PledgeSets.subtract(
                PledgeSets.unite(selection.getMembers(), round.getDisplaced()), round.selectCancelled());
        BitSet issuable = PledgeSets.subtract(undeclined, unissuable);
        BitSet holding = Mutation.DEPENDENTS_NOT_NOTIFIED.isActive() ? issuable : selection.solve(issuable);
        Notice.Builder notice = Notice.newBuilder().setRemainingKw(selection.getTotalKw(holding));
        PledgeSets.forEachNumber(PledgeSets.subtract(undeclined, holding), notice::addLostNumbers);
        return round.newLinkedEvent().setNoticeSent(notice).build();
    }

    /** A deferred effect may rest on the pledges that were READY, and on those whose organization has applied. */
    private static @Nullable RoundEvent decideActivation(
            RoundActor round, Rules blockRules, PeerRules peerRules, long nowMillis) {
        Settlement settlement = round.getSettlement();
        AcceptedPledges pledges = round.getPledges();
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
        boolean isNearWindowEnd = RoundTimers.isNearWindowEnd(round, blockRules, nowMillis);
        BitSet activated = findActivatable(
                round,
                blockRules,
                selection,
                selection.solve(PledgeSets.subtract(fresh, declined)),
                pledges.selectDeclined(),
                isNearWindowEnd);
        if (!activated.isEmpty()) {
            return LostActivations.appliesTo(round, blockRules)
                    ? LostActivations.decideActivation(round, peerRules, selection, fresh, activated, nowMillis)
                    : createActivation(activated, new BitSet());
        }
        // An organization that is stale and has not applied needs no Confirm: the Outcome is its request.
        BitSet answering = PledgeSets.unite(fresh, ConfirmationRules.removeOwing(round, applied));
        if (answering.equals(fresh)
                || (ConfirmationRules.isAwaiting(round) && !blockRules.has(Feature.INDEPENDENT_ACTIVATION))) {
            return null;
        }
        BitSet holding = selection.solve(PledgeSets.subtract(answering, declined));
        return findActivatable(round, blockRules, selection, holding, pledges.selectDeclined(), isNearWindowEnd)
                        .isEmpty()
                ? null
                : ConfirmationRules.requestConfirmation(round, holding);
    }

    /**
     * As at the decision, an effect may rest on {@code holding} and on its own organization, which need not be fresh.
     *
     * @param unsupportive the pledges on which not even an effect of the same organization may rest
     */
    static BitSet findActivatable(
            RoundActor round,
            Rules blockRules,
            Selection selection,
            BitSet holding,
            BitSet unsupportive,
            boolean isNearWindowEnd) {
        BitSet activatable = selectActivatable(round, selection, holding, isNearWindowEnd);
        if (!blockRules.has(Feature.INDEPENDENT_ACTIVATION) || !round.getRules().has(Feature.FRESH_CONFIRMATION)) {
            return activatable;
        }
        AcceptedPledges pledges = round.getPledges();
        BitSet supportive = PledgeSets.subtract(selection.getMembers(), unsupportive);
        pledges.findOwners(PledgeSets.subtract(round.getSettlement().getDeferred(), holding)).stream()
                .forEach(ownerIndex -> {
                    BitSet own = PledgeSets.intersect(supportive, pledges.selectByOwner(owner -> owner == ownerIndex));
                    BitSet supported = selection.solve(PledgeSets.unite(holding, own));
                    if (PledgeSets.subtract(supported, holding)
                            .intersects(round.getSettlement().getDeferred())) {
                        activatable.or(PledgeSets.intersect(
                                own, selectActivatable(round, selection, supported, isNearWindowEnd)));
                    }
                });
        return activatable;
    }

    /**
     * Returns the deferred members of {@code holding}. Near the window's end, an effect must not rest on one that another
     * organization has yet to issue, because only that one might expire.
     */
    private static BitSet selectActivatable(
            RoundActor round, Selection selection, BitSet holding, boolean isNearWindowEnd) {
        Settlement settlement = round.getSettlement();
        BitSet activatable = PledgeSets.intersect(settlement.getDeferred(), holding);
        if (isNearWindowEnd) {
            BitSet unissued = PledgeSets.unite(settlement.getDeferred(), settlement.getActivating());
            round.getPledges().findOwners(activatable).stream().forEach(ownerIndex -> {
                BitSet own = round.getPledges().selectByOwner(owner -> owner == ownerIndex);
                BitSet supported = selection.solve(PledgeSets.subtract(holding, PledgeSets.subtract(unissued, own)));
                activatable.andNot(PledgeSets.subtract(own, supported));
            });
        }
        return activatable;
    }

    private static Selection getSelection(RoundActor round) {
        Solver solver = round.hasClosing()
                ? round.getClosing().getSolver()
                : round.getPledges().compileSolver(round.getTerms(), round.getRules());
        return solver.restoreSelection(round.getPledges().size(), round::getCommittedKw);
    }
}
