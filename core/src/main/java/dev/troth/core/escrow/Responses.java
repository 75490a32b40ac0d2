package dev.troth.core.escrow;

import static dev.troth.core.escrow.CommandDecision.changePledge;
import static dev.troth.core.escrow.CommandDecision.denyPermission;
import static dev.troth.core.escrow.CommandDecision.refuse;
import static dev.troth.core.escrow.CommandDecision.reply;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static dev.troth.proto.Role.ROLE_OPERATOR;

import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.ApiErrors;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides the command that acknowledges or declines the effect of a pledge. */
final class Responses {
    private Responses() {}

    static CommandDecision decideResponse(
            Caller caller,
            RespondToEffectRequest request,
            ResourceActor resource,
            Participation round,
            OwnPledge pledge,
            BlockContext block) {
        // Such a decline may precede the effect, and may come from an operator.
        boolean isAnnouncedDecline = request.getResponse() == EFFECT_RESPONSE_DECLINED
                && block.rules().has(Feature.EFFECT_NOTICES);
        if (!isAnnouncedDecline && !pledge.isEffectIssued()) {
            return refuseUnissued(request);
        }
        if (!resource.isOperatedBy(caller) && !(isAnnouncedDecline && caller.getRole() == ROLE_OPERATOR)) {
            return denyPermission(caller, "respond to effect " + request.getEffectId());
        }
        String claimant = pledge.getDetails().getInstance();
        boolean isClaim =
                !request.getInstance().isEmpty() && !request.getInstance().equals(claimant);
        if (isClaim && !claimant.isEmpty()) {
            return refuse(
                    ERROR_CODE_INVALID_STATE,
                    "effect_id=" + request.getEffectId() + " is claimed by instance=" + claimant);
        }
        if (pledge.getEffectResponse() == request.getResponse()) {
            return isClaim
                    ? changePledge(round, pledge, new PledgeEvent.Claimed(request.getInstance()))
                    : reply(pledge.toView());
        }
        if (pledge.isDeclined() || pledge.isExpired()) {
            return refuse(
                    ERROR_CODE_INVALID_STATE,
                    "effect_id=" + request.getEffectId()
                            + (pledge.isDeclined() ? " was declined, which is final" : " expired and was not issued"));
        }
        EffectResponded response = EffectResponded.newBuilder()
                .setResponse(request.getResponse())
                .setSubject(caller.getSubject())
                .setReason(request.getReason())
                .build();
        if (pledge.isCommitted()) {
            Effects effects = new Effects(round, round.getRemainingKw());
            effects.addResponse(pledge, response, block);
            if (isClaim) {
                effects.addEvent(pledge, new PledgeEvent.Claimed(request.getInstance()));
            }
            return new CommandDecision.ChangePledge(round, effects.getChanges());
        }
        if (pledge.isStandby()) {
            return changePledge(round, pledge, new PledgeEvent.Responded(response));
        }
        if (round.getOutcome() != null
                || pledge.isWithdrawn()
                || pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_REFUSED) {
            return refuseUnissued(request);
        }
        ApiError refusal = checkEarlyDecline(round, pledge, block);
        if (refusal != null) {
            return refuse(refusal);
        }
        PledgeEvent declined = new PledgeEvent.Responded(response);
        OwnPledge replaced = pledge.isPending() ? pledge.findReplaced() : null;
        // If the home refuses a replacement, the pledge that it was to replace stays in the round.
        return replaced == null || replaced.isDeclined()
                ? changePledge(round, pledge, declined)
                : new CommandDecision.ChangePledge(
                        round, List.of(new PledgeChange(pledge, declined), new PledgeChange(replaced, declined)));
    }

    static CommandDecision refuseUnissued(RespondToEffectRequest request) {
        return refuse(ERROR_CODE_NOT_FOUND, "effect_id=" + request.getEffectId() + " was not issued");
    }

    /** Returns why a pending or accepted pledge cannot be declined before its round's outcome, or null. */
    private static @Nullable ApiError checkEarlyDecline(Participation round, OwnPledge pledge, BlockContext block) {
        if (!round.getRules().has(Feature.ANNOUNCED_DECLINES)) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "round " + round.getId() + " follows rules_version="
                            + round.getRules().getVersion() + ", so pledge " + pledge.getId()
                            + " can be withdrawn before the deadline, or declined after the outcome");
        }
        boolean isOpen = !round.isClosed() && block.timeMillis() < round.getDeadlineMillis();
        if ((pledge.isPending() || pledge.isChangePending())
                && (isOpen || !block.rules().has(Feature.DECLINES_WHILE_PENDING))) {
            return ApiErrors.create(
                    ERROR_CODE_UNAVAILABLE, "pledge " + pledge.getId() + " or a change of it awaits the home's answer");
        }
        boolean isWithdrawalRefused = pledge.getDetails().hasRefusal();
        if (isOpen && !isWithdrawalRefused) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "round " + round.getId() + " is open until deadline="
                            + Instant.ofEpochMilli(round.getDeadlineMillis()) + "; withdraw pledge " + pledge.getId()
                            + " instead of declining it");
        }
        return null;
    }
}
