package dev.troth.node.replication;

import dev.troth.proto.RaftAppend;
import dev.troth.proto.RaftEntry;
import dev.troth.proto.RaftEnvelope;
import io.microraft.model.message.AppendEntriesRequest;
import org.jspecify.annotations.Nullable;

/**
 * The batch of entries or the snapshot chunk that is in flight to one follower, in one term. MicroRaft repeats a request
 * after at most 200 ms, however long its bytes or the round trip take. A follower responds in the order of the requests,
 * so only the response to a request at least as late shows that a payload is no longer in flight.
 */
final class CatchUpWindow {
    private record Batch(long sequence, long previousIndex, long lastIndex, int lastTerm) {}

    private @Nullable Batch batch;
    private long chunkSequence;

    /** True from a lost batch or connection until the follower accepts an append. */
    private boolean probing;

    /** Call it for an append with entries that MicroRaft will repeat until it is acknowledged. */
    void recordBatch(long sequence, RaftAppend append) {
        RaftEntry last = append.getEntriesList().getLast();
        batch = new Batch(sequence, append.getPreviousLogIndex(), last.getIndex(), last.getTerm());
    }

    void recordChunk(long sequence) {
        chunkSequence = sequence;
    }

    /**
     * Returns an empty append to send instead of {@code request}, or null. If the request repeats entries in flight, the
     * append follows them, so the follower accepts it only if it has them.
     */
    RaftEnvelope.@Nullable Builder findReplacement(AppendEntriesRequest request) {
        if (request.getLogEntries().isEmpty()) {
            return null;
        }
        long previousIndex = request.getPreviousLogIndex();
        if (probing) {
            return createEmptyAppend(request, request.getPreviousLogTerm(), previousIndex);
        }
        return batch != null && previousIndex >= batch.previousIndex() && previousIndex < batch.lastIndex()
                ? createEmptyAppend(request, batch.lastTerm(), batch.lastIndex())
                : null;
    }

    /** Withholds entries until an empty append has shown that the follower would accept them. */
    void startProbing() {
        batch = null;
        probing = true;
    }

    void recordAcknowledgement() {
        probing = false;
    }

    void recordRejection(long sequence) {
        if (batch != null && sequence >= batch.sequence()) {
            startProbing();
        }
    }

    /** Returns whether the follower responded with {@code sequence} before the last chunk could reach it. */
    boolean precedesChunk(long sequence) {
        return sequence < chunkSequence;
    }

    /** With a higher commit index, MicroRaft would decrease the follower's commit index to {@code previousIndex}. */
    private static RaftEnvelope.Builder createEmptyAppend(
            AppendEntriesRequest request, int previousTerm, long previousIndex) {
        return RaftEnvelope.newBuilder()
                .setTerm(request.getTerm())
                .setFlowControlSequence(request.getFlowControlSequenceNumber())
                .setAppend(RaftAppend.newBuilder()
                        .setPreviousLogTerm(previousTerm)
                        .setPreviousLogIndex(previousIndex)
                        .setCommitIndex(Math.min(request.getCommitIndex(), previousIndex)));
    }
}
