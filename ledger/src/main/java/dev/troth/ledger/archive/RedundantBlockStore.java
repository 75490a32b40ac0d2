package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Second copies of some archived blocks, in segment files that start at any height. Not thread-safe. */
public final class RedundantBlockStore {
    /** The subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = "spare-blocks";

    private static final int BLOCKS_PER_SEGMENT = 16_384;

    private final Disk disk;
    private final RecordWriter writer = new RecordWriter();

    /** By each file's first height. */
    private final NavigableMap<Long, Long> fileSizes = new TreeMap<>();

    /** Null until this process has created a file, since that of an earlier one can have a torn tail. */
    private @Nullable Segment tail;

    private long lastHeight;

    public RedundantBlockStore(Disk disk) {
        this.disk = disk;
        for (String name : disk.listFiles()) {
            Segment segment = Segment.fromLogName(name, BLOCKS_PER_SEGMENT);
            if (segment != null) {
                try (DiskFile file = disk.open(name)) {
                    fileSizes.put(segment.firstHeight(), file.getSize());
                }
            }
        }
        if (!fileSizes.isEmpty()) {
            Segment last = getSegment(fileSizes.lastKey());
            try (DiskFile file = disk.open(last.getLogName())) {
                lastHeight = Records.scan(file, (position, error) -> {}).stream()
                        .mapToLong(RecordHeader::syncedHeight)
                        .reduce(last.firstHeight() - 1, Math::max);
            }
        }
    }

    /** Returns the last height whose copy is known to have been synced, or 0. */
    public long getLastHeight() {
        return lastHeight;
    }

    public long getSizeBytes() {
        return fileSizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Durably stores consecutive blocks from {@code firstHeight}, which is above {@link #getLastHeight}. */
    public void appendAll(long firstHeight, List<ArchivedBlock> blocks) {
        Segment segment = tail;
        if (segment == null || firstHeight != lastHeight + 1 || !segment.containsHeight(lastHeight + blocks.size())) {
            segment = getSegment(firstHeight);
            tail = segment;
            fileSizes.put(firstHeight, 0L);
        }
        try (DiskFile file = disk.open(segment.getLogName())) {
            long position = fileSizes.getOrDefault(segment.firstHeight(), 0L);
            if (position == 0) {
                file.truncate(0);
                disk.syncDirectory();
            }
            for (int index = 0; index < blocks.size(); index++) {
                position = writer.write(file, position, firstHeight + index, lastHeight, List.of(blocks.get(index)))
                        .getEndPosition();
            }
            file.sync();
            fileSizes.put(segment.firstHeight(), position);
        }
        lastHeight = firstHeight + blocks.size() - 1;
    }

    /** Returns the intact copies whose heights {@code heightFilter} accepts, up to about {@code maxBytes}. */
    public SortedMap<Long, ArchivedBlock> readBlocks(LongPredicate heightFilter, long maxBytes) {
        SortedMap<Long, ArchivedBlock> blocks = new TreeMap<>();
        long readBytes = 0;
        for (long firstHeight : fileSizes.keySet()) {
            Segment segment = getSegment(firstHeight);
            long[] heights = LongStream.rangeClosed(firstHeight, segment.getLastHeight())
                    .filter(heightFilter)
                    .toArray();
            if (heights.length == 0 || readBytes >= maxBytes) {
                continue;
            }
            try (DiskFile file = disk.open(segment.getLogName())) {
                var index = new SegmentIndex(segment, Records.scan(file, (position, error) -> {}));
                for (long height : heights) {
                    ArchivedBlock block = readBytes < maxBytes ? readBlock(file, index, height) : null;
                    if (block != null) {
                        blocks.put(height, block);
                        readBytes += block.getSerializedSize();
                    }
                }
            }
        }
        return blocks;
    }

    public long getUsableBytes() {
        return disk.getUsableBytes();
    }

    /** Returns the heights that the oldest file can hold, or null if there is no file. */
    public @Nullable HeightRange findOldestRange() {
        if (fileSizes.isEmpty()) {
            return null;
        }
        long firstHeight = fileSizes.firstKey();
        Long nextHeight = fileSizes.higherKey(firstHeight);
        return new HeightRange(firstHeight, nextHeight == null ? Math.max(firstHeight, lastHeight) : nextHeight - 1);
    }

    /** Requires that a file exists. */
    private void discardOldestFile() {
        disk.delete(getSegment(fileSizes.firstKey()).getLogName());
        fileSizes.pollFirstEntry();
        if (fileSizes.isEmpty()) {
            tail = null;
        }
    }

    /** Deletes the files that hold no block above {@code height}. */
    public void discardUntil(long height) {
        for (HeightRange oldest = findOldestRange();
                oldest != null && oldest.lastHeight() <= height;
                oldest = findOldestRange()) {
            discardOldestFile();
        }
    }

    private static @Nullable ArchivedBlock readBlock(DiskFile file, SegmentIndex index, long height) {
        try {
            return Records.read(file, index.getPosition(height), height);
        } catch (UncheckedIOException ignored) {
            return null;
        }
    }

    private static Segment getSegment(long firstHeight) {
        return new Segment(firstHeight, BLOCKS_PER_SEGMENT);
    }
}
