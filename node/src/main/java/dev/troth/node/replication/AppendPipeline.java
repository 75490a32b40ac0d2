package dev.troth.node.replication;

import dev.troth.proto.RaftAppend;
import dev.troth.proto.RaftAppendRejected;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.RaftProgress;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of replication. MicroRaft has one append in flight for each follower, and announces each commit with
 * another that is acknowledged in turn. This class lets several be in flight, and sends each {@link CommitLearner} the
 * leader's progress instead.
 */
final class AppendPipeline {
    /** A follower with a slow disk receives this many entries ahead of its syncs, and executes those that others commit. */
    private static final int MAX_PIPELINED_ENTRY_COUNT = 128;

    /** A follower whose syncs take longer learns of a commit sooner from the leader than by counting its own. */
    private static final long SLOW_SYNC_MICROS = 10_000;

    private final Supplier<RaftNodeImpl> node;
    private final QuorumGate gate;
    private final LogWriter writer;
    private final BiConsumer<String, RaftEnvelope.Builder> sender;
    /** The followers whose last acknowledgement had {@code learns_commits}. */
    private final Set<String> learnerIds = new HashSet<>();

    private final Set<String> slowDiskIds = new HashSet<>();

    /** The followers that were sent entries since the last call of {@link #sendHeartbeats}. */
    private final Set<String> appendedIds = new HashSet<>();

    private LogPosition submittedPosition = LogPosition.EMPTY;
    private long reportedIndex;
    private long reportedSession;
    private boolean committing;

    AppendPipeline(
            Supplier<RaftNodeImpl> node,
            QuorumGate gate,
            LogWriter writer,
            BiConsumer<String, RaftEnvelope.Builder> sender) {
        this.node = node;
        this.gate = gate;
        this.writer = writer;
        this.sender = sender;
    }

    /** Returns whether {@code message} only announces a commit, to a follower that learns of it otherwise. */
    boolean isRedundantNotice(String targetId, RaftMessage message) {
        return committing
                && learnerIds.contains(targetId)
                && message instanceof AppendEntriesRequest request
                && request.getLogEntries().isEmpty()
                && request.getFlowControlSequenceNumber() == 0;
    }

    /** Assumes that {@code append} arrives, so that the next entry need not wait for its acknowledgement. */
    void onAppendSent(String targetId, RaftAppend append) {
        FollowerState follower = findFollower(targetId);
        long lastIndex = append.getPreviousLogIndex() + append.getEntriesCount();
        if (follower != null
                && append.getEntriesCount() > 0
                && follower.matchIndex() > 0
                && lastIndex == node.get().state().log().lastLogOrSnapshotIndex()
                && lastIndex - follower.matchIndex() <= MAX_PIPELINED_ENTRY_COUNT) {
            appendedIds.add(targetId);
            follower.nextIndex(lastIndex + 1);
            follower.resetRequestBackoff();
        }
    }

    /** Sends an empty append to each follower, except the learners for which a recent append has served as one. */
    void sendHeartbeats() {
        for (RaftEndpoint follower : node.get().state().remoteMembers()) {
            String followerId = ReplicaEndpoint.toId(follower);
            if (!appendedIds.remove(followerId) || !learnerIds.contains(followerId)) {
                node.get().sendAppendEntriesRequest(follower);
            }
        }
    }

    /** Takes an acknowledgement as it arrives, before the gate has released it. */
    void observeAcknowledgement(String senderId, RaftEnvelope envelope) {
        if (envelope.getSyncMicros() > SLOW_SYNC_MICROS) {
            slowDiskIds.add(senderId);
        } else {
            slowDiskIds.remove(senderId);
        }
        if (!envelope.getLearnsCommits()) {
            learnerIds.remove(senderId);
        } else if (learnerIds.add(senderId)) {
            sendProgress(node.get().state());
        }
    }

    /** Replaces MicroRaft's handler, which would move {@code nextIndex} back and repeat the entries in flight. */
    void applyAcknowledgement(String senderId, RaftEnvelope envelope) {
        FollowerState follower = findFollower(senderId);
        if (follower == null) {
            return;
        }
        long index = envelope.getAppendAccepted();
        follower.responseReceived(
                envelope.getFlowControlSequence(), node.get().getClock().millis());
        if (index <= follower.matchIndex()) {
            return;
        }
        follower.matchIndex(index);
        follower.nextIndex(Math.max(follower.nextIndex(), index + 1));
        RaftState state = node.get().state();
        committing = true;
        boolean committed = node.get().tryAdvanceCommitIndex();
        committing = false;
        if (committed) {
            announceCommit(state);
        }
        boolean missedNotice = !committed && state.commitIndex() == index && !learnerIds.contains(senderId);
        if (missedNotice || follower.nextIndex() <= state.log().lastLogOrSnapshotIndex()) {
            node.get().sendAppendEntriesRequest(new ReplicaEndpoint(senderId));
        }
    }

