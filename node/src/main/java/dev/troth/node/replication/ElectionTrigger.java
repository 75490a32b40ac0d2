package dev.troth.node.replication;

import dev.troth.node.health.HealthMonitor;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.RaftCandidacy;
import dev.troth.proto.RaftEnvelope;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a follower starts or supports a pre-vote: when it suspects the leader, or knows none. A false suspicion
 * changes no term unless a majority shares it. Of simultaneous pre-votes, only that of the longest log or else the lowest ID
 * continues, so that they split no votes.
 */
final class ElectionTrigger {
    private static final Logger LOGGER = LoggerFactory.getLogger(ElectionTrigger.class);
    private static final long TICK_NANOS = HealthMonitor.TICK_INTERVAL.toNanos();

    /** A follower supports a candidate this long before its own timeout, because their last heartbeats differ. */
    private static final long SUPPORT_MARGIN_NANOS = 2 * TICK_NANOS;

    /** Lets the other followers notice a closed connection too. */
    private static final Duration DISCONNECT_DELAY = Duration.ofMillis(5);

    private static final long MAX_REPORT_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long TIMEOUT_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    /** A degraded follower lets the others start first. */
    private static final int DEGRADED_DELAY_TICKS = 6;

    private enum Suspicion {
        NONE,
        NO_LEADER,
        DISCONNECTED,
        SILENT,
        SLOW
    }

    private final Environment environment;
    private final SerialExecutor executor;
    private final RaftNodeImpl node;
    private final RaftTimers timers;
    private final HealthMonitor health;
    private final LeaderTenure tenure;
    private long lastMessageNanos;

    /** Since the leader's last Raft message. A pause of this process adds one tick at most. */
    private long silenceNanos;

    private long nextPreVoteNanos;
    private long lastTimeoutNanos;
    private int timeoutTerm = -1;
    private int suspicionTickCount;
    private boolean disconnected;
    private boolean yielded;
    private boolean logged;

    /** MicroRaft starts a pre-vote when it starts. */
    private boolean campaigning = true;

    ElectionTrigger(
            Environment environment,
            SerialExecutor executor,
            RaftNodeImpl node,
            RaftTimers timers,
            HealthMonitor health,
            LeaderTenure tenure) {
        this.environment = environment;
        this.executor = executor;
        this.node = node;
        this.timers = timers;
        this.health = health;
        this.tenure = tenure;
        delayPreVote();
    }

    void onTick() {
        silenceNanos = Math.min(silenceNanos + TICK_NANOS, environment.getMonotonicNanos() - lastMessageNanos);
        if (findSuspicion(0) != Suspicion.NONE) {
            suspicionTickCount++;
            startPreVoteIfDue();
        } else {
            suspicionTickCount = 0;
            yielded = false;
            logged = false;
        }
    }

    /** The kernel closes the connections of a process that exits. */
    void onDisconnected(String senderId) {
        if (senderId.equals(findFollowedId())) {
            disconnected = true;
            executor.schedule(DISCONNECT_DELAY, this::startPreVoteIfDue);
        }
    }

    /** Prepares MicroRaft for {@code envelope}. Returns false for a grant of a pre-vote that this replica has given up. */
    boolean admitMessage(RaftEnvelope envelope) {
        if (envelope.hasPreVoteRequest() || envelope.hasVoteRequest()) {
            if (findSupportingSuspicion() != Suspicion.NONE) {
                timers.expireHeartbeatTimeout();
            }
        } else if (envelope.getPreVoteGranted()) {
            if (!campaigning || findSupportingSuspicion() == Suspicion.NONE) {
                return false;
            }
            forgetLeader();
        }
        return true;
    }

    /** Call it after MicroRaft has handled {@code envelope}. */
    void onMessage(String senderId, RaftEnvelope envelope) {
        if (envelope.hasPreVoteRequest()) {
            onCandidacy(senderId, envelope.getPreVoteRequest());
        } else if (envelope.hasVoteRequest()) {
            if (envelope.getTerm() == node.state().term()) {
                delayPreVote();
                onCandidacy(senderId, envelope.getVoteRequest());
            }
        } else if (senderId.equals(findFollowedId())) {
            lastMessageNanos = environment.getMonotonicNanos();
            silenceNanos = 0;
            disconnected = false;
        }
    }

