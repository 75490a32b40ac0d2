package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.closing.DeliveryLimits;
import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.Wait;
import dev.troth.core.home.settlement.Activations;
import dev.troth.core.home.settlement.Settlement;
import dev.troth.core.probe.Freshness;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundSettled;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of a decided round of rules version 4, at one block time. Its rules apply in this order: notice,
 * activation, settlement. {@link WarningRules} has its own timer, because it outlives the settlement.
 */
final class DecidedEvaluation {
    static final long PROBE_INTERVAL_MILLIS = 500;

    private final RoundActor round;
    private final AcceptedPledges pledges;
    private final Settlement settlement;
    private final Freshness freshness;
    private final boolean distrustsRetiredOwners;
    private @Nullable Selection selection;

    DecidedEvaluation(RoundActor round, HomeContext home) {
        this.round = round;
        freshness = home.freshness();
        distrustsRetiredOwners = home.blockRules().has(Feature.UNSUPPORTIVE_RETIRED_OWNERS);
        pledges = round.getPledges();
        settlement = round.getSettlement();
    }

    /** Returns the next event, or null if the round must wait. */
    @Nullable
    RoundEvent decideNextEvent() {
        // A notice cancels the deferred effects that have lost their condition, or that need a retired owner.
        BitSet unissuable = distrustsRetiredOwners && !settlement.getDeferred().isEmpty()
                ? RetiredOwners.selectUnissuable(round, getSelection())
                : new BitSet(0);
        if (settlement.isNoticeDue() || !unissuable.isEmpty()) {
            return Activations.decideNotice(round, getSelection(), unissuable);
        }
        if (!settlement.getDeferred().isEmpty()) {
            return decideActivation();
        }
        return round.isSettled() || !settlement.isComplete() || round.hasPendingContingency()
                ? null
                : round.newLinkedEvent()
                        .setSettled(RoundSettled.getDefaultInstance())
                        .build();
    }

    /** Requires that there is no next event. It probes only if the answers would lead to an activation. */
    Wait beginWait(PeerProbes probes) {
        if (settlement.getDeferred().isEmpty()) {
            return new Wait(TimerQueue.NEVER);
        }
        long nowMillis = freshness.getTimeMillis();
        BitSet applied = filterOwners(findCommittedOwners(), settlement::hasApplied);
        BitSet answering = filterOwners(applied, this::isAnswering);
        if (expectsActivation()) {
            answering.stream().mapToObj(round.getAudience()::getOrganizationId).forEach(probes::requestProbe);
            return new Wait(nowMillis + PROBE_INTERVAL_MILLIS, filterOwners(applied, index -> !isFresh(index)));
        }
        long endMillis = DeliveryLimits.getLatestWindowEndMillis(round);
        return new Wait(nowMillis < endMillis ? endMillis : TimerQueue.NEVER, PledgeSets.subtract(applied, answering));
    }

    /** Returns whether an activation follows at the latest when the owners that are not overdue have answered a probe. */
    boolean expectsActivation() {
        BitSet owners = findCommittedOwners();
        return owners.stream().anyMatch(settlement::hasApplied)
                && !findActivatable(filterOwners(owners, index -> isFresh(index) || isAnswering(index)))
                        .isEmpty();
    }

    private boolean isAnswering(int ownerIndex) {
        return settlement.hasApplied(ownerIndex)
                && !freshness.isOverdue(round.getOrganizationId(ownerIndex))
                && !(distrustsRetiredOwners && round.isOwnerRetired(ownerIndex));
    }

    @Nullable
    RoundEvent decideActivation() {
        BitSet owners = findCommittedOwners();
        if (filterOwners(owners, settlement::hasApplied).isEmpty()) {
            return null;
        }
        BitSet activated = findActivatable(filterOwners(owners, this::isFresh));
        if (activated.isEmpty()) {
            return null;
        }
        return Activations.createActivation(activated, new BitSet()).toBuilder()
                .addAllFreshness(freshness.createEvidence(owners.stream()
                        .mapToObj(round.getAudience()::getOrganizationId)
                        .toList()))
                .build();
    }

    private BitSet findActivatable(BitSet supportingOwners) {
        BitSet unsupportive = hasWindowEnded()
                ? pledges.selectDeclined()
                : PledgeSets.unite(
                        pledges.selectDeclined(),
                        Objects.requireNonNull(round.findAssurance()).getExpired());
        BitSet holding =
                getSelection().solve(PledgeSets.subtract(pledges.selectByOwner(supportingOwners::get), unsupportive));
        return Activations.findActivatable(
                round,
                round.getRules(),
                getSelection(),
                holding,
                unsupportive,
                DeliveryLimits.isNearWindowEnd(round, round.getRules(), freshness.getTimeMillis()));
    }

    /** An Applied answers the Outcome as if that were a probe. Without one, an owner must be fresh since the decision. */
    private boolean isFresh(int ownerIndex) {
        if (round.isOwnerRetired(ownerIndex)) {
            // It cannot report a decline.
            return !distrustsRetiredOwners || hasWindowEnded();
        }
        String ownerId = round.getAudience().getOrganizationId(ownerIndex);
        long decidedMillis = Objects.requireNonNull(round.getOutcome()).getDecidedAtMillis();
        return settlement.hasApplied(ownerIndex)
                ? freshness.getTimeMillis() - decidedMillis <= Freshness.TOLERANCE_MILLIS
                        || freshness.isFresh(ownerId, /* readyMillis= */ 0)
                : freshness.isFresh(ownerId, decidedMillis);
    }

    /** After the window, an activation only lets the effect expire and the round settle. */
    private boolean hasWindowEnded() {
        return freshness.getTimeMillis() >= DeliveryLimits.getLatestWindowEndMillis(round);
    }

    private BitSet findCommittedOwners() {
        return pledges.findOwners(getSelection().getMembers());
    }

    private static BitSet filterOwners(BitSet owners, IntPredicate predicate) {
        return PledgeSets.select(owners.length(), index -> owners.get(index) && predicate.test(index));
    }

    private Selection getSelection() {
        if (selection == null) {
            selection = round.captureSelection(pledges).get();
        }
        return selection;
    }
}
