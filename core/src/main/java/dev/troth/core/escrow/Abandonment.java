package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import java.util.List;

/** Decides the last events of a round whose home is retired. */
final class Abandonment {
    private Abandonment() {}

    static MessageDecision decideEvents(Participation round, long nowMillis) {
        boolean isUndecided = round.getOutcome() == null;
        Effects effects = new Effects(round, isUndecided ? 0 : round.getRemainingKw());
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (!pledge.isFinished()) {
                effects.addAbandonment(pledge, isUndecided ? getCommittableKw(pledge) : 0);
            }
        }
        if (!isUndecided) {
            return MessageDecision.changePledges(effects.getChanges());
        }
        ParticipationEvent abandoned = ParticipationEvent.newBuilder()
                .setOutcomeApplied(OutcomeSummary.newBuilder()
                        .setStatus(ROUND_STATUS_ABANDONED)
                        .setDecidedAtMillis(nowMillis))
                .build();
        return new MessageDecision(List.of(abandoned), effects.getChanges());
    }

    /** Returns the most that the home can have committed. It may have accepted a pledge that is pending here. */
    private static long getCommittableKw(OwnPledge pledge) {
        return !pledge.isShared() || pledge.isLocked() ? pledge.getHeldKw() : 0;
    }
}
