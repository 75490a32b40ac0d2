package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.StateProbe;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Compares a certified block with the most recent log, whose end can be uncommitted. Another member's hash comes with its next
 * answer in the recovery handshake. Confined to the Raft executor.
 */
final class BlockComparison {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_POLL_COUNT = 40;

    private final String replicaId;
    private final Recovery recovery;
    private final SerialExecutor executor;
    private final LongFunction<ByteString> ownHashReader;
    private final Map<String, StateProbe> repliesBySenderId = new HashMap<>();
    private long requestedHeight;

    /** {@code ownHashReader} takes a height, and returns an empty string if this replica's log lacks that block. */
    BlockComparison(
            String replicaId, Recovery recovery, SerialExecutor executor, LongFunction<ByteString> ownHashReader) {
        this.replicaId = replicaId;
        this.recovery = recovery;
        this.executor = executor;
        this.ownHashReader = ownHashReader;
    }

    /** Returns the {@code compared_height} of the next request, or 0. */
    long getRequestedHeight() {
        return requestedHeight;
    }

    void recordReply(String senderId, StateProbe reply) {
        if (reply.getComparedHeight() > 0) {
            repliesBySenderId.put(senderId, reply);
        }
    }

    /** Returns the holder of the most recent log, if that has another block at the height of {@code header}. */
    CompletableFuture<Optional<String>> findConflictingReplica(BlockHeader header) {
        var result = new CompletableFuture<Optional<String>>();
        repliesBySenderId.clear();
        compareHashes(header, 0, result);
        return result;
    }

    /** A holder that no longer answers, or runs release 0.4.0, shows no conflict. */
    private void compareHashes(BlockHeader header, int pollCount, CompletableFuture<Optional<String>> result) {
        LogPosition latestPosition = LogPosition.of(recovery.findLatestState());
        String holderId = recovery.getStates().entrySet().stream()
                .filter(entry -> LogPosition.of(entry.getValue()).equals(latestPosition))
                .map(Map.Entry::getKey)
                .reduce((first, second) -> second.equals(replicaId) ? second : first)
                .orElseThrow();
        StateProbe reply = repliesBySenderId.get(holderId);
        ByteString hash = ByteString.EMPTY;
        if (holderId.equals(replicaId)) {
            hash = ownHashReader.apply(header.getHeight());
        } else if (reply != null && reply.getComparedHeight() == header.getHeight()) {
            hash = reply.getComparedInputsHash();
        } else if (pollCount < MAX_POLL_COUNT && !recovery.isRecovered()) {
            requestedHeight = header.getHeight();
            executor.schedule(POLL_INTERVAL, () -> compareHashes(header, pollCount + 1, result));
            return;
        }
        requestedHeight = 0;
        result.complete(
                hash.isEmpty() || hash.equals(header.getInputsHash()) ? Optional.empty() : Optional.of(holderId));
    }
}
