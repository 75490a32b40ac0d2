package dev.troth.node.replication;

import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.StateProbe;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds heights for linearizable reads in one round trip from any replica. The reader probes all replicas. A leader's
 * committed height is valid if a majority of its voters reply with no higher term, because then no later leader had
 * committed anything when the round began. Callers that arrive during a round share the next one.
 */
final class ReadHeights {
    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final Executor executor;
    private final GroupLinks links;
    private final String replicaId;

    /** Yields null while this replica may have forgotten its term. */
    private final Supplier<@Nullable RaftReplicaState> ownState;

    private @Nullable CompletableFuture<Long> nextResult;
    private @Nullable Round round;

    private record Round(
            long nonce, long startNanos, CompletableFuture<Long> result, Map<String, RaftReplicaState> replies) {}

    ReadHeights(
            Environment environment,
            Executor executor,
            GroupLinks links,
            String replicaId,
            Supplier<@Nullable RaftReplicaState> ownState) {
        this.environment = environment;
        this.executor = executor;
        this.links = links;
        this.replicaId = replicaId;
        this.ownState = ownState;
    }

    /** Any thread may call it. */
    synchronized CompletableFuture<Long> requestHeight() {
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
            executor.execute(this::startRound);
        }
        return nextResult.copy();
    }

    void receive(String senderId, StateProbe probe) {
        if (!probe.hasState()) {
            RaftReplicaState state = ownState.get();
            if (state != null) {
                links.send(
                        senderId,
                        GroupChannel.READ_INDEX,
                        probe.toBuilder().setState(state).build().toByteString());
            }
        } else if (round != null && round.nonce() == probe.getNonce()) {
            round.replies().put(senderId, probe.getState());
            completeIfConfirmed(round);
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
        links.broadcast(
                GroupChannel.READ_INDEX,
                StateProbe.newBuilder().setNonce(current.nonce()).build().toByteString());
        RaftReplicaState state = ownState.get();
        if (state != null) {
            current.replies().put(replicaId, state);
        }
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
