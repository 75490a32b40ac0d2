package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments before the last one. A segment has an index file only while it has a record of each of its blocks, so the
 * file names alone tell a start where blocks may be missing. Thread-safe.
 */
final class SealedSegments {
    private static final int MAX_SCAN_COUNT = 8;

    /** The result of scanning a log file, which is current while the file has {@code fileSize}. */
    private record Scan(SegmentIndex index, long fileSize) {}

    private final Disk disk;
    private final int blocksPerSegment;
    private final boolean writable;
    /** Opening a file creates it, so readers look here first. */
    private final Set<String> fileNames = ConcurrentHashMap.newKeySet();
    /** Keeps a reader from creating an index file that is being deleted. Taken after the monitor of this object. */
    private final Object indexFileLock = new Object();

    private volatile long missingCount;

    // Guarded by this.
    private final RecordWriter writer = new RecordWriter();
    /** By first height. A segment that has not been scanned counts as empty. */
    private final NavigableMap<Long, Integer> missingCounts = new TreeMap<>();
    /** The least recently used is first. */
    private final SequencedMap<Segment, Scan> scans = new LinkedHashMap<>();

    SealedSegments(Disk disk, List<String> existingNames, int blocksPerSegment, boolean writable) {
        this.disk = disk;
        this.blocksPerSegment = blocksPerSegment;
        this.writable = writable;
        fileNames.addAll(existingNames);
    }

    /** Adds the segments from the one that starts at {@code firstHeight} up to, and excluding, {@code tail}. Reads no file. */
    synchronized void addSegments(long firstHeight, Segment tail) {
        for (long height = firstHeight; height < tail.firstHeight(); height += blocksPerSegment) {
            var segment = new Segment(height, blocksPerSegment);
            if (!fileNames.contains(segment.getLogName()) || !fileNames.contains(segment.getIndexName())) {
                setMissingCount(segment, blocksPerSegment);
            }
        }
    }

    /** Adds the former last segment, which must be synced. */
    synchronized void sealSegment(SegmentIndex index) {
        fileNames.add(index.getSegment().getLogName());
        updateIndexFile(index);
    }

    long getMissingCount() {
        return missingCount;
    }

    boolean isMissing(Segment segment, long height) {
        if (missingCount == 0) {
            return false;
        }
        synchronized (this) {
            return missingCounts.containsKey(segment.firstHeight())
                    && !scanSegment(segment).hasRecord(height);
        }
    }

    /** Returns the last consecutive blocks of one segment, up to {@code maxHeight}, that have no record, or null. */
    @Nullable
    HeightRange findLastMissing(long maxHeight) {
        for (Long first = findIncomplete(maxHeight); first != null; first = findIncomplete(first - 1)) {
            HeightRange range =
                    scanSegment(new Segment(first, blocksPerSegment)).findLastMissing(maxHeight);
            if (range != null) {
                return range;
            }
        }
        return null;
    }

    <T> @Nullable T readRecord(Segment segment, long height, RecordPayload.Decoder<T> decoder) {
        if (!fileNames.contains(segment.getLogName())) {
            return null;
        }
        try (DiskFile file = disk.open(segment.getLogName());
                DiskFile indexFile = openIndexFile(segment)) {
            T result = indexFile == null
                    ? null
                    : Records.read(file, SegmentIndex.readPosition(indexFile, segment, height), height, decoder);
            return result != null
                    ? result
                    : Records.read(file, scanSegment(segment).getPosition(height), height, decoder);
        }
    }

    synchronized void repairBlocks(Segment segment, long firstHeight, long syncedHeight, List<ArchivedBlock> blocks) {
        SegmentIndex index = scanSegment(segment);
        try (DiskFile file = disk.open(segment.getLogName())) {
            disk.syncDirectory();
            fileNames.add(segment.getLogName());
            writer.writeRepair(file, index, firstHeight, syncedHeight, blocks);
            scans.put(segment, new Scan(index, file.getSize()));
        }
        updateIndexFile(index);
    }

    private synchronized @Nullable Long findIncomplete(long maxHeight) {
        return missingCounts.floorKey(maxHeight);
    }

    private synchronized SegmentIndex scanSegment(Segment segment) {
        try (DiskFile file = fileNames.contains(segment.getLogName()) ? disk.open(segment.getLogName()) : null) {
            long fileSize = file == null ? 0 : file.getSize();
            Scan scan = scans.get(segment);
            if (scan == null || scan.fileSize() != fileSize) {
                if (writable && file != null) {
                    // A process that crashed may have left records that are readable and not yet durable.
                    file.sync();
                }
                scan = new Scan(
                        file == null ? new SegmentIndex(segment, List.of()) : Records.buildIndex(file, segment),
                        fileSize);
                updateIndexFile(scan.index());
            }
            scans.putLast(segment, scan);
            if (scans.size() > MAX_SCAN_COUNT) {
                scans.pollFirstEntry();
            }
            return scan.index();
        }
    }

    private void updateIndexFile(SegmentIndex index) {
        String name = index.getSegment().getIndexName();
        int count = index.countMissing(Long.MAX_VALUE);
        if (writable && count == 0) {
            try (DiskFile file = disk.open(name)) {
                index.write(file);
            }
            fileNames.add(name);
        } else if (writable && fileNames.contains(name)) {
            synchronized (indexFileLock) {
                fileNames.remove(name);
                disk.delete(name);
            }
            disk.syncDirectory();
        }
        setMissingCount(index.getSegment(), count);
    }

    private @Nullable DiskFile openIndexFile(Segment segment) {
        synchronized (indexFileLock) {
            return fileNames.contains(segment.getIndexName()) ? disk.open(segment.getIndexName()) : null;
        }
    }

    private synchronized void setMissingCount(Segment segment, int count) {
        Integer previous = count == 0
                ? missingCounts.remove(segment.firstHeight())
                : missingCounts.put(segment.firstHeight(), count);
        missingCount += count - (previous == null ? 0 : previous);
    }
}
