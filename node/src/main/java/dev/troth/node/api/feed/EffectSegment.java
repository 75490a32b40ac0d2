package dev.troth.node.api.feed;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.proto.EffectNotice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The entries of one checkpoint interval, in memory, with their index by resource. The feed's lock
 * guards a growing segment; a closed one is thread-safe. */
final class EffectSegment {
    private final long firstSequence;
    private final List<EffectChunk> fullChunks = new ArrayList<>();
    private final EffectChunk.Writer lastChunk = new EffectChunk.Writer();
    private final ResourceIndex index = new ResourceIndex();

    /**
     * Of the last entries. Indexing each as it arrives misses the cache several times on the publish thread, so it
     * waits for a reader or the checkpoint.
     */
    private final List<String> unindexedResourceIds = new ArrayList<>();

    private int entryCount;
    private long checkpointHeight = Long.MAX_VALUE;

    EffectSegment(long firstSequence) {
        this.firstSequence = firstSequence;
    }

    long getFirstSequence() {
        return firstSequence;
    }

    long getEndSequence() {
        return firstSequence + entryCount;
    }

    /** Returns the height of the checkpoint that stores this segment, or {@link Long#MAX_VALUE} while it grows. */
    long getCheckpointHeight() {
        return checkpointHeight;
    }

    void add(IssuedEffect effect) {
        lastChunk.add(effect);
        countEntry(effect.resourceId());
    }

    void add(EffectNotice notice) {
        lastChunk.add(notice);
        countEntry(notice.getResource());
    }

    void add(IssuedWarning warning) {
        lastChunk.add(warning);
        countEntry(warning.resourceId());
    }

    private void countEntry(String resourceId) {
        unindexedResourceIds.add(resourceId);
        entryCount++;
        if (entryCount % EffectChunk.MAX_ENTRY_COUNT == 0) {
            fullChunks.add(lastChunk.toChunk(getEndSequence() - 1));
            lastChunk.clear();
        }
    }

    /** No entry may be added after this call. */
    void close(long height) {
        checkpointHeight = height;
    }

    /** Returns the chunk that holds the entry {@code sequence}. */
    EffectChunk getChunk(long sequence) {
        int chunkIndex = Math.toIntExact((sequence - firstSequence) / EffectChunk.MAX_ENTRY_COUNT);
        return chunkIndex < fullChunks.size() ? fullChunks.get(chunkIndex) : lastChunk.toChunk(getEndSequence() - 1);
    }

    /** Offers the resource's sequence numbers from {@code start} on, until {@code selection} declines one. */
    void select(String resourceId, long start, SequenceSelection selection) {
        if (start < getEndSequence()) {
            updateIndex()
                    .visitOffsets(
                            resourceId,
                            (int) Math.max(0, start - firstSequence),
                            offset -> selection.offer(firstSequence + offset));
        }
    }

    void encodeRows(Consumer<EncodedRow> output) {
        for (long sequence = firstSequence; sequence < getEndSequence(); sequence += EffectChunk.MAX_ENTRY_COUNT) {
            output.accept(EffectRows.encodeChunk(getChunk(sequence)));
        }
        if (entryCount > 0) {
            output.accept(EffectRows.encodeCount(getEndSequence()));
        }
        updateIndex()
                .visitResources((resourceId, offsets) -> output.accept(EffectRows.encodeIndex(
                        resourceId,
                        Arrays.stream(offsets)
                                .mapToLong(offset -> firstSequence + offset)
                                .toArray())));
    }

    private synchronized ResourceIndex updateIndex() {
        index.addEntries(unindexedResourceIds, entryCount - unindexedResourceIds.size());
        unindexedResourceIds.clear();
        return index;
    }
}
