package dev.troth.testkit.fault;

import java.time.Duration;

/**
 * One scheduled fault.
 *
 * @param startNanos from the start of the run
 * @param duration until the processes are restarted or resumed
 */
public record Fault(Kind kind, int organizationIndex, long startNanos, Duration duration) {
    public enum Kind {
        /** SIGKILL. */
        KILL_LEADER,
        /** SIGSTOP. Its connections stay open and silent. */
        PAUSE_LEADER,
        /** SIGSTOP to every replica. */
        PAUSE_ORGANIZATION
    }
}
