package dev.troth.node.api.feed;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.StoredWindowRuns;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the entries of the effect feed whose window has not ended. It is built in the background from the stored chunks, and
 * reports every position that it has not reached as a candidate. So it is right at any progress: after a restart or a state
 * transfer, and on a store that an earlier release has written. Thread-safe. See journal/reads-cost-what-they-return.md.
 */
final class WindowIndex {
    /**
     * Value: {@code StoredWindowRuns}. The prefix is that of a replica's local rows, which no release transfers or adds to the
     * projections' sum, so replicas need not agree on this row.
     */
    private static final byte[] ROW_KEY = {0x7E, 3};

    /** 24 bytes each. */
    private static final int MAX_RUN_COUNT = 1 << 17;

    /** A shorter unindexed tail costs a reader less than a step costs. */
    private static final int MIN_STEP_ENTRY_COUNT = 1_024;

    private static final int MAX_STEP_CHUNK_COUNT = 128;

    /** A start indexes up to this many entries again, in about 0.1 s. */
    static final int ENTRIES_PER_SAVE = 1 << 18;

    /** Readers ask by their own clocks, which can be behind the block time. */
    private static final Duration RETENTION = Duration.ofHours(1);

    private static final Duration PRUNING_INTERVAL = Duration.ofMinutes(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(WindowIndex.class);

    private final EffectRows rows;
    private final Executor executor;
    private final WindowRuns runs;

    private long storedCount;
    private long blockMillis;
    private long savedCount;
    private boolean isIndexing;

    WindowIndex(StateReader store, EffectRows rows, Executor executor) {
        this.rows = rows;
        this.executor = executor;
        byte[] row = store.get(ROW_KEY);
        try {
            runs = row == null
                    ? new WindowRuns(MAX_RUN_COUNT)
                    : new WindowRuns(MAX_RUN_COUNT, StoredWindowRuns.parseFrom(row));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("the stored window index of the effect feed is corrupt", e);
        }
        savedCount = runs.getCoveredCount();
    }

    /** See {@link WindowRuns#findRun}. */
    synchronized WindowRuns.Run findRun(long position, long afterMillis) {
        return runs.findRun(position, afterMillis);
    }

    /** Starts indexing the feed's first {@code entryCount} entries, which the store holds. */
    synchronized void extendTo(long entryCount, long nowMillis) {
        storedCount = entryCount;
        blockMillis = nowMillis;
        if (!isIndexing) {
            scheduleStep();
        }
    }

    /** Returns the row for the next checkpoint, if one is due. */
    synchronized RowSource captureRow() {
        if (runs.getCoveredCount() - savedCount < ENTRIES_PER_SAVE) {
            return _ -> {};
        }
        savedCount = runs.getCoveredCount();
        return output -> output.accept(new EncodedRow(ROW_KEY, copyRuns().toByteArray()));
    }

    /** An installation empties the store. It only extends the feed, so the runs stay valid. */
    synchronized void markUnsaved() {
        savedCount = 0;
    }

    private synchronized StoredWindowRuns copyRuns() {
        return runs.toProto();
    }

    private void scheduleStep() {
        isIndexing = storedCount - runs.getCoveredCount() >= MIN_STEP_ENTRY_COUNT;
        if (isIndexing) {
            long start = runs.getCoveredCount();
            long end = storedCount;
            executor.execute(() -> indexChunks(start, end));
        }
    }

    private void indexChunks(long start, long end) {
        long[] windowEndsMillis;
        try {
            windowEndsMillis = readWindowEnds(start, end);
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot index the effect feed from position={}; the next checkpoint retries", start, e);
            synchronized (this) {
                isIndexing = false;
            }
            return;
        }
        synchronized (this) {
            long untilMillis = blockMillis - RETENTION.toMillis();
            if (untilMillis - runs.getPrunedUntilMillis() >= PRUNING_INTERVAL.toMillis()) {
                runs.pruneRuns(untilMillis);
            }
            for (long windowEndMillis : windowEndsMillis) {
                runs.addEntry(windowEndMillis);
            }
            scheduleStep();
        }
    }

    /** Throws unless the chunks continue exactly at {@code start}, as they do not while a state is installed. */
    private long[] readWindowEnds(long start, long end) {
        List<EffectChunk> chunks = rows.readChunks(start, end, MAX_STEP_CHUNK_COUNT);
        long[] windowEndsMillis =
                chunks.stream().flatMapToLong(EffectChunk::streamWindowEnds).toArray();
        if (chunks.isEmpty() || chunks.getLast().getLastSequence() + 1 != start + windowEndsMillis.length) {
            throw new IllegalStateException("the stored chunks do not continue at position=" + start);
        }
        return windowEndsMillis;
    }
}
