package dev.troth.node.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.proto.RaftRecord;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the synced records of the write-ahead log, as the device holds them. Nothing else reads most of them before the next
 * start, which cuts the log at the first damaged one. It may run on any one executor.
 */
public final class LogVerifier {
    private final Disk disk;
    private final Deque<Segment> segments;
    private final Predicate<Segment> isRetired;
    private long position;

    /** {@code isRetired} accepts a segment only once its file has been renamed or deleted. */
    LogVerifier(Disk disk, Collection<Segment> segments, Predicate<Segment> isRetired) {
        this.isRetired = isRetired;
        this.disk = disk;
        this.segments = new ArrayDeque<>(segments);
    }

    /** Reads about {@code maxBytes}, and returns whether the pass is complete. Throws {@link RecoverableCorruptionException} on damage. */
    public boolean verifyRecords(long maxBytes) {
        for (long remainingBytes = maxBytes; remainingBytes > 0 && !segments.isEmpty(); ) {
            Segment segment = segments.getFirst();
            long syncedLength = segment.getSyncedLength();
            long startPosition = position;
            verifySegment(segment, Math.min(syncedLength, position + remainingBytes));
            remainingBytes -= position - startPosition;
            if (position >= syncedLength || isRetired.test(segment)) {
                segments.removeFirst();
                position = 0;
            }
        }
        if (!segments.isEmpty()) {
            return false;
        }
        // The pass skips retired segments. Until the directory is synced, a power loss can restore them, and the next
        // start reads them.
        disk.syncDirectory();
        return true;
    }

    private void verifySegment(Segment segment, long endPosition) {
        try (DiskFile device = disk.openUncached(WriteAheadLog.getSegmentName(segment.getNumber()))) {
            while (position < endPosition) {
                RaftRecord record = segment.readNext(device, position);
                if (record == null) {
                    requireRetired(segment, null);
                    return;
                }
                position = segment.getPosition(record, position) + Segment.getStoredSize(record);
            }
        } catch (UncheckedIOException e) {
            requireRetired(segment, e);
        }
    }

    /** The file of a retired segment may be gone or overwritten. */
    private void requireRetired(Segment segment, @Nullable Exception cause) {
        if (!isRetired.test(segment)) {
            throw new RecoverableCorruptionException(
                    "Raft log segment " + segment.getNumber() + " is corrupt at position=" + position
                            + "; the next start fetches its entries from the other replicas",
                    cause);
        }
    }
}
