package dev.troth.core.home.settlement;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Activate;
import dev.troth.proto.Notice;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Mutation;
import java.util.BitSet;

/** Decides which deferred effects of a decided round may be issued, and which effects have lost their condition. */
public final class Activations {
    private Activations() {}

    public static RoundEvent createActivation(BitSet activated, BitSet lost) {
        Activate.Builder activation = Activate.newBuilder();
        PledgeSets.forEachNumber(activated, activation::addNumbers);
        PledgeSets.forEachNumber(lost, activation::addLostNumbers);
        return RoundEvent.newBuilder().setActivated(activation).build();
    }

    /** The notice names the deferred effects {@code unissuable} as lost, whether or not their conditions are true. */
    public static RoundEvent decideNotice(DecidedRound round, Selection selection, BitSet unissuable) {
        BitSet undeclined = PledgeSets.subtract(
                PledgeSets.unite(selection.getMembers(), round.getDisplaced()), round.selectCancelled());
        BitSet issuable = PledgeSets.subtract(undeclined, unissuable);
        BitSet holding = Mutation.DEPENDENTS_NOT_NOTIFIED.isActive() ? issuable : selection.solve(issuable);
        Notice.Builder notice = Notice.newBuilder()
                .setRemainingKw(selection.getTotalKw(holding))
                .addAllIntervalRemainingKw(selection.listIntervalKw(holding));
        PledgeSets.forEachNumber(PledgeSets.subtract(undeclined, holding), notice::addLostNumbers);
        return round.newLinkedEvent().setNoticeSent(notice).build();
    }

    /**
     * As at the decision, an effect may rest on {@code holding} and on its own organization, which need not be fresh.
     *
     * @param unsupportive the pledges on which not even an effect of the same organization may rest
     */
    public static BitSet findActivatable(
            DecidedRound round,
            Rules blockRules,
            Selection selection,
            BitSet holding,
            BitSet unsupportive,
            boolean isNearWindowEnd) {
        BitSet activatable = selectActivatable(round, selection, holding, isNearWindowEnd);
        if (!blockRules.has(Feature.INDEPENDENT_ACTIVATION) || !round.getRules().has(Feature.FRESH_CONFIRMATION)) {
            return activatable;
        }
        ClosingPledges pledges = round.getPledges();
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
            DecidedRound round, Selection selection, BitSet holding, boolean isNearWindowEnd) {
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
}
