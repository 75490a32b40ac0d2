package dev.troth.node.replication;

import dev.troth.node.runtime.SerialExecutor;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a follower's pre-vote as soon as the leader's heartbeats time out, its connection closes or a majority suspects it. MicroRaft
 * alone checks once a heartbeat period, and sees no connections. A false suspicion elects nobody unless a majority shares it, because
 * a replica that still receives heartbeats refuses the pre-vote.
 */
final class ElectionTrigger {
    private static final Logger LOGGER = LoggerFactory.getLogger(ElectionTrigger.class);

    /** Followers start this far apart, so that they split no votes. The first also waits, for the others to notice. */
    private static final Duration RANK_DELAY = Duration.ofMillis(10);

    /** How long after this pre-vote MicroRaft may start its own, which ignores the ranks. */
    private static final Duration FALLBACK_DELAY = Duration.ofMillis(50);

    private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(1);

    /** On the clock of {@link RaftTimers}, where it is a second or more. The leader is followed again if no election succeeds. */
    private static final Duration MAX_IGNORED_DURATION = Duration.ofSeconds(10);

    private record IgnoredLeader(String id, int term, Instant end) {}

    private final SerialExecutor executor;
    private final RaftNodeImpl node;
    private final RaftTimers timers;
    private Instant lastHeartbeat;
    private @Nullable IgnoredLeader ignoredLeader;

    ElectionTrigger(SerialExecutor executor, RaftNodeImpl node, RaftTimers timers) {
        this.executor = executor;
        this.node = node;
        this.timers = timers;
        this.lastHeartbeat = timers.instant();
        executor.execute(this::checkHeartbeats);
    }

    /** Call it after MicroRaft has handled a message of {@code senderId}. */
    void onMessage(String senderId) {
        if (senderId.equals(findFollowedId())) {
            lastHeartbeat = timers.instant();
        }
    }

    void onLinkProgress(String peerId) {
        if (peerId.equals(findFollowedId()) && !isIgnored(peerId)) {
            node.leaderHeartbeatReceived();
            lastHeartbeat = timers.instant();
        }
    }

    /** The kernel closes the connections of a process that exits. */
    void onDisconnected(String senderId) {
        if (senderId.equals(findFollowedId())) {
            timers.expireHeartbeatTimeout();
            schedulePreVote(senderId, "its connection closed");
        }
    }

    /** A slow leader's messages would renew the timeout, and keep the followers' logs unequal, so they are ignored. */
    void replaceLeader() {
        String leaderId = findFollowedId();
        if (leaderId != null) {
            timers.expireHeartbeatTimeout();
            ignoredLeader = new IgnoredLeader(
                    leaderId, node.state().term(), timers.instant().plus(MAX_IGNORED_DURATION));
            schedulePreVote(leaderId, "a majority finds it much slower than the other replicas");
        }
    }

    boolean isIgnored(String senderId) {
        return ignoredLeader != null
                && ignoredLeader.term() == node.state().term()
                && ignoredLeader.id().equals(senderId)
                && timers.instant().isBefore(ignoredLeader.end());
    }

    private void checkHeartbeats() {
        if (!timers.getRemainingTimeout(lastHeartbeat).isPositive()) {
            lastHeartbeat = timers.instant();
            String leaderId = findFollowedId();
            if (leaderId != null) {
                schedulePreVote(leaderId, "its heartbeats timed out");
            }
        }
        executor.schedule(timers.getRemainingTimeout(lastHeartbeat).plus(MIN_CHECK_INTERVAL), this::checkHeartbeats);
    }

    private void schedulePreVote(String leaderId, String cause) {
        String ownId = ReplicaEndpoint.toId(node.state().localEndpoint());
        long rank = ReplicaEndpoint.toIds(node.state().votingMembers()).stream()
                .filter(id -> !id.equals(leaderId) && id.compareTo(ownId) <= 0)
                .count();
        Duration delay = RANK_DELAY.multipliedBy(rank);
        timers.postponeHeartbeatTask(delay.plus(FALLBACK_DELAY));
        executor.schedule(delay, () -> {
            if (leaderId.equals(findFollowedId()) && node.isLeaderHeartbeatTimeoutElapsed()) {
                LOGGER.warn("Starting a pre-vote to replace leader {}: {}", leaderId, cause);
                node.leader(null);
                node.runPreVote();
            }
        });
    }

    @Nullable
    String findFollowedId() {
        return node.state().role() == RaftRole.FOLLOWER && node.state().leader() != null
                ? ReplicaEndpoint.toId(node.state().leader())
                : null;
    }
}
