package dev.troth.node.api.feed;

import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.IssuedEffect;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.Effect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Every effect that this organization issued, numbered from 0 in log order, so a position means the same on every
 * replica. An effect is in memory from its block until its checkpoint is stored, and in the store from then on.
 * Thread-safe.
 */
public final class EffectFeed implements Projection {
    /** The next read starts at {@code nextSequence}, which skips the effects that the filter left out. */
    public record Page(List<Effect> effects, long nextSequence) {}

    private final EffectRows rows;
    /** Consecutive, and never empty. Only the last one grows. */
    private final Deque<EffectSegment> segments = new ArrayDeque<>();

    private long height;

    public EffectFeed(StateReader store) {
        rows = new EffectRows(store);
        segments.add(new EffectSegment(rows.readCount()));
    }

    public synchronized long getCount() {
        return segments.getLast().getEndSequence();
    }

    /**
     * Returns the first {@code limit} effects in [{@code start}, {@code end}). It may read the disk.
     *
     * @param resourceIds null for every resource
     */
    public Page read(long start, long end, @Nullable Collection<String> resourceIds, int limit) {
        SequenceSelection selection = new SequenceSelection(limit);
        long storedCount;
        long count;
        synchronized (this) {
            storedCount = segments.getFirst().getFirstSequence();
            count = Math.min(end, getCount());
            if (resourceIds != null) {
                segments.forEach(segment -> resourceIds.forEach(id -> segment.select(id, start, selection)));
            }
        }
        List<Long> sequences;
        if (resourceIds == null) {
            sequences = LongStream.range(start, Math.min(count, start + limit))
                    .boxed()
                    .toList();
        } else {
            resourceIds.forEach(id -> rows.select(id, start, storedCount, selection));
            sequences = selection.getSequences().stream()
                    .filter(sequence -> sequence < count)
                    .toList();
        }
        return new Page(load(sequences), sequences.size() == limit ? sequences.getLast() + 1 : Math.max(start, count));
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        append(block.height(), block.output().effects());
    }

    synchronized void append(long blockHeight, List<IssuedEffect> effects) {
        height = blockHeight;
        effects.forEach(segments.getLast()::add);
    }

    @Override
    public synchronized RowSource captureChanges() {
        EffectSegment segment = segments.getLast();
        segment.close(height);
        segments.add(new EffectSegment(segment.getEndSequence()));
        return segment::encodeRows;
    }

    @Override
    public synchronized void onStored(long storedHeight) {
        while (segments.getFirst().getCheckpointHeight() <= storedHeight) {
            segments.removeFirst();
        }
    }

    private List<Effect> load(List<Long> sequences) {
        List<Effect> effects = new ArrayList<>(sequences.size());
        while (effects.size() < sequences.size()) {
            int start = effects.size();
            EffectChunk found = findInMemory(sequences.get(start));
            EffectChunk chunk = found != null ? found : rows.readChunk(sequences.get(start));
            int end = start + 1;
            while (end < sequences.size() && sequences.get(end) <= chunk.getLastSequence()) {
                end++;
            }
            chunk.decodeEffects(sequences.subList(start, end), effects);
        }
        return effects;
    }

    private synchronized @Nullable EffectChunk findInMemory(long sequence) {
        for (EffectSegment segment : segments) {
            if (sequence >= segment.getFirstSequence() && sequence < segment.getEndSequence()) {
                return segment.getChunk(sequence);
            }
        }
        return null;
    }
}
