package dev.troth.node.peer;

import dev.troth.proto.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Verified slices that wait for a block, in one queue per sender. Thread-safe. */
final class SliceQueue {
    private static final class SenderQueue {
        final String sender;
        final ArrayDeque<Slice> slices = new ArrayDeque<>();
        long queuedBytes;
        long unreportedBytes;
        /** The bytes taken from this sender, on a scale that all senders share. */
        long virtualBytes;

        SenderQueue(String sender) {
            this.sender = sender;
        }
    }

    private final long reportThresholdBytes;
    private final Consumer<String> onSpaceFreed;
    private final Map<String, SenderQueue> queues = new HashMap<>();
    /** The queues that are not empty. The sender that has had the fewest bytes goes first (start-time fair queueing). */
    private final PriorityQueue<SenderQueue> waitingQueues = new PriorityQueue<>(
            Comparator.<SenderQueue>comparingLong(queue -> queue.virtualBytes).thenComparing(queue -> queue.sender));

    private long virtualBytes;

    /** {@code onSpaceFreed} gets a sender's id each time {@code reportThresholdBytes} of its slices have been taken. */
    SliceQueue(long reportThresholdBytes, Consumer<String> onSpaceFreed) {
        this.reportThresholdBytes = reportThresholdBytes;
        this.onSpaceFreed = onSpaceFreed;
    }

    /** Joins {@code slice} to one that still waits, so that the replicas verify and store one certificate for both. */
    synchronized void add(Slice slice) {
        SenderQueue queue = queues.computeIfAbsent(slice.getSender(), SenderQueue::new);
        if (queue.slices.isEmpty()) {
            // An idle sender saves no credit.
            queue.virtualBytes = Math.max(queue.virtualBytes, virtualBytes);
            waitingQueues.add(queue);
        }
        Slice joined = queue.slices.isEmpty() ? null : SliceBuilder.join(queue.slices.getLast(), slice);
        if (joined != null) {
            queue.queuedBytes -= queue.slices.removeLast().getSerializedSize();
        }
        queue.slices.addLast(joined != null ? joined : slice);
        queue.queuedBytes += queue.slices.getLast().getSerializedSize();
    }

    /** Takes slices of at most {@code maxBytes} in total, or one larger slice, and none above {@code maxSliceBytes}. Each sender's stay in order. */
    synchronized List<Slice> take(long maxBytes, int maxSliceBytes) {
        List<SenderQueue> skippedQueues = new ArrayList<>(0);
        List<Slice> taken = new ArrayList<>();
        long takenBytes = 0;
        for (SenderQueue queue = waitingQueues.peek(); queue != null; queue = waitingQueues.peek()) {
            int size = queue.slices.getFirst().getSerializedSize();
            if (size > maxSliceBytes) {
                skippedQueues.add(waitingQueues.remove());
                continue;
            }
            if (!taken.isEmpty() && takenBytes + size > maxBytes) {
                break;
            }
            waitingQueues.remove();
            taken.add(queue.slices.removeFirst());
            takenBytes += size;
            virtualBytes = Math.max(virtualBytes, queue.virtualBytes);
            queue.virtualBytes += size;
            queue.queuedBytes -= size;
            queue.unreportedBytes += size;
            if (!queue.slices.isEmpty()) {
                waitingQueues.add(queue);
            }
            if (queue.unreportedBytes >= reportThresholdBytes) {
                queue.unreportedBytes = 0;
                onSpaceFreed.accept(queue.sender);
            }
        }
        waitingQueues.addAll(skippedQueues);
        return taken;
    }

    synchronized List<Slice> listSlices(String sender) {
        SenderQueue queue = queues.get(sender);
        return queue == null ? List.of() : List.copyOf(queue.slices);
    }

    synchronized boolean isEmpty() {
        return waitingQueues.isEmpty();
    }

    synchronized long getQueuedBytes(String sender) {
        SenderQueue queue = queues.get(sender);
        return queue == null ? 0 : queue.queuedBytes;
    }
}
