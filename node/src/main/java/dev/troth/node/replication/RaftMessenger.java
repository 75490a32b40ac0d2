package dev.troth.node.replication;

import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.proto.RaftEnvelope;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries MicroRaft's messages. It applies the vote filter of {@link Recovery} and the {@link QuorumGate}, and resolves
 * the exchanges in which MicroRaft alone would make no progress.
 */
final class RaftMessenger implements Transport {
    private final GroupMesh mesh;
    private final LocalLog local;
    private final Recovery recovery;
    private final QuorumGate gate;
    private final PeerHealth peers;
    private final Supplier<RaftNodeImpl> node;

    private final AppendPipeline pipeline;
    private final CommitLearner learner;
    /** The message that MicroRaft is handling. It responds before its handler returns. */
    private RaftEnvelope handledEnvelope = RaftEnvelope.getDefaultInstance();

    private @Nullable RaftMessage lastVoteRequest;

    RaftMessenger(
            GroupMesh mesh,
            LocalLog local,
            Recovery recovery,
            QuorumGate gate,
            PeerHealth peers,
            Supplier<RaftNodeImpl> node) {
        this.mesh = mesh;
        this.local = local;
        this.recovery = recovery;
        this.gate = gate;
        this.peers = peers;
        this.node = node;
        this.pipeline = new AppendPipeline(node, gate, this::sendEnvelope);
        this.learner = new CommitLearner(node);
    }

    @Override
    public boolean isReachable(RaftEndpoint target) {
        return mesh.isConnected(ReplicaEndpoint.toId(target));
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        local.failures().run(() -> {
            if (message instanceof VoteRequest) {
                lastVoteRequest = message;
            }
            String targetId = ReplicaEndpoint.toId(target);
            if (!isReachable(target)) {
                pipeline.onUnreachable(targetId);
                return;
            }
            if (pipeline.isRedundantNotice(targetId, message)) {
                return;
            }
            RaftEnvelope.Builder envelope = pipeline.findReplacement(targetId, message);
            if (envelope == null) {
                envelope = encodeMessage(message);
            }
            if (envelope.getSnapshotOffer().hasChunk()) {
                pipeline.onChunkSent(targetId, envelope.getFlowControlSequence());
            }
            if (envelope.hasAppend()) {
                sendAppend(targetId, envelope);
            } else if (envelope.hasAppendAccepted()) {
                sendAcknowledgement(targetId, envelope);
            } else {
                sendEnvelope(targetId, envelope);
            }
        });
    }

    void receive(String senderId, RaftEnvelope envelope) {
        peers.recordMessage(senderId, envelope);
        if (gate.observeGeneration(senderId, envelope.getGeneration())) {
            repeatRequests();
        }
        handledEnvelope = envelope;
        RaftState state = node.get().state();
        boolean currentTerm = envelope.getTerm() == state.term();
        if ((envelope.hasAppend() || envelope.hasSnapshotOffer()) && envelope.getTerm() >= state.term()) {
            local.blocks().setMajorityArchivedHeight(envelope.getMajorityArchivedHeight());
        }
        switch (envelope.getBodyCase()) {
            case APPEND_ACCEPTED -> {
                if (currentTerm && state.role() == RaftRole.LEADER) {
                    receiveAcknowledgement(senderId, envelope);
                }
            }
            case VOTE_GRANTED -> {
                if (!envelope.getVoteGranted()) {
                    deliver(senderId, envelope);
                } else if (currentTerm && state.role() == RaftRole.CANDIDATE) {
                    gate.withhold(new QuorumGate.Response(senderId, envelope));
                }
            }
            case PRE_VOTE_REQUEST -> {
                if (recovery.maySupportCandidate(LogPosition.of(envelope.getPreVoteRequest()))) {
                    deliver(senderId, envelope);
                }
            }
            case VOTE_REQUEST -> receiveVoteRequest(senderId, envelope);
            case PRE_VOTE_GRANTED -> receivePreVote(senderId, envelope);
            case APPEND_REJECTED ->
                deliver(senderId, currentTerm ? pipeline.rewindFollower(senderId, envelope) : envelope);
            case SNAPSHOT_OFFER -> receiveSnapshotOffer(senderId, envelope);
            case CHUNK_REQUEST -> {
                // Snapshots at one index differ between replicas, so only the leader may supply chunks.
                RaftEnvelope request = currentTerm ? pipeline.filterChunkRequest(senderId, envelope) : null;
                if (request != null) {
                    deliver(senderId, request);
                }
            }
            case APPEND, ELECTION_TRIGGER -> deliver(senderId, envelope);
            case PROGRESS -> learner.receiveReport(senderId, envelope);
            case BODY_NOT_SET -> {}
        }
    }

