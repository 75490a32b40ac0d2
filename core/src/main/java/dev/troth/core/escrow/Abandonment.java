package dev.troth.core.escrow;

import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_RETIRED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.proto.ApiError;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeAbandoned;
import dev.troth.proto.PledgeNumbers;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Mutation;
import java.util.List;

/** Decides the events of a round whose home this organization, or another member of its audience, has retired. */
final class Abandonment {
    /** Stored for an offer or a withdrawal that the home has not answered. */
    static final ApiError REFUSAL =
            ApiErrors.create(ERROR_CODE_INVALID_STATE, "the round's home was retired before its answer arrived");

    /** What views show of such an offer. A conflict would promise that no home counts the pledge. */
    static final ApiError MISSING_ANSWER = ApiErrors.create(
            ERROR_CODE_NOT_FOUND,
            "the round's home was retired before its answer arrived, and may have counted the pledge; the pledge is"
                    + " ABANDONED and gets no effect");

    /** The same for a withdrawal. */
    static final ApiError MISSING_WITHDRAWAL_ANSWER = ApiErrors.create(
            ERROR_CODE_NOT_FOUND,
            "the round's home was retired before its answer arrived, and may have applied the withdrawal; the pledge is"
                    + " ABANDONED and gets no effect");

    private Abandonment() {}

    /** Ends every wait for the home. Without an outcome, whatever the home could have committed stays consumed. */
    static MessageDecision decideOwn(Participation round, InboundMessage inbound, BlockContext block) {
        if (round.getOutcome() != null) {
            return decideAfterOutcome(round, block);
        }
        List<PledgeChange> changes = round.getPledges().listPledges().stream()
                .filter(pledge -> !pledge.isFinished())
                .map(pledge -> new PledgeChange(pledge, createEvent(getCommittableKw(pledge))))
                .toList();
        ParticipationEvent abandoned = HomeMessages.createEvent(inbound)
                .setOutcomeApplied(OutcomeSummary.newBuilder()
                        .setStatus(ROUND_STATUS_ABANDONED)
                        .setDecidedAtMillis(block.timeMillis()))
                .build();
        return new MessageDecision(List.of(abandoned), GrantDecisions.consumeGrants(round.getPledges()), changes);
    }

    static MessageDecision decideForeign(Participation round, InboundMessage inbound, BlockContext block)
            throws InvalidMessageException {
        String sender = inbound.sender();
        if (sender.equals(round.getHomeId())
                || !round.isInAudience(sender)
                || round.getAbandonedBy().contains(sender)) {
            throw new InvalidMessageException(
                    "the sender is no participant of round " + round.getId() + ", or has already abandoned it");
        }
        // A round without notices derives no lost condition of an issued effect.
        boolean isWithoutOutcome = !inbound.message().getAbandoned().getOutcomeKnown()
                && block.rules().has(Feature.ABANDONED_REFERENCES)
                && round.getRules().has(Feature.ANNOUNCED_DECLINES);
        ParticipationEvent abandoned = HomeMessages.createEvent(inbound)
                .setAbandonedBy(sender)
                .setWithoutOutcome(isWithoutOutcome)
                .build();
        return new MessageDecision(List.of(abandoned), List.of());
    }

    /** Declines the effects that the home has cancelled, because it has retired this organization. */
    static MessageDecision decideDeclines(Participation round, PledgeNumbers numbers, BlockContext block)
            throws InvalidMessageException {
        if (round.getOutcome() == null) {
            // The home decided after it had stopped sending, so the round will be abandoned here.
            return MessageDecision.changePledges(List.of());
        }
        List<OwnPledge> pledges = HomeMessages.findPledges(
                round,
                numbers.getNumbersList(),
                pledge -> pledge.isCommitted() || pledge.isStandby(),
                "is neither committed nor on standby");
        Effects effects = new Effects(round, round.getRemainingKw());
        EffectResponded decline = createDecline("the round's home has retired this organization");
        pledges.stream().filter(OwnPledge::isDeclinable).forEach(pledge -> effects.addResponse(pledge, decline, block));
        return MessageDecision.changePledges(effects.getChanges());
    }

    /** Issued effects stand. The home may have activated a deferred effect or called standby, so a decline consumes those. */
    private static MessageDecision decideAfterOutcome(Participation round, BlockContext block) {
        Effects effects = new Effects(round, round.getRemainingKw());
        EffectResponded decline = createDecline("the round's home is retired");
        for (OwnPledge pledge : round.getPledges().listPledges()) {
            if (pledge.isDeferred()) {
                effects.addResponse(pledge, decline, block);
            } else if (pledge.isStandby() && !pledge.isDeclined()) {
                effects.addEvent(pledge, new PledgeEvent.Responded(decline));
            }
            if (pledge.isPending() || pledge.isChangePending()) {
                effects.addEvent(pledge, createEvent(0));
            }
        }
        return MessageDecision.changePledges(effects.getChanges());
    }

    /** The home may have accepted a pledge that is pending here. */
    private static long getCommittableKw(OwnPledge pledge) {
        if (Mutation.ABANDONED_HOLD_RELEASED.isActive()) {
            return 0;
        }
        return !pledge.isShared() || pledge.isLocked() ? pledge.getHeldKw() : 0;
    }

    private static PledgeEvent createEvent(long consumedKw) {
        return new PledgeEvent.Abandoned(
                PledgeAbandoned.newBuilder().setConsumedKw(consumedKw).build());
    }

    private static EffectResponded createDecline(String reason) {
        return EffectResponded.newBuilder()
                .setResponse(EFFECT_RESPONSE_DECLINED)
                .setCause(DECLINE_CAUSE_RETIRED)
                .setReason(reason)
                .build();
    }

    static boolean isDecline(PledgeEvent event) {
        return event instanceof PledgeEvent.Responded(EffectResponded response)
                && response.getCause() == DECLINE_CAUSE_RETIRED;
    }
}
