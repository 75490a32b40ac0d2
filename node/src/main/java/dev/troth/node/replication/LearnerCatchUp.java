package dev.troth.node.replication;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;

/**
 * A leader's replication to a member that is not yet a voter. No log entry names this learner, so no quorum and no recovery counts it,
 * and a new leader starts again from the end of the learner's log.
 */
final class LearnerCatchUp {
    /** Under load a learner always lacks the entries of the last round trip, so the rounds are limited. */
    private static final int MAX_ROUND_COUNT = 3;

    private final RaftNodeImpl node;
    private final LeaderState leader;
    private final ReplicaEndpoint endpoint;

    /** The leader's commit index at the start of the current round. */
    private long targetIndex;

    private int roundCount = 1;

    LearnerCatchUp(RaftNodeImpl node, String replicaId) {
        this.node = node;
        leader = node.state().leaderState();
        endpoint = new ReplicaEndpoint(replicaId);
        targetIndex = node.state().commitIndex();
        leader.add(
                endpoint,
                node.state().log().lastLogOrSnapshotIndex(),
                node.getClock().millis());
    }

    String getReplicaId() {
        return ReplicaEndpoint.toId(endpoint);
    }

    /** MicroRaft's heartbeats go to the voters only. */
    void sendAppend() {
        node.sendAppendEntriesRequest(endpoint);
    }

    /** Starts the next round if the learner has completed one, and returns whether it has caught up. */
    boolean pollCompletion() {
        long matchIndex = leader.getFollowerState(endpoint).matchIndex();
        if (matchIndex >= targetIndex && roundCount < MAX_ROUND_COUNT) {
            roundCount++;
            targetIndex = node.state().commitIndex();
        }
        return matchIndex >= targetIndex;
    }

    void stopReplication() {
        leader.remove(endpoint);
    }
}
