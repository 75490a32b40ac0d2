package dev.troth.core.round;

import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_RETIRED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.home.settlement.Settlement;
import dev.troth.proto.EffectReport;
import dev.troth.proto.ParticipantRetired;
import java.util.BitSet;
import java.util.List;

/** Decides what a round does when its home retires the owner of some of its pledges. It applies to every rules version. */
public final class RetiredOwners {
    private RetiredOwners() {}

    public static boolean awaitsOwner(RoundActor round, String ownerId) {
        int ownerIndex = round.getAudience().findIndex(ownerId);
        return !round.isSettled()
                && ownerIndex != Audience.ABSENT
                && ownerIndex != round.getHomeIndex()
                && !round.isOwnerRetired(ownerIndex)
                && round.getPledges().getOwners().get(ownerIndex);
    }

    static ParticipantRetired decideRetirement(RoundActor round, int senderIndex, String ownerId, long nowMillis)
            throws InvalidMessageException {
        if (senderIndex != round.getHomeIndex() || !awaitsOwner(round, ownerId)) {
            throw new InvalidMessageException("the sender cannot retire that owner from round " + round.getId());
        }
        int ownerIndex = round.getAudience().findIndex(ownerId);
        ParticipantRetired.Builder event = ParticipantRetired.newBuilder().setOrganizationId(ownerId);
        round.getPledges().selectByOwner(owner -> owner == ownerIndex).stream()
                .filter(index -> isUnconfirmed(round, index, nowMillis))
                .forEach(index -> event.addDeclinedNumbers(index + 1));
        return event.build();
    }

    /** Returns the reports that {@code event} stands for. */
    static List<EffectReport> listDeclines(ParticipantRetired event) {
        return event.getDeclinedNumbersList().stream()
                .map(number -> EffectReport.newBuilder()
                        .setNumber(number)
                        .setResponse(EFFECT_RESPONSE_DECLINED)
                        .setCause(DECLINE_CAUSE_RETIRED)
                        .build())
                .toList();
    }

    /** Returns the deferred effects whose conditions are false without the retired owners, so that no activation can issue them. */
    static BitSet selectUnissuable(RoundActor round, Selection selection) {
        BitSet deferred = round.getSettlement().getDeferred();
        BitSet retired = deferred.isEmpty() ? new BitSet(0) : round.getPledges().selectByOwner(round::isOwnerRetired);
        if (retired.isEmpty()) {
            return new BitSet(0);
        }
        BitSet supportive =
                PledgeSets.subtract(selection.getMembers(), PledgeSets.unite(round.selectCancelled(), retired));
        return PledgeSets.subtract(deferred, selection.solve(supportive));
    }

    /** An acknowledged effect stands, because its plant acts without its organization. After the window, an issued one does too. */
    private static boolean isUnconfirmed(RoundActor round, int index, long nowMillis) {
        AcceptedPledges pledges = round.getPledges();
        if (pledges.isWithdrawn(index) || pledges.getState(index).getEffectResponse() != EFFECT_RESPONSE_UNSPECIFIED) {
            return false;
        }
        if (round.getOutcome() == null || round.getDisposition(index) == DISPOSITION_STANDBY) {
            return true;
        }
        Settlement settlement = round.getSettlement();
        boolean isIssued = settlement.hasApplied(pledges.getOwnerIndex(index))
                && !settlement.getDeferred().get(index)
                && !settlement.getActivating().get(index);
        return round.getCommittedKw(index) > 0
                && !(isIssued && nowMillis >= round.getTerms().getWindow().getEndMillis());
    }
}