    /**
     * MicroRaft steps back one entry for each rejection, and never below what the follower once acknowledged. This
     * moves it directly to the end of the follower's log, and returns the rejection as if it had been for that index.
     */
    RaftEnvelope rewindFollower(String senderId, RaftEnvelope envelope) {
        FollowerState follower = findFollower(senderId);
        RaftAppendRejected rejection = envelope.getAppendRejected();
        long rejectedIndex = rejection.getExpectedNextIndex();
        if (follower == null || rejectedIndex > follower.nextIndex() || rejectedIndex <= follower.matchIndex()) {
            return envelope;
        }
        long nextIndex = Math.min(rejectedIndex, rejection.getLastLogIndex() + 2);
        follower.nextIndex(nextIndex);
        follower.matchIndex(0);
        follower.resetRequestBackoff();
        return envelope.toBuilder()
                .setAppendRejected(rejection.toBuilder().setExpectedNextIndex(nextIndex))
                .build();
    }

    /** Reports the leader's synced entries, once in each session. Call it after every task. */
    void reportSync() {
        RaftState state = node.get().state();
        LeaderState leader = state.leaderState();
        if (leader == null) {
            return;
        }
        LogPosition position = LogPosition.of(state.log().lastLogOrSnapshotEntry());
        if (!position.equals(submittedPosition)) {
            submittedPosition = position;
            writer.runWhenDurable(writer.getLastSequence(), () -> leader.flushedLogIndex(position.index()));
        }
        if (leader.flushedLogIndex() > state.commitIndex()
                && (leader.flushedLogIndex() != reportedIndex || gate.getSession() != reportedSession)) {
            sendProgress(state);
        }
    }

    @Nullable
    FollowerState findFollower(String replicaId) {
        LeaderState leader = node.get().state().leaderState();
        return leader == null ? null : leader.getFollowerStateOrNull(new ReplicaEndpoint(replicaId));
    }

    private void announceCommit(RaftState state) {
        // With a later entry in flight, the report of its sync carries the commit index, unless this disk is behind.
        if (state.commitIndex() > state.leaderState().flushedLogIndex()
                || (state.commitIndex() == state.log().lastLogOrSnapshotIndex() && !isCommitEvident(state))) {
            sendProgress(state);
            return;
        }
        for (RaftEndpoint follower : state.remoteMembers()) {
            long lag = state.commitIndex()
                    - state.leaderState().getFollowerState(follower).matchIndex();
            if (lag > 1 || (lag == 1 && slowDiskIds.contains(ReplicaEndpoint.toId(follower)))) {
                sendProgress(state, follower);
            }
        }
    }

    /** Returns whether the leader's report of its sync suffices for each learner to commit up to the commit index. */
    private boolean isCommitEvident(RaftState state) {
        return state.votingMemberCount() <= CommitLearner.SMALL_GROUP_SIZE
                && state.commitIndex() > state.effectiveGroupMembers().getLogIndex()
                && state.commitIndex() <= reportedIndex
                && gate.getSession() == reportedSession;
    }

    private void sendProgress(RaftState state) {
        reportedIndex = state.leaderState().flushedLogIndex();
        reportedSession = gate.getSession();
        state.remoteMembers().forEach(follower -> sendProgress(state, follower));
    }

    private void sendProgress(RaftState state, RaftEndpoint follower) {
        String followerId = ReplicaEndpoint.toId(follower);
        if (learnerIds.contains(followerId)) {
            RaftProgress.Builder progress = RaftProgress.newBuilder()
                    .setSyncedIndex(state.leaderState().flushedLogIndex())
                    .setCommitIndex(state.commitIndex());
            sender.accept(
                    followerId,
                    RaftEnvelope.newBuilder()
                            .setTerm(state.term())
                            .setSession(gate.getSession())
                            .setProgress(progress));
        }
    }
}
