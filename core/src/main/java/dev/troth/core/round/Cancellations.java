package dev.troth.core.round;

import static dev.troth.proto.Disposition.DISPOSITION_ABANDONED;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ABANDONED;

import dev.troth.core.rules.Feature;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectReport;
import java.util.BitSet;

/** Applies the events which say that a round's pledge will not be delivered. */
final class Cancellations {
    private Cancellations() {}

    static void applyReport(RoundActor round, EffectReport report, long timeMillis) {
        int index = report.getNumber() - 1;
        round.getPledges().updateState(index, state -> state.setEffectResponse(report.getResponse()));
        if (round.getRules().has(Feature.ANNOUNCED_DECLINES)
                && round.getPledges().isDeclined(index)) {
            cancelPledge(round, index, DISPOSITION_DECLINED, timeMillis);
        }
    }

    /**
     * Treats each pledge of the retired participant at {@code ownerIndex} as declined, unless the participant has
     * certified its effect. Returns the kW that no longer count toward an undecided round.
     */
    static long applyRetirement(RoundActor round, int ownerIndex, long timeMillis) {
        AcceptedPledges pledges = round.getPledges();
        long removedKw = 0;
        for (int index = 0; index < pledges.size(); index++) {
            if (pledges.getOwnerIndex(index) == ownerIndex
                    && !pledges.isDeclined(index)
                    && awaitsEffect(round, index)) {
                pledges.updateState(index, state -> state.setEffectResponse(EFFECT_RESPONSE_ABANDONED));
                cancelPledge(round, index, DISPOSITION_ABANDONED, timeMillis);
                removedKw += pledges.isActive(index) ? 0 : pledges.getCountedKw(index);
            }
        }
        if (round.getOutcome() != null) {
            round.getSettlement().recordApplied(ownerIndex);
            round.getSettlement().recordActivationApplied(pledges.selectByOwner(owner -> owner == ownerIndex));
            round.updateSettlement(timeMillis);
        }
        return removedKw;
    }

    static BitSet selectAbandoned(AcceptedPledges pledges) {
        return PledgeSets.select(
                pledges.size(), index -> pledges.getState(index).getEffectResponse() == EFFECT_RESPONSE_ABANDONED);
    }

    private static boolean awaitsEffect(RoundActor round, int index) {
        if (round.getOutcome() == null) {
            return round.getPledges().isActive(index);
        }
        Settlement settlement = round.getSettlement();
        return round.getDisposition(index) == DISPOSITION_COMMITTED
                && (settlement.awaitsApplied(round.getPledges().getOwnerIndex(index))
                        || settlement.getDeferred().get(index)
                        || settlement.getActivating().get(index));
    }

    /** The pledge gets {@code disposition} if the round can still leave it out. */
    private static void cancelPledge(RoundActor round, int index, Disposition disposition, long timeMillis) {
        if (round.getOutcome() != null) {
            if (round.getDisposition(index) == DISPOSITION_COMMITTED) {
                round.getSettlement().recordDeclined(index, round.getRules());
                round.updateSettlement(timeMillis);
            }
            return;
        }
        Voting voting = round.findVoting();
        if (voting == null || !voting.applyDecline(index)) {
            round.getPledges().updateState(index, state -> state.setDisposition(disposition));
        }
        if (round.hasClosing()) {
            round.requestEvaluation(timeMillis);
        }
    }
}
