package dev.troth.node.replication;

/** What a replica knows of its own ability to propose blocks. */
public enum Eligibility {
    ELIGIBLE,
    /** It keeps leading, but gets no transfer of leadership. */
    DEGRADED,
    /** Its execution lags, or its clock is wrong. As the leader, it hands over to an eligible replica. */
    UNABLE
}
