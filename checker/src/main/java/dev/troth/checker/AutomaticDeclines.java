package dev.troth.checker;

import static dev.troth.checker.Check.STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNSPECIFIED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.proto.DeclineCause;
import dev.troth.proto.StreamMessage;

/** Checks that an owner declines an effect for a stand-down or a missing acknowledgement when that is due, and not earlier. */
final class AutomaticDeclines {
    private AutomaticDeclines() {}

    static void checkCause(
            Participation round, LocalPledge pledge, DeclineCause cause, BlockContext block, Violations violations) {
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
            Participation round,
            LocalPledge pledge,
            OrganizationModel owner,
            BlockContext block,
            Violations violations) {
        long dueMillis = Math.min(round.standDownMillis, getTimeoutMillis(round, pledge));
        if (block.getVersion().includesVersion5()
                && block.getTimeMillis() >= dueMillis
                && (block.getTimeMillis() < pledge.window.getEndMillis()
                        || isRequiredAfterOutage(dueMillis, pledge, owner, block.getTimeMillis()))) {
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
        // An outage until the window's end excuses the owner only before rules version 5.
        Long blockMillis = owner.log.findBlockMillisFrom(dueMillis);
        boolean isRequired = isRequiredAfterOutage(round.standDownMillis, pledge, owner, timeMillis)
                || isRequiredAfterOutage(getTimeoutMillis(round, pledge), pledge, owner, timeMillis);
        if (pledge.isCommitted()
                && !pledge.isCancelled()
                && dueMillis <= timeMillis
                && (isRequired || (blockMillis == null ? dueMillis : blockMillis) < pledge.window.getEndMillis())) {
            violations.add(
                    STAND_DOWN, "number %d of %s was not declined at %d", pledge.number, round.roundId, dueMillis);
        }
    }

    /** Returns whether {@code dueMillis} is before the window's end, and a block of rules version 5 reached it by {@code timeMillis}. */
    private static boolean isRequiredAfterOutage(
            long dueMillis, LocalPledge pledge, OrganizationModel owner, long timeMillis) {
        Long blockMillis = owner.log.findBlockMillisFrom(dueMillis);
        return dueMillis < pledge.window.getEndMillis()
                && blockMillis != null
                && blockMillis > owner.log.getVersion5Millis()
                && blockMillis <= timeMillis;
    }

    private static long getTimeoutMillis(Participation round, LocalPledge pledge) {
        long withinMillis = round.terms.getAcknowledgeWithinMillis();
        return withinMillis != 0 && pledge.effectIssued && pledge.effectResponse == EFFECT_RESPONSE_UNSPECIFIED
                ? pledge.effectMillis + withinMillis
                : Long.MAX_VALUE;
    }
}
