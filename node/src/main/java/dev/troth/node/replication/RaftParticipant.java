package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.KeySet;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.StateProbe;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.persistence.RestoredRaftState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A running MicroRaft node. MicroRaft must not be called from its own callbacks, so this class reacts to it in
 * {@link #advance}, which runs after every task.
 */
final class RaftParticipant {
    private final Environment environment;
    private final GroupMesh mesh;
    private final LocalLog local;
    private final KeySet initialKeySet;
    private final PeerHealth peers;
    private final RaftMessenger messenger;
    private final BlockStateMachine stateMachine;
    private final RaftTimers timers;
    private final RaftNodeImpl node;
    private final ElectionTrigger electionTrigger;
    private final Revoker revoker;
    private @Nullable Leadership leadership;
    private int lastLedTerm = -1;

    RaftParticipant(
            Environment environment,
            SerialExecutor executor,
            GroupMesh mesh,
            LocalLog local,
            Recovery recovery,
            QuorumGate gate,
            KeySet initialKeySet,
            RestoredRaftState restoredState) {
        this.environment = environment;
        this.mesh = mesh;
        this.local = local;
        this.initialKeySet = initialKeySet;
        revoker = new Revoker(mesh, local.blocks());
        peers = new PeerHealth(environment);
        messenger = new RaftMessenger(mesh, local, recovery, gate, peers, this::getNode);
        stateMachine = new BlockStateMachine(local, () -> getNode().state(), mesh::setKeySet);
        timers = new RaftTimers(environment, executor, local.store()::getMinSyncMicros, this::getVoterRoundTrip);
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(MessageCodec.GROUP_ID)
                .setRestoredState(restoredState)
                .setConfig(RaftTimers.createConfig(local.options()))
                .setExecutor(timers)
                .setClock(timers.toClock())
                .setRandom(new Random(environment.getRandom().nextLong()))
                .setTransport(messenger)
                .setStore(local.store())
                .setStateMachine(stateMachine)
                .build();
        // The executor runs the start inline, so this does not block; it throws if the start failed.
        node.start().join();
        electionTrigger = new ElectionTrigger(executor, node, timers);
    }

    int getTerm() {
        return node.state().term();
    }

    LogPosition getLastPosition() {
        return LogPosition.of(node.state().log().lastLogOrSnapshotEntry());
    }

    LogPosition getCommittedPosition() {
        RaftLog log = node.state().log();
        long commitIndex = node.state().commitIndex();
        return LogPosition.of(commitIndex > log.snapshotIndex() ? log.getLogEntry(commitIndex) : log.snapshotEntry());
    }

    LogContents getContents() {
        return LogContents.of(node.state());
    }

    /** Returns the height of the last block, committed or not. */
    long getLastHeight() {
        for (long index = getLastPosition().index(); index > node.state().lastApplied(); index--) {
            if (node.state().log().getLogEntry(index).getOperation() instanceof LoggedBlock block) {
                return block.getHeight();
            }
        }
        return local.blocks().getHeight();
    }

    /** Returns the leader, or null if it is unknown or is this replica and has resigned. */
    @Nullable
    String getLeaderId() {
        boolean known = node.state().leader() != null && (leadership == null || !leadership.hasResigned());
        return known ? ReplicaEndpoint.toId(node.state().leader()) : null;
    }

    List<String> getCommittedVoterIds() {
        return ReplicaEndpoint.toIds(node.state().committedGroupMembers().getVotingMembers());
    }

    boolean isLeading() {
        return leadership != null && !leadership.hasResigned();
    }

    /** Returns whether this replica is the leader of {@code position}'s term, and has yet to commit its index. */
    boolean isAwaitingCommit(LogPosition position) {
        return leadership != null
                && getTerm() == position.term()
                && node.state().commitIndex() < position.index();
    }

    RaftReplicaState.Builder describeState() {
        RaftReplicaState.Builder description = RaftReplicaState.newBuilder()
                .setTerm(getTerm())
                .setLastLogTerm(getLastPosition().term())
                .setLastLogIndex(getLastPosition().index())
                .addAllVoterIds(getVoterIds());
        return leadership == null
                ? description
                : description.setLeaderCommittedHeight(local.blocks().getHeight());
    }

    /** Returns whether this process has committed an entry as the leader of the current term, even if it has stepped down since. */
    boolean hasLedCurrentTerm() {
        return lastLedTerm == getTerm();
    }

    /** Returns whether the voters and the latest known key set are committed, and list the same replicas. */
    boolean hasSettledVoters() {
        KeySet keySet = getLoggedKeySet();
        return mesh.getKeySet().getEpoch() == keySet.getEpoch()
                && node.state().committedGroupMembers().getLogIndex()
                        == node.state().effectiveGroupMembers().getLogIndex()
                && matchesVoters(keySet);
    }

    private boolean matchesVoters(KeySet keySet) {
        return new TreeSet<>(GroupMesh.getMemberIds(keySet)).equals(new TreeSet<>(getVoterIds()));
    }

    void receive(String senderId, RaftEnvelope envelope) {
        if (electionTrigger.isIgnored(senderId) && envelope.getTerm() == getTerm()) {
            return;
        }
        messenger.receive(senderId, envelope);
        electionTrigger.onMessage(senderId);
        if (envelope.hasVoteRequest()
                && node.state().leader() == null
                && new ReplicaEndpoint(senderId).equals(node.state().votedEndpoint())) {
            timers.awaitElectionResult();
        }
    }

    /** Bytes move between this replica and {@code peerId}, and heartbeats or their responses may wait behind them. */
    void onLinkProgress(String peerId) {
        messenger.onLinkProgress(peerId);
        electionTrigger.onLinkProgress(peerId);
    }

    void replaceLeader(long term) {
        if (term == getTerm()) {
            electionTrigger.replaceLeader();
        }
    }

    /** Lengthens the heartbeat timeout beyond {@code allowedDelay}. */
    void setAllowedLeaderDelay(Duration allowedDelay) {
        timers.setAllowedDelay(allowedDelay);
    }

    void onDisconnected(String senderId) {
        electionTrigger.onDisconnected(senderId);
    }

    /** Only a replica that takes part in Raft replies to a read probe, so a reply shows that it can become a voter. */
    void onProbeReply(String senderId) {
        peers.recordResponse(senderId);
    }

    void repeatRequests() {
        messenger.repeatRequests();
    }

    void propose(long term, ByteString block) {
        if (leadership != null && leadership.getTerm() == term) {
            leadership.propose(block);
        }
    }

    void transferLeadership() {
        if (leadership != null) {
            leadership.resign(getLoggedKeySet(), "a transfer was requested");
        }
    }

    /** Adapts the timeouts to the links, and does the leader's periodic work. */
    void tick() {
        String followedId = electionTrigger.findFollowedId();
        timers.setRoundTrip(mesh.getMaxRoundTrip(followedId == null ? getVoterIds() : List.of(followedId)));
        if (node.state().leader() != null) {
            timers.resetElectionBackoff();
        }
        if (leadership == null) {
            return;
        }
        KeySet keySet = getLoggedKeySet();
        List<String> possibleVoterIds = new ArrayList<>(getVoterIds());
        possibleVoterIds.addAll(getCommittedVoterIds());
        revoker.revokeFormerMembers(keySet.getEpoch(), possibleVoterIds);
        if (!matchesVoters(keySet)) {
            mesh.broadcast(
                    GroupChannel.READ_INDEX, StateProbe.getDefaultInstance().toByteString());
            leadership.reconcileVoters(keySet, local.blocks());
        }
        leadership.proposeKeySet(mesh.getKeySet(), keySet);
        leadership.resignIfUnable(keySet, local.blocks().getEligibility());
    }

    void advance() {
        timers.advanceClock();
        messenger.advanceQuorums();
        updateLeadership();
        if (leadership != null) {
            leadership.promoteLearner(getLoggedKeySet());
            leadership.advanceLeadershipTransfer(this::getVoterRoundTrip);
            updateLeadership();
        }
        local.failures().throwIfFailed();
        if (node.getStatus() == RaftNodeStatus.TERMINATED) {
            throw new InvariantViolation("The Raft node terminated in term " + getTerm());
        }
    }

    private void updateLeadership() {
        RaftState state = node.state();
        if (state.leaderState() == null || (leadership != null && leadership.getTerm() != state.term())) {
            leadership = null;
        }
        // A new leader's log ends with the first entry of its term until this class proposes another.
        if (leadership == null
                && state.leaderState() != null
                && state.commitIndex() == getLastPosition().index()) {
            leadership = new Leadership(environment, node, peers, local.blocks().getHeight());
            lastLedTerm = state.term();
        }
    }

    private KeySet getLoggedKeySet() {
        return Objects.requireNonNullElse(stateMachine.getKeySet(), initialKeySet);
    }

    private List<String> getVoterIds() {
        return ReplicaEndpoint.toIds(node.state().votingMembers());
    }

    private Duration getVoterRoundTrip() {
        return mesh.getMaxRoundTrip(getVoterIds());
    }

    private RaftNodeImpl getNode() {
        return node;
    }
}
