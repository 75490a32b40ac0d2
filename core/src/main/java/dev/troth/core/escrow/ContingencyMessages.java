package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Activated;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.StandDown;
import dev.troth.proto.StandbyCall;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.List;

/** Decides the events for a home's calls, releases, stand-downs and timeouts.  */
final class ContingencyMessages {
    private ContingencyMessages() {}

    /** Requires a finalized round. */
    static MessageDecision decideEvents(Participation round, InboundMessage inbound, BlockContext block)
            throws InvalidMessageException {
        StreamMessage message = inbound.message();
        return switch (message.getKindCase()) {
            case STANDBY_CALL -> decideCall(round, inbound, block);
            case STANDBY_RELEASE -> decideRelease(round, message.getStandbyRelease());
            case ACKNOWLEDGEMENT_TIMEOUT -> decideTimeout(round, message.getAcknowledgementTimeout(), block);
            default -> decideStandDown(round, inbound);
        };
    }

    private static MessageDecision decideCall(Participation round, InboundMessage inbound, BlockContext block)
            throws InvalidMessageException {
        StandbyCall call = inbound.message().getStandbyCall();
        List<OwnPledge> pledges = findStandby(round, call.getNumbersList());
        if (call.getCalledKwCount() != pledges.size()
                || call.getRemainingKw() < 0
                || call.getRemainingKw() > round.getMaxRemainingKw()) {
            throw new InvalidMessageException("called_kw is not parallel to numbers, or remaining_kw="
                    + call.getRemainingKw() + " is not from 0 to " + round.getMaxRemainingKw());
        }
        // The Notice that follows reports a total that falls below the target with this call.
        Effects effects = new Effects(round, Math.max(round.getRemainingKw(), call.getRemainingKw()));
        effects.limitRemainingKw(call.getRemainingKw());
        effects.setReportedTotals(DayMessages.checkTotals(
                round, "interval_remaining_kw", call.getIntervalRemainingKwList(), call.getRemainingKw()));
        effects.withholdLostEffects();
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            long kw = Resolutions.checkCommitment(round, pledge, call.getCalledKw(position), /* finalized= */ true);
            DispositionDetail detail = DispositionDetail.newBuilder()
                    .setNumber(pledge.getNumber())
                    .setCalled(true)
                    .setCommittedKw(kw == pledge.getKw() ? 0 : kw)
                    .build();
            effects.addResolution(pledge, new PledgeEvent.Resolved(DISPOSITION_COMMITTED, kw, detail), block);
        }
        ParticipationEvent answered = HomeMessages.createEvent(inbound)
                .setActivateAnswered(Activated.newBuilder().addAllNumbers(call.getNumbersList()))
                .build();
        return new MessageDecision(List.of(answered), effects.getChanges());
    }

    /** A decline that crossed the release has consumed the capacity already. */
    private static MessageDecision decideRelease(Participation round, PledgeNumbers release)
            throws InvalidMessageException {
        return HomeMessages.changeEach(
                findStandby(round, release.getNumbersList()),
                _ -> new PledgeEvent.Resolved(DISPOSITION_SURPLUS, 0, null));
    }

    /** {@link DeclineTimers} declines the effects. */
    private static MessageDecision decideStandDown(Participation round, InboundMessage inbound)
            throws InvalidMessageException {
        StandDown standDown = inbound.message().getStandDown();
        StandDown previous = round.findStandDown();
        long endMillis = previous == null ? round.getWindow().getEndMillis() : previous.getAtMillis();
        if (standDown.getOrderedAtMillis() <= 0
                || standDown.getAtMillis() < standDown.getOrderedAtMillis()
                || standDown.getAtMillis() >= endMillis) {
            throw new InvalidMessageException("at_millis=" + standDown.getAtMillis()
                    + " is not from a positive ordered_at_millis to " + (endMillis - 1));
        }
        if (standDown.getReason().length() > Limits.MAX_TEXT_LENGTH
                || !(standDown.getEndedBy().isEmpty() || Identifiers.isValidName(standDown.getEndedBy()))) {
            throw new InvalidMessageException(
                    "ended_by is not a name, or reason is longer than " + Limits.MAX_TEXT_LENGTH + " characters");
        }
        return new MessageDecision(
                List.of(HomeMessages.createEvent(inbound)
                        .setStandDownReceived(standDown)
                        .build()),
                List.of());
    }

    private static MessageDecision decideTimeout(Participation round, PledgeNumbers timeout, BlockContext block)
            throws InvalidMessageException {
        if (round.getTerms().getAcknowledgeWithinMillis() == 0) {
            throw new InvalidMessageException("round " + round.getId() + " has no acknowledge_within");
        }
        Effects effects = new Effects(round, round.getRemainingKw());
        for (OwnPledge pledge :
                HomeMessages.findPledges(round, timeout.getNumbersList(), OwnPledge::isCommitted, "is not committed")) {
            if (pledge.isDeclinable()) {
                effects.addResponse(pledge, DeclineTimers.createTimeoutResponse(round), block);
            }
        }
        return MessageDecision.changePledges(effects.getChanges());
    }

    private static List<OwnPledge> findStandby(Participation round, List<Integer> numbers)
            throws InvalidMessageException {
        return HomeMessages.findPledges(round, numbers, OwnPledge::isStandby, "is not on standby");
    }
}
