package dev.troth.testkit.load;

import dev.troth.proto.ErrorCode;

/**
 * What the clients of one run saw, by the indexes of its workload. Times count from the start of the run, and a reply
 * or an outcome that never arrived has the time at which the clients stopped waiting.
 */
public interface RunRecord {
    long getReplyNanos(int pledgeIndex);

    boolean isAccepted(int pledgeIndex);

    ErrorCode getErrorCode(int pledgeIndex);

    /** Returns when a client of the organization learned that it had applied the round's outcome. */
    long getAppliedNanos(int roundIndex, int organizationIndex);
}
