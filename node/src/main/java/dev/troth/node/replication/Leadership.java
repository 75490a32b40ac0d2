package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.KeySet;
import io.microraft.MembershipChangeMode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as leader, from the commit of its first entry. It proposes blocks, changes the voters to match the key set,
 * and resigns in favor of a healthier replica. A leader that has resigned never proposes again in its term.
 */
final class Leadership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
    private static final long TRANSFER_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final int MIN_VOTER_COUNT = 3;

    /** 1 s of the log's ticks. It counts ticks so that a pause of this process is no fault. */
    private static final int MAX_UNABLE_TICK_COUNT = 10;

    private final Environment environment;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final PeerHealth peers;
    private final int term;

    private long lastProposedHeight;
    private long lastProposedEpoch;
    private @Nullable LeadershipTransfer transfer;
    private @Nullable LearnerCatchUp learner;

    private int unableTickCount;

    private record LeadershipTransfer(ReplicaEndpoint successor, long startNanos) {}

    Leadership(Environment environment, RaftNodeImpl node, PeerHealth peers, long committedHeight) {
        this.environment = environment;
        this.node = node;
        this.state = node.state();
        this.peers = peers;
        this.term = state.term();
        this.lastProposedHeight = committedHeight;
    }

    int getTerm() {
        return term;
    }

    boolean hasResigned() {
        return transfer != null;
    }

    void propose(ByteString block) {
        if (transfer == null) {
            stepDownIfRefused(node.replicate(new LoggedBlock(++lastProposedHeight, block)));
        }
    }

    /**
     * Logs {@code keySet} if it is newer than the log's. The voters follow the logged key set, because a leader that is
     * still executing old blocks reports old ones.
     */
    void proposeKeySet(KeySet keySet, KeySet loggedKeySet) {
        if (transfer == null && keySet.getEpoch() > Math.max(lastProposedEpoch, loggedKeySet.getEpoch())) {
            lastProposedEpoch = keySet.getEpoch();
            stepDownIfRefused(node.replicate(keySet));
        }
    }

    /**
     * Takes one step from the voters toward the members of {@code keySet}. A member is added once it has the log, and a
     * former member is removed once a responsive majority remains without it, so no step stops the group. A majority of the
     * remaining voters must also have archived the blocks that the log has discarded.
     */
    void reconcileVoters(KeySet keySet, CommittedBlocks blocks) {
        List<String> memberIds = GroupMesh.getMemberIds(keySet);
        boolean hasLiveLearner = replicateToLearner(memberIds);
        if (!mayChangeVoters(keySet)) {
            return;
        }
        if (!memberIds.contains(ReplicaEndpoint.toId(state.localEndpoint()))) {
            findSuccessor(keySet)
                    .or(() -> peers.findSuccessor(listEligibleIds(keySet)))
                    .ifPresent(
                            id -> startLeadershipTransfer(id, "it is not a member of key epoch " + keySet.getEpoch()));
        } else if (!hasLiveLearner) {
            getOtherVoterIds().stream()
                    .filter(id -> !memberIds.contains(id) && isRemovable(id, blocks))
                    .findFirst()
                    .ifPresent(id -> changeMembership(id, MembershipChangeMode.REMOVE_MEMBER));
        }
    }

    /** Call it after every task, so that a learner becomes a voter just after it has responded. */
    void promoteLearner(KeySet keySet) {
        if (learner == null) {
            return;
        }
        String learnerId = learner.getReplicaId();
        if (!GroupMesh.getMemberIds(keySet).contains(learnerId)) {
            dropLearner();
        } else if (mayChangeVoters(keySet) && learner.pollCompletion() && peers.isResponsive(learnerId)) {
            dropLearner();
            changeMembership(learnerId, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        }
    }

    /** Call it on every tick. A load or a fault that affects every replica leaves no eligible successor, and so moves nothing. */
    void resignIfUnable(KeySet keySet, Eligibility own) {
        unableTickCount = own == Eligibility.UNABLE && findSuccessor(keySet).isPresent() ? unableTickCount + 1 : 0;
        if (unableTickCount >= MAX_UNABLE_TICK_COUNT) {
            resign(keySet, "its execution lags or its clock is wrong");
        }
    }

    /** Starts a transfer to the fittest voter in {@code keySet}, if one responds and is fit. */
    void resign(KeySet keySet, String reason) {
        findSuccessor(keySet).ifPresent(id -> startLeadershipTransfer(id, reason));
    }

    /** Triggers the successor's election once the log is committed, or steps down after the transfer timeout. */
    void advanceLeadershipTransfer(Supplier<Duration> roundTrip) {
        if (transfer == null) {
            return;
        }
        if (environment.getMonotonicNanos() - transfer.startNanos()
                > TRANSFER_TIMEOUT_NANOS + 3 * roundTrip.get().toNanos()) {
            node.toFollower(term);
        } else if (state.leadershipTransferState() == null
                && state.commitIndex() == state.log().lastLogOrSnapshotIndex()) {
            stepDownIfRefused(node.transferLeadership(transfer.successor()));
        }
    }

    /** No change toward {@code keySet} may follow a later key set in the log: {@link Recovery} relies on that. */
    private boolean mayChangeVoters(KeySet keySet) {
        return transfer == null
                && lastProposedEpoch <= keySet.getEpoch()
                && state.committedGroupMembers().getLogIndex()
                        == state.effectiveGroupMembers().getLogIndex();
    }

    /** Returns whether one of {@code memberIds} is catching up. */
    private boolean replicateToLearner(List<String> memberIds) {
        // MicroRaft would count a learner's responses toward the majority without which a leader steps down.
        if (!peers.hasLiveMajority(getOtherVoterIds())) {
            dropLearner();
            return false;
        }
        if (learner == null || !peers.isLive(learner.getReplicaId())) {
            List<String> voterIds = ReplicaEndpoint.toIds(state.votingMembers());
            memberIds.stream()
                    .filter(id -> !voterIds.contains(id) && peers.isResponsive(id))
                    .findFirst()
                    .ifPresent(id -> {
                        dropLearner();
                        learner = new LearnerCatchUp(node, id);
                    });
        }
        if (learner == null) {
            return false;
        }
        learner.sendAppend();
        return peers.isLive(learner.getReplicaId());
    }

    private void dropLearner() {
        if (learner != null) {
            learner.stopReplication();
            learner = null;
        }
    }

    private void startLeadershipTransfer(String successorId, String reason) {
        if (transfer == null) {
            LOGGER.info("The leader of term {} resigns in favor of {}: {}", term, successorId, reason);
            transfer = new LeadershipTransfer(new ReplicaEndpoint(successorId), environment.getMonotonicNanos());
        }
    }

    private Optional<String> findSuccessor(KeySet keySet) {
        return peers.findSuccessor(
                listEligibleIds(keySet).stream().filter(peers::isFit).toList());
    }

    private List<String> listEligibleIds(KeySet keySet) {
        List<String> eligibleIds = new ArrayList<>(getOtherVoterIds());
        eligibleIds.retainAll(GroupMesh.getMemberIds(keySet));
        return eligibleIds;
    }

    private boolean isRemovable(String removedId, CommittedBlocks blocks) {
        List<String> remainingIds = new ArrayList<>(getOtherVoterIds());
        remainingIds.remove(removedId);
        return remainingIds.size() + 1 >= MIN_VOTER_COUNT
                && peers.hasResponsiveMajority(remainingIds)
                && peers.computeMajorityArchivedHeight(remainingIds, blocks.getArchivedHeight())
                        >= blocks.getDiscardedHeight();
    }

    private List<String> getOtherVoterIds() {
        return ReplicaEndpoint.toIds(state.remoteVotingMembers());
    }

    private void changeMembership(String replicaId, MembershipChangeMode mode) {
        stepDownIfRefused(node.changeMembership(
                new ReplicaEndpoint(replicaId),
                mode,
                state.committedGroupMembers().getLogIndex()));
    }

    /** MicroRaft refuses a request before it returns. Ending the term ensures that no later block follows a lost one. */
    private void stepDownIfRefused(CompletableFuture<?> result) {
        if (result.isCompletedExceptionally() && state.leaderState() != null) {
            LOGGER.warn("The leader of term {} steps down after a refused request", term, result.exceptionNow());
            node.toFollower(term);
        }
    }
}
