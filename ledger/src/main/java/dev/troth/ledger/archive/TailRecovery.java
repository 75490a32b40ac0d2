package dev.troth.ledger.archive;

import dev.troth.ledger.disk.DiskFile;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The intact part of the last segment.
 *
 * <p>A damaged record is either an unsynced write that power loss tore, or a durable block that was corrupted later. Each
 * record carries the height that was durable when it was written, which tells the two apart: damage above the greatest
 * such height ends the archive, and damage at or below it is kept for repair together with the blocks that follow it.
 *
 * @param endPosition where the next record goes
 */
record TailRecovery(SegmentIndex index, long height, long endPosition) {
    /** Reads the headers from {@code file}, and the records that are not known to be synced from {@code durableFile}. */
    static TailRecovery scan(DiskFile file, DiskFile durableFile, Segment segment) {
        NavigableMap<Long, UncheckedIOException> readErrors = new TreeMap<>();
        List<RecordHeader> headers = new ArrayList<>(Records.scan(file, readErrors::put));
        headers.removeIf(header -> !segment.containsHeight(header.firstHeight()));
        long syncedHeight = headers.stream()
                .mapToLong(RecordHeader::syncedHeight)
                .filter(segment::containsHeight)
                .max()
                .orElse(segment.firstHeight() - 1);
        long height = findLastIntactHeight(file, durableFile, new SegmentIndex(segment, headers), syncedHeight);
        headers.removeIf(header -> header.firstHeight() > height);
        // The last records can be a repair whose sync failed. A new record must not share a page with them.
        while (!headers.isEmpty()
                && !isDurable(
                        file,
                        durableFile,
                        headers.getLast().position(),
                        headers.getLast().firstHeight())) {
            headers.removeLast();
        }
        long endPosition = headers.isEmpty() ? 0 : headers.getLast().getEndPosition();
        Map.Entry<Long, UncheckedIOException> readError = readErrors.ceilingEntry(endPosition);
        if (readError != null) {
            // The error may be transient, so the records behind it must not be truncated.
            throw readError.getValue();
        }
        return new TailRecovery(new SegmentIndex(segment, headers), height, endPosition);
    }

    private static long findLastIntactHeight(
            DiskFile file, DiskFile durableFile, SegmentIndex index, long syncedHeight) {
        long next = syncedHeight + 1;
        while (index.getSegment().containsHeight(next) && isDurable(file, durableFile, index.getPosition(next), next)) {
            next++;
        }
        return next - 1;
    }

    private static boolean isDurable(DiskFile file, DiskFile durableFile, long position, long height) {
        try {
            return Records.verify(durableFile, position, height) != null;
        } catch (UncheckedIOException ignored) {
            // A direct read of a page whose sync failed can itself fail. Any other error recurs in the cached read.
            Records.verify(file, position, height);
            return false;
        }
    }
}