    void onLinkProgress(String peerId) {
        if (pipeline.findFollower(peerId) != null) {
            peers.recordLinkProgress(peerId);
            reportAlive(peerId);
        }
    }

    /** Acts on the syncs and responses that now form a majority, and reports a leader's own sync. */
    void advanceQuorums() {
        pipeline.reportSync();
        releaseResponses();
        learner.advanceCommitIndex();
    }

    private void releaseResponses() {
        RaftState state = node.get().state();
        LeaderState leader = state.leaderState();
        if (gate.isEmpty() || (leader == null && state.role() != RaftRole.CANDIDATE)) {
            return;
        }
        List<String> otherVoterIds = ReplicaEndpoint.toIds(state.remoteVotingMembers());
        if (leader == null) {
            gate.release(state.term(), otherVoterIds, -1, 0).forEach(vote -> deliver(vote.senderId(), vote.envelope()));
            return;
        }
        for (var response : gate.release(state.term(), otherVoterIds, state.commitIndex(), leader.flushedLogIndex())) {
            // A vote that arrived with the deciding one is still withheld.
            if (response.envelope().hasAppendAccepted()) {
                pipeline.applyAcknowledgement(response.senderId(), response.envelope());
            }
        }
    }

    /** Repeats the outstanding requests after a new session has invalidated their responses. */
    void repeatRequests() {
        RaftState state = node.get().state();
        RaftMessage voteRequest = lastVoteRequest;
        if (state.role() == RaftRole.LEADER) {
            state.leaderState().getFollowerStates().values().forEach(FollowerState::resetRequestBackoff);
            node.get().broadcastAppendEntriesRequest();
        } else if (state.role() == RaftRole.CANDIDATE && voteRequest != null) {
            state.remoteVotingMembers().forEach(voter -> send(voter, voteRequest));
        }
    }

    /** Encoding reads the evicted blocks of {@code message}, and so can find a damaged record. */
    private RaftEnvelope.Builder encodeMessage(RaftMessage message) {
        try {
            return MessageCodec.encode(message, local.options().batchBytes());
        } catch (RecoverableCorruptionException _) {
            local.store().rewriteLog(LogContents.of(node.get().state()), local.archiveReader());
            return MessageCodec.encode(message, local.options().batchBytes());
        }
    }

    private void sendAppend(String targetId, RaftEnvelope.Builder envelope) {
        Long generation = gate.findGeneration(targetId);
        if (generation != null) {
            envelope.setReceiverGeneration(generation);
        }
        sendEnvelope(targetId, envelope);
        pipeline.onAppendSent(targetId, envelope.getFlowControlSequence(), envelope.getAppend());
    }

    private void sendAcknowledgement(String leaderId, RaftEnvelope.Builder envelope) {
        boolean countable = handledEnvelope.hasReceiverGeneration()
                && handledEnvelope.getReceiverGeneration() == gate.getGeneration();
        sendEnvelope(leaderId, envelope.setLearnsCommits(countable));
        RaftEnvelope report = countable
                ? learner.recordAcknowledgement(envelope.getTerm(), envelope.getSession(), envelope.getAppendAccepted())
                : null;
        String nextId = learner.findNextFollowerId(leaderId, mesh::isConnected);
        if (report != null && nextId != null) {
            sendEnvelope(nextId, report.toBuilder());
        }
    }

