package dev.troth.checker;

/** The properties that the checker tests. The first eight are the guarantees, in their order. */
public enum Check {
    /** A round has one outcome, at the right time, and every organization applies that one. */
    ONE_OUTCOME,
    /** A round or an outcome that a client was told of is in the final logs. */
    DURABILITY,
    /** Exactly the committed pledges of finalized rounds have effects, with the committed amounts. */
    EFFECTS_MATCH_OUTCOME,
    /** Committed, held and locked power never exceeds a resource's capacity. */
    NO_DOUBLE_COUNT,
    /** An acknowledged pledge is in its round's outcome, and the deadline alone separates timely from late. */
    ACKNOWLEDGED_IS_COUNTED,
    /** No message, pledge or effect is applied twice, and no stream has a gap. */
    EXACTLY_ONCE,
    /** Certificates verify, headers chain, replicas agree, and a replay reproduces the log. */
    VERIFIABLE_LOG,
    /** Every answer to a client agrees with the logs, and escrow is released only on the home's message. */
    CORRECT_ANSWERS,
    /** The committed set is the largest whose conditions hold, and every other disposition is true. */
    DISPOSITIONS,
    /** A round aborts only if no available set of pledges meets its target, or at its opener's request. */
    NO_AVOIDABLE_ABORT,
    /** Every hold is answered and, once its round is decided, resolved. */
    NO_LEAKED_HOLD,
    /** No agent is told to act on the strength of an organization that has not answered. */
    DEFERRED_EFFECTS,
    /** A capped round calls amounts that the pledges allow, in merit order, and no more than it needs. */
    CAP,
    /** Committed, held and locked energy never exceeds a budget. */
    ENERGY,
    /** A receipt verifies offline and proves the answer that it came with. */
    RECEIPTS,
    /** Every round that is due is decided, applied everywhere and settled. */
    LIVENESS
}
