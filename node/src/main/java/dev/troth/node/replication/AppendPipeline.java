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
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of replication. MicroRaft has one append in flight for each follower, and announces each commit with
 * another that is acknowledged in turn. This class lets several be in flight, and sends each {@link CommitLearner} the
 * leader's progress instead.
 */
final class AppendPipeline {
    /** A follower syncs once for each append, so one that is further behind gets a batch after its acknowledgement. */
    private static final int MAX_PIPELINED_ENTRY_COUNT = 3;

    private final Supplier<RaftNodeImpl> node;
    private final QuorumGate gate;
    private final BiConsumer<String, RaftEnvelope.Builder> sender;
    /** The followers whose last acknowledgement had {@code learns_commits}. */
    private final Set<String> learnerIds = new HashSet<>();

    /** MicroRaft creates a new state, whose sequence numbers start again, for each term and each added member. */
    private final Map<FollowerState, CatchUpWindow> windows = new WeakHashMap<>();

    private long reportedIndex;
    private long reportedSession;
    private boolean committing;

    AppendPipeline(Supplier<RaftNodeImpl> node, QuorumGate gate, BiConsumer<String, RaftEnvelope.Builder> sender) {
        this.node = node;
        this.gate = gate;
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

    /** Returns what to send instead of {@code message} if that repeats entries in flight, and otherwise null. */
    RaftEnvelope.@Nullable Builder findReplacement(String targetId, RaftMessage message) {
        FollowerState follower = findFollower(targetId);
        return follower != null && message instanceof AppendEntriesRequest request
                ? getWindow(follower).findReplacement(request)
                : null;
    }

    void onUnreachable(String targetId) {
        findWindow(targetId).ifPresent(CatchUpWindow::startProbing);
    }

    void onChunkSent(String targetId, long sequence) {
        findWindow(targetId).ifPresent(window -> window.recordChunk(sequence));
    }

    /**
     * Returns the request for MicroRaft to serve, or null if it crossed a chunk in flight. MicroRaft serves only a response
     * to its latest offer, which none is over a long round trip, or one with the sequence number 0.
     */
    @Nullable
    RaftEnvelope filterChunkRequest(String senderId, RaftEnvelope envelope) {
        FollowerState follower = findFollower(senderId);
        if (follower == null) {
            return null;
        }
        follower.responseReceived(
                QuorumGate.NO_FLOW_CONTROL_SEQUENCE, node.get().getClock().millis());
        return getWindow(follower).precedesChunk(envelope.getFlowControlSequence())
                ? null
                : envelope.toBuilder().setFlowControlSequence(0).build();
    }

    /**
     * Assumes that a short {@code append} arrives, so that the next entry need not wait for its acknowledgement. Any other
     * is recorded as in flight.
     */
    void onAppendSent(String targetId, long sequence, RaftAppend append) {
        FollowerState follower = findFollower(targetId);
        if (follower == null || append.getEntriesCount() == 0) {
            return;
        }
        long lastIndex = append.getPreviousLogIndex() + append.getEntriesCount();
        if (follower.matchIndex() > 0
                && lastIndex == node.get().state().log().lastLogOrSnapshotIndex()
                && lastIndex - follower.matchIndex() <= MAX_PIPELINED_ENTRY_COUNT) {
            follower.nextIndex(lastIndex + 1);
            follower.resetRequestBackoff();
        } else {
            getWindow(follower).recordBatch(sequence, append);
        }
    }

    /** Takes an acknowledgement as it arrives, before the gate has released it. */
    void observeAcknowledgement(String senderId, RaftEnvelope envelope) {
        findWindow(senderId).ifPresent(CatchUpWindow::recordAcknowledgement);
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
        if (index >= follower.nextIndex()) {
            // Over a slow link, later requests have made this acknowledgement's sequence number stale.
            follower.resetRequestBackoff();
        }
        follower.nextIndex(Math.max(follower.nextIndex(), index + 1));
        RaftState state = node.get().state();
        committing = true;
        boolean committed = node.get().tryAdvanceCommitIndex();
        committing = false;
        // With a later entry in flight, a later report carries the commit index.
        if (committed && state.commitIndex() == state.log().lastLogOrSnapshotIndex() && !isCommitEvident(state)) {
            sendProgress(state);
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
        RaftAppendRejected rejection = envelope.getAppendRejected();
        long rejectedIndex = rejection.getExpectedNextIndex();
        if (rejectedIndex == 1) {
            // Every log matches at index 0, so the append had an earlier term. MicroRaft would log an error.
            return envelope.toBuilder()
                    .setAppendRejected(rejection.toBuilder().clearExpectedNextIndex())
                    .build();
        }
        FollowerState follower = findFollower(senderId);
        if (follower != null) {
            getWindow(follower).recordRejection(envelope.getFlowControlSequence());
        }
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

    /**
     * Does for the target of a {@link LearnerCatchUp} what MicroRaft's handlers do for a voter, and returns whether {@code message} was
     * such a response. MicroRaft ignores those of a replica that its log does not list.
     */
    boolean handleNonVoterResponse(String senderId, RaftMessage message) {
        FollowerState follower = findFollower(senderId);
        RaftState state = node.get().state();
        if (follower == null || state.isKnownMember(message.getSender())) {
            return false;
        }
        if (message instanceof InstallSnapshotResponse request) {
            follower.resetRequestBackoff();
            node.get()
                    .sendSnapshotChunk(
                            request.getSender(), request.getSnapshotIndex(), request.getRequestedSnapshotChunkIndex());
            return true;
        }
        if (!(message instanceof AppendEntriesFailureResponse rejection)) {
            return false;
        }
        if (rejection.getTerm() > state.term()) {
            node.get().toFollower(rejection.getTerm());
        } else if (rejection.getTerm() == state.term()
                && rejection.getExpectedNextIndex() == follower.nextIndex()
                && follower.nextIndex() - 1 > follower.matchIndex()) {
            follower.nextIndex(follower.nextIndex() - 1);
            node.get().sendAppendEntriesRequest(rejection.getSender());
        }
        return true;
    }

    /** Reports the leader's synced entries, once in each session. Call it after every task. */
    void reportSync() {
        RaftState state = node.get().state();
        LeaderState leader = state.leaderState();
        if (leader != null
                && leader.flushedLogIndex() > state.commitIndex()
                && (leader.flushedLogIndex() != reportedIndex || gate.getSession() != reportedSession)) {
            sendProgress(state);
        }
    }

    @Nullable
    FollowerState findFollower(String replicaId) {
        LeaderState leader = node.get().state().leaderState();
        return leader == null ? null : leader.getFollowerStateOrNull(new ReplicaEndpoint(replicaId));
    }

    private Optional<CatchUpWindow> findWindow(String replicaId) {
        return Optional.ofNullable(findFollower(replicaId)).map(this::getWindow);
    }

    private CatchUpWindow getWindow(FollowerState follower) {
        return windows.computeIfAbsent(follower, _ -> new CatchUpWindow());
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
        RaftProgress progress = RaftProgress.newBuilder()
                .setSyncedIndex(reportedIndex)
                .setCommitIndex(state.commitIndex())
                .build();
        for (RaftEndpoint follower : state.remoteMembers()) {
            String followerId = ReplicaEndpoint.toId(follower);
            if (learnerIds.contains(followerId)) {
                sender.accept(
                        followerId,
                        RaftEnvelope.newBuilder()
                                .setTerm(state.term())
                                .setSession(reportedSession)
                                .setProgress(progress));
            }
        }
    }
}
