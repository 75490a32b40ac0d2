package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.proto.ForwardedBatches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The leader's serialized command batches that wait for a block. Thread-safe. */
final class CommandQueue {
    /** About half a second of commands at the highest rate. A longer queue would only add delay. */
    private static final long MAX_QUEUED_BYTES = 8 << 20;

    /**
     * On a slower host the same bytes take seconds, in which pledges pass their deadlines. The queue is therefore also
     * full once its oldest batch has waited this long.
     */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(500).toNanos();
    /** A few blocks empty a smaller queue, so its delay comes from a pause or an election and not from overload. */
    private static final long MIN_OVERLOAD_BYTES = 1 << 20;

    private record QueuedBatch(ByteString bytes, long queuedNanos) {}

    private final Deque<QueuedBatch> batches = new ArrayDeque<>();
    private long term;
    private long queuedBytes;

    /** Returns false if the queue is full. Batches of a past term are dropped: their origin sends them again. */
    synchronized boolean offer(ForwardedBatches forwarded, long nowNanos) {
        advanceTerm(forwarded.getTerm());
        if (forwarded.getTerm() < term) {
            return true;
        }
        if (queuedBytes >= MAX_QUEUED_BYTES
                || (queuedBytes >= MIN_OVERLOAD_BYTES
                        && nowNanos - batches.getFirst().queuedNanos() >= MAX_DELAY_NANOS)) {
            return false;
        }
        for (ByteString batch : forwarded.getBatchesList()) {
            batches.add(new QueuedBatch(batch, nowNanos));
            queuedBytes += batch.size();
        }
        return true;
    }

    synchronized void advanceTerm(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            batches.clear();
            queuedBytes = 0;
        }
    }

    synchronized boolean hasBatches(long blockTerm) {
        return blockTerm == term && !batches.isEmpty();
    }

    /** Removes batches for a block of {@code blockTerm} until their size reaches {@code maxBytes}. */
    synchronized List<ByteString> takeBatches(long blockTerm, long maxBytes) {
        List<ByteString> taken = new ArrayList<>();
        long takenBytes = 0;
        while (hasBatches(blockTerm) && takenBytes < maxBytes) {
            ByteString batch = batches.removeFirst().bytes();
            taken.add(batch);
            takenBytes += batch.size();
        }
        queuedBytes -= takenBytes;
        return taken;
    }
}
