package dev.troth.checker;

import dev.troth.proto.RoundEvent;

/** The rules version of a block or a round. */
record RulesVersion(int number) {
    /** Reads a field that version 1 omits. */
    static RulesVersion decode(int field) {
        return new RulesVersion(Math.max(1, field));
    }

    /** Returns whether a round of this version can log {@code kind}. */
    boolean allows(RoundEvent.KindCase kind) {
        return switch (kind) {
            case VOTES_REQUESTED, VOTES_RECEIVED, LOCKS_RELEASED, RECALL_RECEIVED, GRACE_RESTARTED, PRECOMMITTED ->
                !includesVersion4();
            case CONFIRMATION_REQUESTED, CONFIRMED, CONFIRMATION_TIMED_OUT, ASKED_EARLY ->
                includesVersion2() && !includesVersion4();
            case ACTIVATION_APPLIED, NOTICE_SENT -> includesVersion2();
            case GRANTS_REQUESTED, GRANTS_REPORTED, GRANTS_YIELDED -> includesVersion4() && !includesVersion6();
            case READINESS_CHANGED,
                    WARNING_SENT,
                    OWNER_REACHABILITY_CHANGED,
                    STANDBY_CALLED,
                    STANDBY_RELEASED,
                    STANDBY_SEARCH_ENDED,
                    STOOD_DOWN,
                    STAND_DOWN_CONFIRMED,
                    DELIVERY_REPORTED,
                    VALIDITY_REPORTED,
                    ACKNOWLEDGEMENT_OVERDUE,
                    ACKNOWLEDGEMENT_TIMED_OUT -> includesVersion4();
            case EFFECTS_ACKNOWLEDGED, DAY_ATTEMPT_STARTED, DAY_PROPOSED, DAY_SEARCH_ENDED, DAY_PROPOSAL_REJECTED ->
                includesVersion6();
            default -> true;
        };
    }

    boolean includesVersion2() {
        return number >= 2;
    }

    boolean includesVersion3() {
        return number >= 3;
    }

    boolean includesVersion4() {
        return number >= 4;
    }

    boolean includesVersion5() {
        return number >= 5;
    }

    boolean includesVersion6() {
        return number >= 6;
    }
}
