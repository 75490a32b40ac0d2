package dev.troth.core.escrow;

/** Which uses of a resource an amount includes. Each level includes those before it. */
enum UsageLevel {
    /** Commitments and firm holds. */
    RESERVED,
    /** Also the locks that their homes will commit. */
    PRECOMMITTED,
    /** Also all other locks, and the grants. */
    LOCKED
}
