package dev.troth.core.round;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.Refusals;
import dev.troth.core.rules.Feature;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StandDown;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's request to end a round leads to. Both components are null if the round has stood down as requested.
 */
record EndCommand(@Nullable RoundEvent event, @Nullable CommandResult refusal) {
    static EndCommand decide(RoundActor round, String subject, long requestedMillis, String reason, long nowMillis) {
        long atMillis = Math.max(requestedMillis, nowMillis);
        Contingency contingency = round.findContingency();
        StandDown previous = contingency == null ? null : contingency.findStandDown();
        if (previous != null && atMillis >= previous.getAtMillis()) {
            return atMillis == previous.getAtMillis() || atMillis == nowMillis
                    ? new EndCommand(null, null)
                    : refuseState(
                            round,
                            "stands down at " + Instant.ofEpochMilli(previous.getAtMillis())
                                    + ", which can only be moved earlier");
        }
        OutcomeSummary outcome = round.getOutcome();
        if (outcome == null || outcome.getStatus() != ROUND_STATUS_FINALIZED) {
            return refuseState(
                    round,
                    outcome == null ? "is not decided; cancel it instead" : "is aborted, so it has no effect to end");
        }
        if (!round.getRules().has(Feature.CONTINGENCIES)) {
            return refuseState(
                    round,
                    "follows rules_version=" + round.getRules().getVersion()
                            + ", which has no stand-down; each owner must decline its effects");
        }
        Instant end = Instant.ofEpochMilli(round.getTerms().getWindow().getEndMillis());
        if (nowMillis >= end.toEpochMilli()) {
            return refuseState(round, "ended at window.end=" + end);
        }
        if (atMillis >= end.toEpochMilli()) {
            return new EndCommand(
                    null,
                    Refusals.refuse(
                            ERROR_CODE_INVALID_ARGUMENT,
                            "at=" + Instant.ofEpochMilli(atMillis) + " must be before window.end=" + end));
        }
        StandDown.Builder standDown = StandDown.newBuilder()
                .setAtMillis(atMillis)
                .setOrderedAtMillis(nowMillis)
                .setEndedBy(subject)
                .setReason(reason);
        return new EndCommand(RoundEvent.newBuilder().setStoodDown(standDown).build(), null);
    }

    private static EndCommand refuseState(RoundActor round, String problem) {
        return new EndCommand(
                null, Refusals.refuse(ERROR_CODE_INVALID_STATE, "round " + round.getId() + " " + problem));
    }
}
