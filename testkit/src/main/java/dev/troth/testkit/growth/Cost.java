package dev.troth.testkit.growth;

/** What the growth benchmark counts, summed over every replica of the federation unless noted. */
public enum Cost {
    /** The simulation thread's CPU time, which includes the simulator's own. */
    SIMULATION_CPU_US,
    /**
     * Adds the time of the {@link #VERIFICATIONS} that the simulation saves. Its replicas share one process, and therefore
     * one cache of verified signatures.
     */
    CPU_US,
    /** Counted once for an organization. */
    BLOCKS,
    SIGNATURES,
    /** Derived from the blocks: a replica verifies each slice's certificate, and its group's part of a block's. */
    VERIFICATIONS,
    /** Certified deliveries from one organization to another, counted once. */
    SLICES,
    /** The messages in those slices. */
    MESSAGES,
    PEER_FRAMES,
    PEER_BYTES,
    GROUP_FRAMES,
    GROUP_BYTES,
    /** Before compression. */
    ARCHIVE_BYTES
}