    private void onCandidacy(String candidateId, RaftCandidacy candidacy) {
        Suspicion suspicion = findSupportingSuspicion();
        if (suspicion == Suspicion.NONE) {
            return;
        }
        int order = LogPosition.of(candidacy)
                .compareTo(LogPosition.of(node.state().log().lastLogOrSnapshotEntry()));
        if (order < 0) {
            if (!health.isDegraded()) {
                startPreVote(suspicion);
            }
            return;
        }
        if (order > 0 || candidateId.compareTo(ReplicaEndpoint.toId(node.state().localEndpoint())) < 0) {
            campaigning = false;
        }
        // Only once, or a candidate that receives nothing would postpone the election for ever.
        if (!yielded) {
            yielded = true;
            delayPreVote();
        }
    }

    private void startPreVoteIfDue() {
        Suspicion suspicion = findSuspicion(0);
        if (suspicion != Suspicion.NONE
                && environment.getMonotonicNanos() - nextPreVoteNanos >= 0
                && (!health.isDegraded() || suspicionTickCount > DEGRADED_DELAY_TICKS)) {
            startPreVote(suspicion);
        }
    }

    private void startPreVote(Suspicion suspicion) {
        if (suspicion != Suspicion.NO_LEADER && !logged) {
            logged = true;
            LOGGER.warn("Starting a pre-vote to replace leader {}: suspicion={}", findFollowedId(), suspicion);
        }
        if (suspicion == Suspicion.SILENT) {
            timeoutTerm = node.state().term();
            lastTimeoutNanos = environment.getMonotonicNanos();
        }
        // A slow leader still serves this replica's requests, unless another follower shares the suspicion.
        if (suspicion != Suspicion.SLOW) {
            forgetLeader();
        }
        campaigning = true;
        delayPreVote();
        timers.expireHeartbeatTimeout();
        node.preCandidate();
    }

    /** An election takes two syncs, so it needs longer on slow disks. */
    private void delayPreVote() {
        long delayNanos = RETRY_DELAY_NANOS + 4 * timers.getSyncNanos();
        nextPreVoteNanos = environment.getMonotonicNanos()
                + delayNanos
                + environment.getRandom().nextLong(delayNanos);
    }

    private void forgetLeader() {
        if (node.state().leader() != null) {
            node.leader(null);
        }
    }

    private Suspicion findSuspicion(long marginNanos) {
        String leaderId = findFollowedId();
        if (leaderId == null) {
            return node.state().role() == RaftRole.FOLLOWER ? Suspicion.NO_LEADER : Suspicion.NONE;
        }
        if (disconnected) {
            return Suspicion.DISCONNECTED;
        }
        // A leader of release 0.1.0 sends no reports, and one that has stepped down sends no Raft messages.
        long reportSilenceNanos = health.getSilenceNanos(leaderId);
        if ((reportSilenceNanos < MAX_REPORT_SILENCE_NANOS
                        && reportSilenceNanos + marginNanos >= health.getTimeoutNanos(leaderId))
                || silenceNanos + marginNanos >= RaftTimers.HEARTBEAT_TIMEOUT.toNanos()) {
            return Suspicion.SILENT;
        }
        return health.hasSlowRoundTrip(leaderId) && tenure.hasMinimumElapsed() ? Suspicion.SLOW : Suspicion.NONE;
    }

    /** A lossy link stalls one follower at a time, so a recent timeout of the same leader also supports a candidate. */
    private Suspicion findSupportingSuspicion() {
        Suspicion suspicion = findSuspicion(SUPPORT_MARGIN_NANOS);
        boolean timedOutRecently = timeoutTerm == node.state().term()
                && environment.getMonotonicNanos() - lastTimeoutNanos < TIMEOUT_MEMORY_NANOS;
        return suspicion == Suspicion.NONE && timedOutRecently && tenure.hasMinimumElapsed()
                ? Suspicion.SLOW
                : suspicion;
    }

    private @Nullable String findFollowedId() {
        return node.state().role() == RaftRole.FOLLOWER && node.state().leader() != null
                ? ReplicaEndpoint.toId(node.state().leader())
                : null;
    }
}
