package dev.troth.node.group;

/** Tells a {@link GroupMesh} which replicas may know a key set that a site recovery has abandoned. Thread-safe. */
public interface TermSource {
    /** Returns this replica's Raft term, or 0 if it has none or has not read it yet. */
    long getTerm();

    /** Returns whether a replica with {@code remoteTerm} may have missed a site recovery that this one knows of. */
    boolean mayHaveMissedSiteRecovery(long remoteTerm);
}
