package dev.troth.node.runtime;

import dev.troth.core.store.StateStore;

/** Copies of a state store, as files in two directories that {@link Environment#openDisk} opens. A start empties both. */
public interface StateCopies {
    /** Holds a copy of this replica's store, for other replicas to read. */
    String SNAPSHOT_DIRECTORY = "state.snapshot";

    /** Holds a copy of another replica's store. */
    String INCOMING_DIRECTORY = "state.incoming";

    /** If the incoming directory has this file, the next start replaces the store with that copy. */
    String VERIFIED_FILE = "verified";

    /** Replaces the files of the snapshot directory. No write to the store may be running. */
    void writeSnapshot();

    /** Opens the incoming copy. Throws unless every byte matches the checksums that were stored with it. */
    StateStore openIncoming();

    /** Stops the replica as a crash would, and starts it again. It may return to the caller. */
    void restartReplica();
}
