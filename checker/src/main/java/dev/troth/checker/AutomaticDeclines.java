package dev.troth.checker;

import static dev.troth.checker.Check.STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNSPECIFIED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.StreamMessage;
import java.util.NavigableSet;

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

    /** Takes the pledge's state at the end of the log. */
    static void checkDeclinedBy(
            Participation round,
            LocalPledge pledge,
            NavigableSet<Long> blockTimesMillis,
            long timeMillis,
            Violations violations) {
        long dueMillis = Math.min(round.standDownMillis, getTimeoutMillis(round, pledge));
        // No timer declines an effect after its window, so an outage until then excuses the owner.
        Long blockMillis = blockTimesMillis.ceiling(dueMillis);
        if (pledge.isCommitted()
                && !pledge.isCancelled()
                && dueMillis <= timeMillis
                && (blockMillis == null ? dueMillis : blockMillis) < pledge.window.getEndMillis()) {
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
