package dev.troth.node.replication;

import dev.troth.proto.ReplicaRole;
import org.jspecify.annotations.Nullable;

/**
 * A replica's position in its Raft group.
 *
 * @param waitReason while the role is {@code RECOVERING}: what the replica waits for, and which operator command ends
 *     the wait; otherwise empty
 */
public record LogStatus(
        ReplicaRole role, long term, @Nullable String leaderId, long committedHeight, String waitReason) {}
