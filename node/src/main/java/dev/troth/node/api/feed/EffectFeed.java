package dev.troth.node.api.feed;

import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.IssuedEffect;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.Effect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every effect that this organization issued, numbered from 0 in log order, so a position means the same on every
 * replica. An effect is in memory from its block until its checkpoint is stored, and in the store from then on.
 * Thread-safe.
 */
public final class EffectFeed implements Projection {
    /** The next read starts at {@code nextSequence}, which skips the effects that the filter left out. */
    public record Page(List<Effect> effects, long nextSequence) {}

    /** An index lookup for one resource takes about as long as scanning this many effects. */
    private static final int SCANNED_EFFECTS_PER_RESOURCE = 16;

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
    public Page read(long start, long end, @Nullable Set<String> resourceIds, int limit) {
        long count = Math.min(end, getCount());
        if (resourceIds == null) {
            return scan(start, count, _ -> true, limit);
        }
        // The index costs a lookup for each resource, however short the range. A scan for that long often makes it
        // unnecessary, and at worst doubles the time.
        long scanLength = (long) resourceIds.size() * SCANNED_EFFECTS_PER_RESOURCE;
        long scanEnd = scanLength < EffectChunk.MAX_EFFECT_COUNT ? start : start + scanLength;
        Page scanned = scan(start, Math.min(count, scanEnd), resourceIds::contains, limit);
        int missingCount = limit - scanned.effects().size();
        if (missingCount == 0 || scanned.nextSequence() >= count) {
            return scanned;
        }
        List<Long> sequences = selectSequences(scanned.nextSequence(), count, resourceIds, missingCount);
        List<Effect> effects = new ArrayList<>(scanned.effects());
        effects.addAll(load(sequences));
        return new Page(effects, sequences.size() == missingCount ? sequences.getLast() + 1 : count);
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

    private Page scan(long start, long end, Predicate<String> resourceFilter, int limit) {
        List<Effect> effects = new ArrayList<>();
        Reader reader = new Reader();
        long sequence = start;
        for (; sequence < end && effects.size() < limit; sequence++) {
            IssuedEffect effect = reader.readEffect(sequence);
            if (resourceFilter.test(effect.resourceId())) {
                effects.add(effect.toProto());
            }
        }
        return new Page(effects, sequence);
    }

    private List<Long> selectSequences(long start, long end, Set<String> resourceIds, int limit) {
        SequenceSelection selection = new SequenceSelection(limit);
        long storedCount;
        synchronized (this) {
            storedCount = segments.getFirst().getFirstSequence();
            segments.forEach(segment -> resourceIds.forEach(id -> segment.select(id, start, selection)));
        }
        resourceIds.forEach(id -> rows.select(id, start, storedCount, selection));
        return selection.getSequences().stream()
                .filter(sequence -> sequence < end)
                .toList();
    }

    private List<Effect> load(List<Long> sequences) {
        Reader reader = new Reader();
        return sequences.stream()
                .map(sequence -> reader.readEffect(sequence).toProto())
                .toList();
    }

    private synchronized @Nullable EffectChunk findInMemory(long sequence) {
        for (EffectSegment segment : segments) {
            if (sequence >= segment.getFirstSequence() && sequence < segment.getEndSequence()) {
                return segment.getChunk(sequence);
            }
        }
        return null;
    }

    /** Reads effects in ascending order, and decodes each chunk once. */
    private final class Reader {
        private List<IssuedEffect> chunkEffects = List.of();
        private long chunkEndSequence;

        IssuedEffect readEffect(long sequence) {
            if (sequence >= chunkEndSequence) {
                EffectChunk found = findInMemory(sequence);
                EffectChunk chunk = found != null ? found : rows.readChunk(sequence);
                chunkEffects = chunk.decodeEffects();
                chunkEndSequence = chunk.getLastSequence() + 1;
            }
            return chunkEffects.get(chunkEffects.size() - (int) (chunkEndSequence - sequence));
        }
    }
}
