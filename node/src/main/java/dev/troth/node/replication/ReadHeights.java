package dev.troth.node.replication;

import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.StateProbe;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds heights for linearizable reads in one round trip from any replica. The reader probes all replicas. A leader's
 * committed height is valid if a majority of its voters reply with no higher term, because then no later leader had
 * committed anything when the round began. Callers that arrive during a round share the next one.
 *
 * <p>A {@link CommitLearner} may commit an entry before the leader does. So the leader replies only once it has committed
 * every entry that it had when the probe arrived.
 */
final class ReadHeights {
    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final Executor executor;
    private final GroupLinks links;
    private final String replicaId;

    /** Yields null while this replica may have forgotten its term. */
    private final Supplier<@Nullable RaftParticipant> participant;
    /** The last unanswered probe of each replica, this one included. */
    private final Map<String, PendingProbe> pendingProbes = new TreeMap<>();

    private @Nullable CompletableFuture<Long> nextResult;
    private @Nullable Round round;

    private record Round(
            long nonce, long startNanos, CompletableFuture<Long> result, Map<String, RaftReplicaState> replies) {}

    /** {@code position} is the end of this replica's log when the probe first arrived. */
    private record PendingProbe(long nonce, LogPosition position) {}

    ReadHeights(
            Environment environment,
            Executor executor,
            GroupLinks links,
            String replicaId,
            Supplier<@Nullable RaftParticipant> participant) {
        this.environment = environment;
        this.executor = executor;
        this.links = links;
        this.replicaId = replicaId;
        this.participant = participant;
    }

    /** Any thread may call it. */
    synchronized CompletableFuture<Long> requestHeight() {
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
            executor.execute(this::startRound);
        }
        return nextResult.copy();
    }

    /** Takes a reply, or a probe for {@link #answerProbes}. */
    void receive(String senderId, StateProbe probe) {
        if (!probe.hasState()) {
            RaftParticipant own = participant.get();
            PendingProbe pending = pendingProbes.get(senderId);
            if (own != null && (pending == null || pending.nonce() != probe.getNonce())) {
                pendingProbes.put(senderId, new PendingProbe(probe.getNonce(), own.getLastPosition()));
            }
        } else if (round != null && round.nonce() == probe.getNonce()) {
            round.replies().put(senderId, probe.getState());
            completeIfConfirmed(round);
        }
    }

    /** Call it after every task. */
    void answerProbes() {
        RaftParticipant own = participant.get();
        if (own == null || pendingProbes.isEmpty()) {
            return;
        }
        for (String senderId : List.copyOf(pendingProbes.keySet())) {
            PendingProbe pending = Objects.requireNonNull(pendingProbes.get(senderId));
            if (own.isAwaitingCommit(pending.position())) {
                continue;
            }
            pendingProbes.remove(senderId);
            StateProbe reply = StateProbe.newBuilder()
                    .setNonce(pending.nonce())
                    .setState(own.describeState())
                    .build();
            if (senderId.equals(replicaId)) {
                executor.execute(() -> receive(replicaId, reply));
            } else {
                links.send(senderId, GroupChannel.READ_INDEX, reply.toByteString());
            }
        }
    }

    /** Repeats the probes of the current round, or fails it after its timeout. */
    void retryRound() {
        if (round == null) {
            return;
        }
        if (environment.getMonotonicNanos() - round.startNanos() < ROUND_TIMEOUT.toNanos()) {
            sendProbes(round);
            return;
        }
        round.result()
                .completeExceptionally(ApiErrors.createException(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        "No leader confirmed its height to replica " + replicaId + " within " + ROUND_TIMEOUT.toMillis()
                                + " ms"));
        round = null;
        startRound();
    }

    private void startRound() {
        CompletableFuture<Long> result = round == null ? takeNextResult() : null;
        if (result != null) {
            round = new Round(
                    environment.getRandom().nextLong(), environment.getMonotonicNanos(), result, new TreeMap<>());
            sendProbes(round);
        }
    }

    private synchronized @Nullable CompletableFuture<Long> takeNextResult() {
        CompletableFuture<Long> result = nextResult;
        nextResult = null;
        return result;
    }

    private void sendProbes(Round current) {
        StateProbe probe = StateProbe.newBuilder().setNonce(current.nonce()).build();
        links.broadcast(GroupChannel.READ_INDEX, probe.toByteString());
        receive(replicaId, probe);
    }

    private void completeIfConfirmed(Round current) {
        for (RaftReplicaState leader : current.replies().values()) {
            long confirmationCount = leader.getVoterIdsList().stream()
                    .map(current.replies()::get)
                    .filter(reply -> reply != null && reply.getTerm() <= leader.getTerm())
                    .count();
            if (leader.hasLeaderCommittedHeight() && confirmationCount > leader.getVoterIdsCount() / 2) {
                current.result().complete(leader.getLeaderCommittedHeight());
                round = null;
                startRound();
                return;
            }
        }
    }
}
