package dev.troth.checker;

/** The properties that the checker tests. The first eight are the guarantees, in their order. */
public enum Check {
    /** A round has one outcome, at the right time, and every organization applies that one. */
    ONE_OUTCOME,
    /** A round or an outcome that a client was told of is in the final logs. */
    DURABILITY,
    /** Exactly the committed pledges of finalized rounds have effects, with the committed amounts. */
    EFFECTS_MATCH_OUTCOME,
    /** Committed, held, locked and granted power never exceeds a resource's capacity. */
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
    /** Committed, held, locked and granted energy never exceeds a budget. */
    ENERGY,
    /** An agent's terms stay within those that an admin has set. */
    CEILING,
    /** A receipt verifies offline and proves the answer that it came with. */
    RECEIPTS,
    /** Every round that is due is decided, applied everywhere and settled. */
    LIVENESS,
    /** A round finalizes or precommits only on recent answers, and every request for one is answered at once. */
    FRESH_CONFIRMATION,
    /** Before its deadline, a round takes no step of closing, apart from requests in the last second. */
    EARLY_REQUESTS,
    /** Grant requests and reports are consistent, and each side logs exactly what it sent and received. */
    GRANTS,

    /** A round is settled only when every effect is known to be issued or cancelled. */
    SETTLEMENT,
    /** Nothing is decided or issued for a window that has ended, and nothing expires earlier. */
    EXPIRY,
    /** A decline is allowed, final and known to the home, and no declined effect is issued. */
    DECLINES,
    /** Each notice states exactly what remains and what is lost, and reaches every participant and its feed. */
    NOTICES,
    /** Each effect that is not acknowledged in time causes an exact warning, which reaches every owner and its feed. */
    WARNINGS,

    /** A round retains, calls and releases standby pledges in merit order, exactly when it needs to. */
    STANDBY,
    /** Effects are cancelled for a stand-down or a missing acknowledgement exactly when that is due. */
    STAND_DOWN,
    /** No decision, call or acceptance breaks {@code max_kw}, {@code max_price_per_mwh} or {@code zones}. */
    HARD_LIMITS,
    /** A day's attempts follow the protocol, and its totals, its cost and its lower bound are true. */
    MARKET_DAY,
    /** A round is abandoned only if its home is retired, what the home could commit stays consumed, and the audience is warned. */
    RETIREMENT,
    /** Every member applies the same changes, each once and with enough signatures, and a suspension takes effect. */
    REGISTRY,
    /** A meter is leased to one resource at a time, a pledge lies within its leases, and no meter in use is released. */
    METERS,
    /** The hashes of a round's terms, events and outcome are the true ones. */
    CERTIFIED_TERMS,
    /** From rules version 6, a decision's block sends each member its part, in order, and the member logs that part. */
    CLOSURES,
    /** A round has one rules version, which each block that executes it includes. */
    RULES_VERSION,
    /** No agent is told to act while something that it depends on is known to be silent or declined, without a notice. */
    MISSION
}
