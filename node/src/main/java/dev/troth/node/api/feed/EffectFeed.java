package dev.troth.node.api.feed;

import dev.troth.core.block.ChainState;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.EffectNotice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every effect, notice and warning of this organization, numbered from 0 in log order, so a position means the same on every
 * replica. An entry is in memory from its block until its checkpoint is stored, and in the store from then on.
 * Thread-safe.
 */
public final class EffectFeed implements Projection {
    /** An index lookup for one resource takes about as long as scanning this many effects. */
    private static final int SCANNED_EFFECTS_PER_RESOURCE = 16;

    /** Skipped warnings never fill a page, so nothing else bounds a selection. */
    private static final int MAX_SELECTION_SIZE = 32_768;

    private final EffectRows rows;
    /** Consecutive, and never empty. Only the last one grows. */
    private final Deque<EffectSegment> segments = new ArrayDeque<>();

    /** Agents are woken in the order of their effects, so consecutive reads share a chunk. */
    private volatile DecodedChunk lastDecoded = new DecodedChunk(0, List.of());

    private long height;

    public EffectFeed(StateReader store) {
        rows = new EffectRows(store);
        segments.add(new EffectSegment(rows.readCount()));
    }

    public synchronized long getCount() {
        return segments.getLast().getEndSequence();
    }

    /**
     * Adds the entries in [{@code start}, {@code end}) to {@code page} until it is full. It may read the disk.
     *
     * @param resourceIds null for every resource
     * @return where the next read starts, which skips the entries that the filter left out
     */
    public long read(long start, long end, @Nullable Set<String> resourceIds, FeedPage page) {
        long count = Math.min(end, getCount());
        if (resourceIds == null) {
            return scan(start, count, _ -> true, page);
        }
        // The index costs a lookup for each resource, however short the range. A scan for that long often makes it
        // unnecessary, and at worst doubles the time.
        long scanLength = (long) resourceIds.size() * SCANNED_EFFECTS_PER_RESOURCE;
        long scanEnd = scanLength < EffectChunk.MAX_ENTRY_COUNT ? start : start + scanLength;
        long next = scan(start, Math.min(count, scanEnd), resourceIds::contains, page);
        // Notices and warnings take no part of the limit, so one selection may not fill the page.
        for (int limit = page.getMissingEffectCount();
                next < count && !page.isFull();
                limit = Math.min(2 * limit, MAX_SELECTION_SIZE)) {
            List<Long> sequences = selectSequences(next, count, resourceIds, limit);
            for (long sequence : sequences) {
                page.add(sequence, readEntry(sequence));
                if (page.isFull()) {
                    return sequence + 1;
                }
            }
            next = sequences.size() == limit ? sequences.getLast() + 1 : count;
        }
        return next;
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        append(
                block.height(),
                block.output().effects(),
                block.output().notices(),
                block.output().warnings());
    }

    synchronized void append(
            long blockHeight, List<IssuedEffect> effects, List<EffectNotice> notices, List<IssuedWarning> warnings) {
        height = blockHeight;
        effects.forEach(segments.getLast()::add);
        notices.forEach(segments.getLast()::add);
        warnings.forEach(segments.getLast()::add);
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

    @Override
    public synchronized void onStateInstalled(ChainState state) {
        segments.clear();
        segments.add(new EffectSegment(rows.readCount()));
    }

    private long scan(long start, long end, Predicate<String> resourceFilter, FeedPage page) {
        long sequence = start;
        for (; sequence < end && !page.isFull(); sequence++) {
            FeedEntry entry = readEntry(sequence);
            if (resourceFilter.test(entry.getResourceId())) {
                page.add(sequence, entry);
            }
        }
        return sequence;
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

    private synchronized @Nullable EffectChunk findInMemory(long sequence) {
        for (EffectSegment segment : segments) {
            if (sequence >= segment.getFirstSequence() && sequence < segment.getEndSequence()) {
                return segment.getChunk(sequence);
            }
        }
        return null;
    }

    private FeedEntry readEntry(long sequence) {
        DecodedChunk decoded = lastDecoded;
        if (!decoded.contains(sequence)) {
            EffectChunk found = findInMemory(sequence);
            EffectChunk chunk = found != null ? found : rows.readChunk(sequence);
            List<FeedEntry> entries = chunk.decodeEntries();
            decoded = new DecodedChunk(chunk.getLastSequence() + 1 - entries.size(), entries);
            lastDecoded = decoded;
        }
        return decoded.entries().get((int) (sequence - decoded.firstSequence()));
    }

    private record DecodedChunk(long firstSequence, List<FeedEntry> entries) {
        boolean contains(long sequence) {
            return sequence >= firstSequence && sequence < firstSequence + entries.size();
        }
    }
}
