package dev.troth.audit.crosslog;

/** What the cross-log audit checks. */
public enum Promise {
    /** Each organization's log is the one whose certificates its peers accepted. */
    ONE_LOG,

    /** Promise 1: a round has one outcome, and every organization applies that one. */
    ONE_OUTCOME,

    /** Promise 3: a finalized round has each committed pledge's effect in its owner's log, and an aborted one has none. */
    ATOMIC_EFFECTS,

    /** Promise 4: no power or energy counts toward two finalized rounds. */
    NO_DOUBLE_COUNT,

    /** Since rules version 2: a decline or an expiry reaches the home, and its notice reaches the whole audience. */
    ANNOUNCED_DECLINES
}
