package dev.troth.node.api.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.block.ChainState;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.StoredRoundUpdates;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * An index of the openings and outcomes that this organization has applied, by {@link RoundCursor position}. An update
 * is in memory at least until its checkpoint is stored, and in the store from then on. Blocks that release 0.1.0 checkpointed
 * have no rows, and the index reports them as a gap. Thread-safe.
 */
public final class RoundFeed implements Projection {
    /** Key: this byte, then the row's end position, big-endian. Value: {@code StoredRoundUpdates}. */
    private static final byte ROW_PREFIX = 0x65;

    /** Of stored updates, so that readers that are slightly behind do not each read and parse a row. */
    private static final int MAX_RETAINED_COUNT = 1_024;

    private static final int MAX_RANGE_SIZE = 128;

    public record Entry(long position, RoundUpdate update) {}

    /** What the index has from some position until {@code end}, which is exclusive. */
    public sealed interface Lookup {}

    public record Range(List<Entry> entries, long end) implements Lookup {}

    /** Only the archive has these updates. */
    public record Gap(long end) implements Lookup {}

    /** Parsing multiplies a row's size by up to about this. */
    private static final int HEAP_BYTES_PER_ROW_BYTE = 8;

    private final StateReader store;

    /** By end position. Readers that are further behind then share their updates too, and with them the encodings. */
    private final Cache<Long, StoredRoundUpdates> parsedRows = CacheBuilder.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
            .weigher((Long _, StoredRoundUpdates row) -> 256 + HEAP_BYTES_PER_ROW_BYTE * row.getSerializedSize())
            .build();

    /** Those in [{@link #recentStart}, {@link #end}). */
    private final List<Entry> recentEntries = new ArrayList<>();

    private long recentStart;
    private long capturedEnd;
    private long end;
    private long lastEntryPosition;

    /** {@code storedHeight} is that of the checkpoint in {@code store}. */
    public RoundFeed(StateReader store, long storedHeight) {
        this.store = store;
        continueAfter(storedHeight);
    }

    @Override
    public synchronized void onStateInstalled(ChainState state) {
        continueAfter(state.getHeight());
    }

    private void continueAfter(long storedHeight) {
        parsedRows.invalidateAll();
        recentEntries.clear();
        recentStart = RoundCursor.getPosition(storedHeight + 1, 0);
        capturedEnd = recentStart;
        end = recentStart;
    }

    /** Returns the first position of the next block. */
    public synchronized long getEnd() {
        return end;
    }

    /** Requires that {@code position} is at least an earlier result of {@link #getEnd}. */
    public synchronized boolean hasUpdateFrom(long position) {
        return lastEntryPosition >= position;
    }

    /** Returns the next few updates. It requires {@code start < getEnd()}, and may read the disk. */
    public Lookup read(long start) {
        long memoryStart;
        synchronized (this) {
            if (start >= recentStart) {
                return copyRange(recentEntries, countEntriesBefore(start), end);
            }
            memoryStart = recentStart;
        }
        List<EncodedRow> rows = store.scan(getKey(start + 1), getKey(Long.MAX_VALUE), 1);
        if (rows.isEmpty()) {
            return new Gap(memoryStart);
        }
        long rowEnd = ByteBuffer.wrap(rows.getFirst().key()).getLong(1);
        StoredRoundUpdates stored = parsedRows.asMap().computeIfAbsent(rowEnd, _ -> parseRow(rows.getFirst(), rowEnd));
        if (stored.getStartPosition() > start) {
            return new Gap(stored.getStartPosition());
        }
        List<Entry> entries = new ArrayList<>();
        for (int index = 0; index < stored.getUpdatesCount(); index++) {
            if (stored.getPositions(index) >= start) {
                entries.add(new Entry(stored.getPositions(index), stored.getUpdates(index)));
            }
        }
        return new Range(entries, rowEnd);
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        append(block.height(), block.output().roundUpdates());
    }

    synchronized void append(long height, List<RoundUpdate> updates) {
        for (int index = 0; index < updates.size(); index++) {
            lastEntryPosition = RoundCursor.getPosition(height, index);
            recentEntries.add(new Entry(lastEntryPosition, updates.get(index)));
        }
        end = RoundCursor.getPosition(height + 1, 0);
    }

    @Override
    public synchronized RowSource captureChanges() {
        long start = capturedEnd;
        long checkpointEnd = end;
        List<Entry> entries = List.copyOf(recentEntries.subList(countEntriesBefore(start), recentEntries.size()));
        capturedEnd = end;
        return output -> encodeRows(entries, start, checkpointEnd, output);
    }

    @Override
    public synchronized void onStored(long height) {
        int removedCount = countEntriesBefore(RoundCursor.getPosition(height + 1, 0)) - MAX_RETAINED_COUNT;
        if (removedCount > 0) {
            recentStart = recentEntries.get(removedCount).position();
            recentEntries.subList(0, removedCount).clear();
        }
    }

    private int countEntriesBefore(long position) {
        int found = Collections.binarySearch(
                recentEntries,
                new Entry(position, RoundUpdate.getDefaultInstance()),
                Comparator.comparingLong(Entry::position));
        return found < 0 ? -found - 1 : found;
    }

    private static Range copyRange(List<Entry> entries, int firstIndex, long entriesEnd) {
        int endIndex = Math.min(entries.size(), firstIndex + MAX_RANGE_SIZE);
        return new Range(
                List.copyOf(entries.subList(firstIndex, endIndex)),
                endIndex < entries.size() ? entries.get(endIndex).position() : entriesEnd);
    }

    /** An interval without updates has a row too, which tells it from a gap. */
    private static void encodeRows(List<Entry> entries, long start, long entriesEnd, Consumer<EncodedRow> output) {
        long rowStart = start;
        for (int index = 0; rowStart < entriesEnd; index += MAX_RANGE_SIZE) {
            Range range = copyRange(entries, index, entriesEnd);
            StoredRoundUpdates.Builder row = StoredRoundUpdates.newBuilder().setStartPosition(rowStart);
            range.entries().forEach(entry -> row.addPositions(entry.position()).addUpdates(entry.update()));
            output.accept(new EncodedRow(getKey(range.end()), row.build().toByteArray()));
            rowStart = range.end();
        }
    }

    private static StoredRoundUpdates parseRow(EncodedRow row, long rowEnd) {
        try {
            return StoredRoundUpdates.parseFrom(requireNonNull(row.value()));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("the round feed's row that ends at position=" + rowEnd + " is corrupt", e);
        }
    }

    private static byte[] getKey(long position) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(ROW_PREFIX)
                .putLong(position)
                .array();
    }
}
