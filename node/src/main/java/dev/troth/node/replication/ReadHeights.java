package dev.troth.node.replication;

import dev.troth.ledger.key.Majority;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.StateProbe;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds heights for linearizable reads in one round trip from any replica. The reader probes all replicas. A leader's
 * committed height is valid if a majority of its voters reply with no higher term, because then no later leader had
 * committed anything when the round began. Callers that arrive during a round share the next one, which starts when that
 * round ends or at the next tick. A reader that still lacks a majority at a tick asks the leader to run a round for it.
 *
 * <p>A {@link CommitLearner} may commit an entry before the leader does. So the leader replies only once it has committed
 * every entry that it had when the probe arrived.
 */
final class ReadHeights {
    private static final Duration MIN_ROUND_TIMEOUT = Duration.ofMillis(1800);

    /** A probe takes one round trip, and the leader's wait for a commit another. */
    private static final int TIMEOUT_ROUND_TRIP_COUNT = 3;

    private static final int MAX_PENDING_PROBE_COUNT = 256;

    private final Environment environment;
    private final Executor executor;
    private final GroupMesh links;
    private final String replicaId;

    /** Yields null while this replica may have forgotten its term. */
    private final Supplier<@Nullable RaftParticipant> participant;
    /** For each unanswered probe, this replica's own included: the end of its log when the probe first arrived. */
    private final SequencedMap<PendingProbe, LogPosition> pendingProbes = new LinkedHashMap<>();

    /** The probes for which this replica runs a round as the leader. */
    private final Set<PendingProbe> delegatedProbes = new HashSet<>();

    /** The rounds in progress, oldest first. */
    private final Deque<Round> rounds = new ArrayDeque<>();

    private @Nullable CompletableFuture<Long> nextResult;

    private record Round(
            long nonce, long startNanos, CompletableFuture<Long> result, Map<String, RaftReplicaState> replies) {}

    private record PendingProbe(String senderId, long nonce) {}

    ReadHeights(
            Environment environment,
            Executor executor,
            GroupMesh links,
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
            executor.execute(this::startRoundIfIdle);
        }
        return nextResult.copy();
    }

    /** Takes a reply, or a probe for {@link #answerProbes}. */
    void receive(String senderId, StateProbe probe) {
        if (!probe.hasState()) {
            receiveRequest(new PendingProbe(senderId, probe.getNonce()), probe.getNeedsConfirmation());
            return;
        }
        Round round = rounds.stream()
                .filter(candidate -> candidate.nonce() == probe.getNonce())
                .findFirst()
                .orElse(null);
        if (round != null && probe.hasConfirmedHeight()) {
            completeRounds(round, probe.getConfirmedHeight());
        } else if (round != null) {
            round.replies().put(senderId, probe.getState());
            completeIfConfirmed(round);
        }
    }

    /** Call it after every task. */
    void answerProbes() {
        RaftParticipant own = participant.get();
        while (own != null
                && !pendingProbes.isEmpty()
                && !own.isAwaitingCommit(pendingProbes.firstEntry().getValue())) {
            PendingProbe pending = pendingProbes.pollFirstEntry().getKey();
            sendReply(pending, StateProbe.newBuilder().setState(own.describeState()));
        }
    }

    /** Fails the rounds that have timed out. It then starts the next round, or else repeats the probes of the last. */
    void retryRounds() {
        long timeoutNanos = Math.max(
                MIN_ROUND_TIMEOUT.toNanos(),
                TIMEOUT_ROUND_TRIP_COUNT
                        * links.getMaxRoundTrip(links.getConnectedReplicaIds()).toNanos());
        while (!rounds.isEmpty()
                && environment.getMonotonicNanos() - rounds.element().startNanos() >= timeoutNanos) {
            rounds.remove()
                    .result()
                    .completeExceptionally(ApiErrors.createException(
                            ErrorCode.ERROR_CODE_UNAVAILABLE,
                            "No leader confirmed its height to replica " + replicaId + " within "
                                    + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms"));
        }
        if (!tryStartRound(/* needsConfirmation= */ true) && !rounds.isEmpty()) {
            sendProbes(rounds.getLast(), /* needsConfirmation= */ true);
        }
    }

    private void receiveRequest(PendingProbe pending, boolean needsConfirmation) {
        RaftParticipant own = participant.get();
        if (own == null) {
            return;
        }
        if (pendingProbes.size() < MAX_PENDING_PROBE_COUNT) {
            pendingProbes.putIfAbsent(pending, own.getLastPosition());
        }
        if (needsConfirmation && own.isLeading() && delegatedProbes.add(pending)) {
            // Rounds complete on the log's executor.
            var _ = requestHeight().whenComplete((height, failure) -> {
                delegatedProbes.remove(pending);
                if (failure == null) {
                    sendReply(
                            pending,
                            StateProbe.newBuilder()
                                    .setState(own.describeState())
                                    .setConfirmedHeight(height));
                }
            });
        }
    }

    private void sendReply(PendingProbe pending, StateProbe.Builder builder) {
        StateProbe reply = builder.setNonce(pending.nonce()).build();
        if (pending.senderId().equals(replicaId)) {
            executor.execute(() -> receive(replicaId, reply));
        } else {
            links.send(pending.senderId(), GroupChannel.READ_INDEX, reply.toByteString());
        }
    }

    private void startRoundIfIdle() {
        if (rounds.isEmpty()) {
            tryStartRound(/* needsConfirmation= */ false);
        }
    }

    /** Returns false if no caller waits for a new round. */
    private boolean tryStartRound(boolean needsConfirmation) {
        CompletableFuture<Long> result = takeNextResult();
        if (result != null) {
            rounds.add(new Round(
                    environment.getRandom().nextLong(), environment.getMonotonicNanos(), result, new TreeMap<>()));
            sendProbes(rounds.getLast(), needsConfirmation);
        }
        return result != null;
    }

    private synchronized @Nullable CompletableFuture<Long> takeNextResult() {
        CompletableFuture<Long> result = nextResult;
        nextResult = null;
        return result;
    }

    private void sendProbes(Round current, boolean needsConfirmation) {
        StateProbe probe = StateProbe.newBuilder()
                .setNonce(current.nonce())
                .setNeedsConfirmation(needsConfirmation)
                .build();
        links.broadcast(GroupChannel.READ_INDEX, probe.toByteString());
        receiveRequest(new PendingProbe(replicaId, current.nonce()), /* needsConfirmation= */ false);
    }

    /** A height that is valid for {@code confirmed} is valid for the rounds that began before it. */
    private void completeRounds(Round confirmed, long height) {
        Round completed;
        do {
            completed = rounds.remove();
            completed.result().complete(height);
        } while (completed.nonce() != confirmed.nonce());
        startRoundIfIdle();
    }

    private void completeIfConfirmed(Round current) {
        for (RaftReplicaState leader : current.replies().values()) {
            long confirmationCount = leader.getVoterIdsList().stream()
                    .map(current.replies()::get)
                    .filter(reply -> reply != null && reply.getTerm() <= leader.getTerm())
                    .count();
            if (leader.hasLeaderCommittedHeight()
                    && new Majority(leader.getVoterIdsCount()).isReachedBy(confirmationCount)) {
                completeRounds(current, leader.getLeaderCommittedHeight());
                return;
            }
        }
    }
}