    private void sendEnvelope(String targetId, RaftEnvelope.Builder envelope) {
        RaftState state = node.get().state();
        LogPosition position = LogPosition.of(state.log().lastLogOrSnapshotEntry());
        // MicroRaft counts a candidate's own vote even if the candidate has been removed from the group.
        if ((envelope.hasPreVoteRequest() || envelope.hasVoteRequest())
                && !(recovery.maySupportCandidate(position) && state.isVotingMember(state.localEndpoint()))) {
            return;
        }
        if (envelope.hasAppendRejected()) {
            envelope.getAppendRejectedBuilder().setLastLogIndex(position.index());
        }
        if (envelope.hasAppend() || envelope.hasSnapshotOffer()) {
            envelope.setMajorityArchivedHeight(local.blocks().getMajorityArchivedHeight());
        }
        local.store().syncVote();
        local.membership().observeLog(new VoterSet(position, ReplicaEndpoint.toIds(state.votingMembers())));
        if (envelope.hasAppendAccepted() || envelope.hasVoteGranted()) {
            envelope.setSession(handledEnvelope.getSession());
        } else if (!envelope.hasProgress()) {
            envelope.setSession(gate.getSession());
        }
        envelope.setGeneration(gate.getGeneration())
                .setArchivedHeight(local.blocks().getArchivedHeight())
                .setIneligible(local.blocks().getEligibility() != Eligibility.ELIGIBLE)
                .setSyncMicros(local.store().getMaxSyncMicros());
        mesh.send(targetId, GroupChannel.RAFT, envelope.build().toByteString());
    }

    private void deliver(String senderId, RaftEnvelope envelope) {
        RaftMessage message = MessageCodec.decode(senderId, envelope);
        if (!pipeline.handleNonVoterResponse(senderId, message)) {
            node.get().handle(message);
        }
    }

    /**
     * While a majority responds, a withheld acknowledgement still shows MicroRaft that its sender is alive. Otherwise the
     * leader would step down whenever the last member of its majority needed longer than a timeout to catch up.
     */
    private void receiveAcknowledgement(String senderId, RaftEnvelope envelope) {
        gate.withhold(new QuorumGate.Response(senderId, envelope));
        pipeline.observeAcknowledgement(senderId, envelope);
        local.blocks()
                .setMajorityArchivedHeight(peers.computeMajorityArchivedHeight(
                        ReplicaEndpoint.toIds(node.get().state().remoteVotingMembers()),
                        local.blocks().getArchivedHeight()));
        reportAlive(senderId);
    }

    private void reportAlive(String senderId) {
        FollowerState follower = pipeline.findFollower(senderId);
        if (follower != null
                && peers.hasLiveMajority(
                        ReplicaEndpoint.toIds(node.get().state().remoteVotingMembers()))) {
            follower.responseReceived(
                    QuorumGate.NO_FLOW_CONTROL_SEQUENCE, node.get().getClock().millis());
        }
    }

    private void receiveVoteRequest(String senderId, RaftEnvelope envelope) {
        RaftState state = node.get().state();
        LogPosition candidatePosition = LogPosition.of(envelope.getVoteRequest());
        // MicroRaft repeats a vote without comparing logs, but the candidate may have lost its disk since the first.
        boolean repeatsVoteForShorterLog = envelope.getTerm() == state.term()
                && new ReplicaEndpoint(senderId).equals(state.votedEndpoint())
                && candidatePosition.isBefore(LogPosition.of(state.log().lastLogOrSnapshotEntry()));
        if (recovery.maySupportCandidate(candidatePosition) && !repeatsVoteForShorterLog) {
            deliver(senderId, envelope);
        }
    }

    /**
     * MicroRaft ignores the term of a refused pre-vote. A replica with the longest log and an old term would then be
     * refused for its term forever, while it refuses the others for their logs. MicroRaft also counts a delayed grant
     * for a term that has already begun, which would depose that term's leader.
     */
    private void receivePreVote(String senderId, RaftEnvelope envelope) {
        RaftState state = node.get().state();
        if (!envelope.getPreVoteGranted() && envelope.getTerm() > state.term() + 1 && state.leader() == null) {
            node.get().toFollower(envelope.getTerm());
        } else if (!envelope.getPreVoteGranted() || envelope.getTerm() > state.term()) {
            deliver(senderId, envelope);
        }
    }

    /** MicroRaft does not respond to a snapshot below its commit index, so the leader would offer it forever. */
    private void receiveSnapshotOffer(String senderId, RaftEnvelope envelope) {
        deliver(senderId, envelope);
        RaftState state = node.get().state();
        if (envelope.getTerm() == state.term() && envelope.getSnapshotOffer().getIndex() < state.commitIndex()) {
            sendEnvelope(
                    senderId,
                    RaftEnvelope.newBuilder()
                            .setTerm(state.term())
                            .setFlowControlSequence(envelope.getFlowControlSequence())
                            .setAppendAccepted(state.commitIndex()));
        }
    }
}
