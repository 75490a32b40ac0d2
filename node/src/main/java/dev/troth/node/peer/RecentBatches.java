package dev.troth.node.peer;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.Certificate;
import dev.troth.proto.OutgoingBatch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The outgoing batches of the latest blocks, kept until they are acknowledged or memory is needed. Not thread-safe. */
final class RecentBatches {
    private static final long MAX_BYTES = 16 << 20;
    /** An estimate of the heap that surrounds the payload. */
    private static final int BATCH_OVERHEAD_BYTES = 512;

    private record CachedBlock(long height, StreamHeads heads, Certificate certificate, long byteCount) {}

    private record CachedBatches(CachedBlock block, List<OutgoingBatch> batches) {}

    private final ArrayDeque<CachedBlock> blocks = new ArrayDeque<>();
    /** By receiver, then by first sequence. Each stream's batches are consecutive. */
    private final Map<String, NavigableMap<Long, CachedBatches>> streams = new HashMap<>();

    private final Map<String, Long> urgentEndSequences = new HashMap<>();
    private long byteCount;

    /** Adds the block that produced {@code state}. {@code isUrgent} makes all of its batches urgent. */
    void add(ChainState state, StreamHeads heads, Certificate certificate, boolean isUrgent) {
        long blockBytes = estimateBytes(heads.getBatches());
        var block = new CachedBlock(state.getHeight(), heads, certificate, blockBytes + BATCH_OVERHEAD_BYTES);
        blocks.addLast(block);
        byteCount += block.byteCount();
        for (List<OutgoingBatch> batches : heads.getStreams()) {
            OutgoingBatch first = batches.getFirst();
            getStream(first.getReceiver()).put(first.getFirstSequence(), new CachedBatches(block, batches));
            if (isUrgent || first.getUrgent()) {
                urgentEndSequences.put(first.getReceiver(), getEndSequence(batches.getLast()));
            }
        }
        while (!blocks.isEmpty() && (byteCount > MAX_BYTES || isAcknowledged(blocks.getFirst(), state))) {
            CachedBlock evicted = blocks.removeFirst();
            byteCount -= evicted.byteCount();
            evicted.heads()
                    .getBatches()
                    .forEach(batch -> getStream(batch.getReceiver()).remove(batch.getFirstSequence()));
        }
    }

    void clear() {
        blocks.clear();
        streams.clear();
        urgentEndSequences.clear();
        byteCount = 0;
    }

    /** Returns the sequence number that follows the last urgent batch for {@code receiver}. */
    long getUrgentEndSequence(String receiver) {
        return urgentEndSequences.getOrDefault(receiver, 0L);
    }

    /** Returns the slice that starts at {@code sequence}, or null if building it needs the archive. */
    SliceBuilder.@Nullable EncodedSlice buildSlice(ChainState state, String receiver, long sequence) {
        NavigableMap<Long, CachedBatches> stream = getStream(receiver);
        CachedBatches last = stream.get(sequence);
        boolean needsKeyHistory = sequence == 0 && !state.getEpochEndHeights().isEmpty();
        if (last == null || needsKeyHistory) {
            return null;
        }
        var slice = new SliceBuilder(state);
        for (CachedBatches cached : stream.tailMap(sequence).values()) {
            last = cached;
            if (!slice.add(cached.block().height(), cached.batches())) {
                break;
            }
        }
        // Only the archive's reader continues past a linked certificate.
        return last.block().certificate().getLaterHeadersCount() > 0
                ? null
                : slice.build(last.block().heads(), last.block().certificate(), List.of());
    }

    private NavigableMap<Long, CachedBatches> getStream(String receiver) {
        return streams.computeIfAbsent(receiver, _ -> new TreeMap<>());
    }

    private static boolean isAcknowledged(CachedBlock block, ChainState state) {
        for (OutgoingBatch batch : block.heads().getBatches()) {
            if (!batch.getReceiver().equals(state.getOrganizationId())
                    && getEndSequence(batch) > state.getInboxState().getAcknowledgedCount(batch.getReceiver())) {
                return false;
            }
        }
        return true;
    }

    static long getEndSequence(OutgoingBatch batch) {
        return batch.getFirstSequence() + batch.getBatch().getMessageSizesCount();
    }

    /** The copies of a shared batch have their messages in common. */
    private static long estimateBytes(List<OutgoingBatch> batches) {
        long bytes = 0;
        int sharedCount = 0;
        for (OutgoingBatch batch : batches) {
            boolean isCopy = batch.getSharedNumber() != 0 && batch.getSharedNumber() <= sharedCount;
            bytes += BATCH_OVERHEAD_BYTES + (isCopy ? 0L : batch.getSerializedSize());
            sharedCount = Math.max(sharedCount, batch.getSharedNumber());
        }
        return bytes;
    }
}
