package dev.troth.ledger.archive;

import dev.troth.ledger.disk.DiskFile;
import java.util.ArrayList;
import java.util.List;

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
    static TailRecovery scan(DiskFile file, Segment segment) {
        List<RecordHeader> headers = new ArrayList<>(Records.scan(file));
        headers.removeIf(header -> !segment.containsHeight(header.firstHeight()));
        long syncedHeight = headers.stream()
                .mapToLong(RecordHeader::syncedHeight)
                .filter(segment::containsHeight)
                .max()
                .orElse(segment.firstHeight() - 1);
        long height = findLastIntactHeight(file, new SegmentIndex(segment, headers), syncedHeight);
        headers.removeIf(header -> header.firstHeight() > height);
        long endPosition = headers.isEmpty() ? 0 : Math.min(headers.getLast().getEndPosition(), file.getSize());
        return new TailRecovery(new SegmentIndex(segment, headers), height, endPosition);
    }

    private static long findLastIntactHeight(DiskFile file, SegmentIndex index, long syncedHeight) {
        long next = syncedHeight + 1;
        while (index.getSegment().containsHeight(next) && Records.read(file, index.getPosition(next), next) != null) {
            next++;
        }
        return next - 1;
    }
}
