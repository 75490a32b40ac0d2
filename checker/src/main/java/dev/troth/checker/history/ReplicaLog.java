package dev.troth.checker.history;

import dev.troth.proto.ArchivedBlock;

/**
 * Consecutive certified blocks of one replica.
 *
 * @param blocks may be read on demand. A streaming check iterates the longest log twice
 */
public record ReplicaLog(String organizationId, String replicaId, Iterable<ArchivedBlock> blocks) {}
