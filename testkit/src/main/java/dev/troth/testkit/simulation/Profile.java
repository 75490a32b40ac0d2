package dev.troth.testkit.simulation;

import java.util.Locale;

/** The settings and the thread layout of the simulated replicas. */
public enum Profile {
    /**
     * The defaults of a real process. There is no minimum block interval. Raft, the proposer and the connections inside
     * the organization share one thread. A task observes the duration of its syncs.
     */
    PRODUCTION,

    /** A drawn minimum block interval and a thread for each executor, which allows more interleavings. */
    VARIED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
