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
import java.util.concurrent.Executor;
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

    /** Reading this many of a resource's indexed positions takes at most as long as reading a chunk. */
    private static final int POSITIONS_PER_STORE_READ = 16;

    private final EffectRows rows;
    private final WindowIndex windows;
    /** Consecutive, and never empty. Only the last one grows. */
    private final Deque<EffectSegment> segments = new ArrayDeque<>();

    /** Agents are woken in the order of their effects, so consecutive reads share a chunk. */
    private volatile DecodedChunk lastDecoded = new DecodedChunk(0, List.of());

    private long height;

    private volatile long blockMillis;

    /** Creates a feed that indexes on the calling thread. */
    public EffectFeed(StateReader store) {
        this(store, Runnable::run);
    }

    public EffectFeed(StateReader store, Executor indexExecutor) {
        rows = new EffectRows(store);
        windows = new WindowIndex(store, rows, indexExecutor);
        segments.add(new EffectSegment(rows.readCount()));
    }

    /** Starts indexing the stored entries, without waiting for the next checkpoint. */
    public void startIndexing(long nowMillis) {
        blockMillis = nowMillis;
        windows.extendTo(getStoredCount(), nowMillis);
    }

    public synchronized long getCount() {
        return segments.getLast().getEndSequence();
    }

    /**
     * Adds the entries in [{@code start}, {@code end}) to {@code page} until it is full or paused. It may read the disk.
     *
     * @param resourceIds null for every resource
     * @return where the next read starts, which skips the entries that the filter left out
     */
    public long read(long start, long end, @Nullable Set<String> resourceIds, FeedPage page) {
        long count = Math.min(end, getCount());
        var reader = new Reader(page);
        if (resourceIds == null) {
            return reader.scanEntries(start, count, count, _ -> true);
        }
        // The index costs a lookup for each resource, however short the range. A scan for that long often makes it
        // unnecessary, and at worst doubles the time.
        long scanLength = (long) resourceIds.size() * SCANNED_EFFECTS_PER_RESOURCE;
        long next = reader.scanEntries(
                start, count, scanLength < EffectChunk.MAX_ENTRY_COUNT ? 0 : scanLength, resourceIds::contains);
        return reader.lookUpEntries(next, count, resourceIds);
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        blockMillis = block.sealed().getChainState().getTimeMillis();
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
        RowSource windowRow = windows.captureRow();
        return output -> {
            segment.encodeRows(output);
            windowRow.encodeRows(output);
        };
    }

    @Override
    public synchronized void onStored(long storedHeight) {
        while (segments.getFirst().getCheckpointHeight() <= storedHeight) {
            segments.removeFirst();
        }
        windows.extendTo(getStoredCount(), blockMillis);
    }

    @Override
    public void onStateInstalled(ChainState state) {
        reloadStore(state.getTimeMillis());
    }

    synchronized void reloadStore(long nowMillis) {
        segments.clear();
        segments.add(new EffectSegment(rows.readCount()));
        windows.markUnsaved();
        startIndexing(nowMillis);
    }

    private synchronized long getStoredCount() {
        return segments.getFirst().getFirstSequence();
    }

    private List<Long> selectSequences(long start, long end, Set<String> resourceIds, int limit) {
        SequenceSelection selection = new SequenceSelection(limit);
        long storedCount;
        synchronized (this) {
            storedCount = getStoredCount();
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

    /** One call of {@link #read}. */
    private final class Reader {
        private final FeedPage page;
        private DecodedChunk decoded = lastDecoded;
        private WindowRuns.Run run;

        Reader(FeedPage page) {
            this.page = page;
            run = new WindowRuns.Run(0, page.getWindowStartMillis() == 0 ? Long.MAX_VALUE : 0);
        }

        /** Examines at most {@code maxCount} entries, and returns the next position. */
        long scanEntries(long start, long end, long maxCount, Predicate<String> resourceFilter) {
            long sequence = skipEnded(start, end);
            for (long count = 0; count < maxCount && sequence < end && page.acceptsEntries(); count++) {
                FeedEntry entry = readEntry(sequence);
                if (resourceFilter.test(entry.getResourceId())) {
                    page.add(sequence, entry);
                }
                sequence = skipEnded(sequence + 1, end);
            }
            return sequence;
        }

        /** Intersects the resources' index with the window index, and returns the next position. */
        long lookUpEntries(long start, long end, Set<String> resourceIds) {
            long next = start;
            // Notices and warnings take no part of the limit, so one selection may not fill the page.
            for (int limit = (int) Math.min(page.getMissingEffectCount(), page.getRemainingStoreReadCount());
                    next < end && page.acceptsEntries();
                    limit = Math.min(2 * limit, MAX_SELECTION_SIZE)) {
                long storedCount = getStoredCount();
                List<Long> sequences = selectSequences(next, end, resourceIds, limit);
                long skippedCount = 0;
                for (long sequence : sequences) {
                    if (skipEnded(sequence, end) > sequence) {
                        skippedCount += sequence < storedCount ? 1 : 0;
                        continue;
                    }
                    page.add(sequence, readEntry(sequence));
                    if (!page.acceptsEntries()) {
                        return sequence + 1;
                    }
                }
                page.chargeStoreReads(skippedCount / POSITIONS_PER_STORE_READ);
                next = sequences.size() == limit ? skipEnded(sequences.getLast() + 1, end) : end;
            }
            return next;
        }

        /** Returns the first position from {@code sequence} on that the page may need, up to {@code end}. Calls must ascend. */
        private long skipEnded(long sequence, long end) {
            if (sequence >= run.end()) {
                run = windows.findRun(sequence, page.getWindowStartMillis());
            }
            return Math.max(sequence, Math.min(run.start(), end));
        }

        private FeedEntry readEntry(long sequence) {
            if (!decoded.contains(sequence)) {
                EffectChunk chunk = findInMemory(sequence);
                if (chunk == null) {
                    chunk = rows.readChunk(sequence);
                    page.chargeStoreReads(1);
                }
                List<FeedEntry> entries = chunk.decodeEntries();
                decoded = new DecodedChunk(chunk.getLastSequence() + 1 - entries.size(), entries);
                lastDecoded = decoded;
            }
            return decoded.entries().get((int) (sequence - decoded.firstSequence()));
        }
    }

    private record DecodedChunk(long firstSequence, List<FeedEntry> entries) {
        boolean contains(long sequence) {
            return sequence >= firstSequence && sequence < firstSequence + entries.size();
        }
    }
}
