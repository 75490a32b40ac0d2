package dev.troth.checker;

import static dev.troth.checker.Check.STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNSPECIFIED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.StreamMessage;

/** Checks that an owner declines an effect for a stand-down or a missing acknowledgement when that is due, and not earlier. */
final class AutomaticDeclines {
    private AutomaticDeclines() {}

    static void checkCause(
            Participation round, LocalPledge pledge, DeclineCause cause, BlockContext block, Violations violations)
            throws InvalidProtocolBufferException {
        boolean isDue = switch (cause) {
            case DECLINE_CAUSE_UNSPECIFIED -> true;
            case DECLINE_CAUSE_STAND_DOWN -> block.getTimeMillis() >= round.standDownMillis;
            case DECLINE_CAUSE_UNACKNOWLEDGED ->
                block.getTimeMillis() >= getTimeoutMillis(round, pledge)
                        || block.delivers(StreamMessage.KindCase.ACKNOWLEDGEMENT_TIMEOUT, pledge);
            case DECLINE_CAUSE_RETIRED ->
                (block.retirements.hasRetiredHome(round.roundId) && !pledge.effectIssued)
                        || block.delivers(StreamMessage.KindCase.RETIREMENT_DECLINES, pledge);
            case UNRECOGNIZED -> false;
        };
        if (!isDue) {
            violations.add(
                    STAND_DOWN, "number %d of %s was declined for %s too early", pledge.number, round.roundId, cause);
        }
    }

    /** Takes the pledge's state before its acknowledgement. */
    static void checkAcknowledgement(
            Participation round, LocalPledge pledge, BlockContext block, Violations violations) {
        long dueMillis = Math.min(round.standDownMillis, getTimeoutMillis(round, pledge));
        if (block.getVersion().includesVersion5()
                && block.getTimeMillis() >= dueMillis
                && block.getTimeMillis() < pledge.window.getEndMillis()) {
            violations.add(
                    STAND_DOWN,
                    "number %d of %s was acknowledged after its decline was due",
                    pledge.number,
                    round.roundId);
        }
    }

    /** Takes the pledge's state at the end of the log. */
    static void checkDeclinedBy(
            Participation round, LocalPledge pledge, OrganizationModel owner, long timeMillis, Violations violations) {
        long dueMillis = Math.min(round.standDownMillis, getTimeoutMillis(round, pledge));
        // An outage until the window's end excuses the owner, except for a stand-down in rules version 5.
        Long blockMillis = owner.blockTimesMillis.ceiling(dueMillis);
        Long standDownBlockMillis = owner.blockTimesMillis.ceiling(round.standDownMillis);
        boolean isStandDownRequired = round.standDownMillis < pledge.window.getEndMillis()
                && standDownBlockMillis != null
                && standDownBlockMillis > owner.version5Millis
                && standDownBlockMillis <= timeMillis;
        if (pledge.isCommitted()
                && !pledge.isCancelled()
                && dueMillis <= timeMillis
                && (isStandDownRequired
                        || (blockMillis == null ? dueMillis : blockMillis) < pledge.window.getEndMillis())) {
            violations.add(
                    STAND_DOWN, "number %d of %s was not declined at %d", pledge.number, round.roundId, dueMillis);
        }
    }

    private static long getTimeoutMillis(Participation round, LocalPledge pledge) {
        long withinMillis = round.terms.getAcknowledgeWithinMillis();
        return withinMillis != 0 && pledge.effectIssued && pledge.effectResponse == EFFECT_RESPONSE_UNSPECIFIED
                ? pledge.effectMillis + withinMillis
                : Long.MAX_VALUE;
    }
}
