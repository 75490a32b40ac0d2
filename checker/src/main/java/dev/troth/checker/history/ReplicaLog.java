package dev.troth.checker.history;

import dev.troth.proto.ArchivedBlock;

/**
 * Consecutive certified blocks of one replica.
 *
 * @param blocks iterated once, so it may fetch them on demand
 */
public record ReplicaLog(String organizationId, String replicaId, Iterable<ArchivedBlock> blocks) {}
