package dev.troth.node.peer;

/** Whether a replica's blocks are known to be its group's. A site recovery abandons blocks whose certificates stay valid. */
public enum HistoryStatus {
    /**
     * It has not caught up since its start, at which it had no Raft term, or no block from after the last site recovery that it knows
     * of. Its disk was empty, or may be a restored backup or that of a lost host.
     */
    RESTORED,
    /** It has not caught up since its start. */
    UNCONFIRMED,
    /** It has certified a height that a leader has confirmed since its start. */
    CONFIRMED
}
