package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Opens an archive's files, and locates records in its full segments. Thread-safe. */
final class SegmentFiles {
    private final Disk disk;

    /** Opening a file creates it, so readers look here first. */
    private final Set<String> fileNames = ConcurrentHashMap.newKeySet();

    /** The last full segment whose index had to be rebuilt. */
    private @Nullable SegmentIndex rebuiltIndex;

    SegmentFiles(Disk disk, Iterable<String> existingNames) {
        this.disk = disk;
        existingNames.forEach(fileNames::add);
    }

    boolean hasLog(Segment segment) {
        return fileNames.contains(segment.getLogName());
    }

    /** Opens the segment's log file, and creates it if it does not exist. */
    DiskFile openLog(Segment segment) {
        return createFile(segment.getLogName());
    }

    /** Returns the first result of {@code reader} that is not null, for the positions that {@code height} can have. */
    <T> @Nullable T findRecord(DiskFile file, Segment segment, long height, LongFunction<@Nullable T> reader) {
        if (fileNames.contains(segment.getIndexName())) {
            try (DiskFile indexFile = disk.open(segment.getIndexName())) {
                T result = reader.apply(SegmentIndex.readPosition(indexFile, segment, height));
                if (result != null) {
                    return result;
                }
            }
        }
        return reader.apply(rebuildIndex(file, segment).getPosition(height));
    }

    synchronized SegmentIndex rebuildIndex(DiskFile file, Segment segment) {
        SegmentIndex index = rebuiltIndex;
        if (index == null || !index.getSegment().equals(segment)) {
            index = new SegmentIndex(segment, Records.scan(file, (position, error) -> {}));
            rebuiltIndex = index;
        }
        return index;
    }

    boolean hasAnyFile(Segment segment) {
        return hasLog(segment) || fileNames.contains(segment.getIndexName());
    }

    void deleteFiles(Segment segment) {
        for (String name : List.of(segment.getLogName(), segment.getIndexName())) {
            if (fileNames.remove(name)) {
                disk.delete(name);
            }
        }
        synchronized (this) {
            if (rebuiltIndex != null && rebuiltIndex.getSegment().equals(segment)) {
                rebuiltIndex = null;
            }
        }
    }

    void writeIndex(SegmentIndex index) {
        try (DiskFile file = createFile(index.getSegment().getIndexName())) {
            index.write(file);
        }
    }

    void syncIndex(Segment segment) {
        try (DiskFile file = createFile(segment.getIndexName())) {
            file.sync();
        }
    }

    private DiskFile createFile(String name) {
        DiskFile file = disk.open(name);
        fileNames.add(name);
        return file;
    }
}
