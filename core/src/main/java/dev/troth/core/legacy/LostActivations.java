package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.closing.DeliveryLimits;
import dev.troth.core.closing.PeerRules;
import dev.troth.core.home.settlement.Activations;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a round without notices from releasing a deferred effect that rests on a declined pledge. An owner that has
 * {@link Feature#LOST_ACTIVATIONS} is told to decline it. Any other gets its Activate only after the window has ended.
 */
final class LostActivations {
    private LostActivations() {}

    static boolean appliesTo(VotingRound round, Rules blockRules) {
        return blockRules.has(Feature.LOST_ACTIVATIONS)
                && !round.getRules().has(Feature.ANNOUNCED_DECLINES)
                && !round.getPledges().selectDeclined().isEmpty();
    }

    /**
     * Returns the activation of those of {@code activatable} that need not wait, or null if all must.
     *
     * @param confirmed the pledges that an effect could rest on if none were declined
     */
    static @Nullable RoundEvent decideActivation(
            VotingRound round,
            PeerRules peerRules,
            Selection selection,
            BitSet confirmed,
            BitSet activatable,
            long nowMillis) {
        ClosingPledges pledges = round.getPledges();
        BitSet declined = pledges.selectDeclined();
        BitSet unsupported = PledgeSets.subtract(
                activatable, PledgeSets.unite(declined, selection.solve(PledgeSets.subtract(confirmed, declined))));
        BitSet lost = PledgeSets.subtract(
                unsupported, selection.solve(PledgeSets.subtract(selection.getMembers(), declined)));
        BitSet upgradedOwners = PledgeSets.select(
                round.getAudienceSize(),
                index ->
                        peerRules.getCommonRules(round.getOrganizationId(index)).has(Feature.LOST_ACTIVATIONS));
        lost.and(pledges.selectByOwner(upgradedOwners::get));
        BitSet activated = nowMillis >= DeliveryLimits.getLatestWindowEndMillis(round)
                ? activatable
                : PledgeSets.unite(PledgeSets.subtract(activatable, unsupported), lost);
        return activated.isEmpty() ? null : Activations.createActivation(activated, lost);
    }
}
