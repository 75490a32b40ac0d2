package dev.troth.node.replication;

import dev.troth.proto.ReplicaRole;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's position in its Raft group.
 *
 * @param waitReason while the role is {@code RECOVERING}: what the replica waits for, and which operator command ends
 *     the wait; otherwise empty
 * @param voterIds the committed voters; empty until the recovery handshake has ended
 */
public record LogStatus(
        ReplicaRole role,
        long term,
        @Nullable String leaderId,
        long committedHeight,
        String waitReason,
        List<String> voterIds) {
    /** Returns this status as it would be if no leader were known. */
    public LogStatus withoutLeader() {
        ReplicaRole followerRole = role == ReplicaRole.REPLICA_ROLE_LEADER ? ReplicaRole.REPLICA_ROLE_FOLLOWER : role;
        return new LogStatus(followerRole, term, null, committedHeight, waitReason, voterIds);
    }
}
