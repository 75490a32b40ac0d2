package dev.troth.node.replica;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.proto.TransferResponse;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which missing blocks to fetch in the background, and when. The newest come first, because receipts and peers need
 * those most. Not thread-safe.
 */
final class BackfillSchedule {
    static final int MAX_BLOCK_COUNT = 256;
    /** Of uncompressed blocks. journal/state-transfer.md has the effect on latency. */
    private static final long MAX_BYTES_PER_SECOND = 64 << 20;

    private final BlockArchive archive;
    private final LongSupplier clockNanos;

    private long maxHeight = Long.MAX_VALUE;
    private int blockCount = MAX_BLOCK_COUNT;
    private @Nullable HeightRange requested;
    private long requestNanos;
    private long notBeforeNanos;

    BackfillSchedule(BlockArchive archive, LongSupplier clockNanos) {
        this.archive = archive;
        this.clockNanos = clockNanos;
        this.notBeforeNanos = clockNanos.getAsLong();
    }

    /** Returns the blocks to request now, or null. */
    @Nullable
    HeightRange findDueRange() {
        if (clockNanos.getAsLong() - notBeforeNanos < 0) {
            return null;
        }
        HeightRange missing = archive.findLastMissing(maxHeight);
        if (missing == null) {
            maxHeight = Long.MAX_VALUE;
            return null;
        }
        return new HeightRange(Math.max(missing.first(), missing.last() - blockCount + 1), missing.last());
    }

    void onRequested(HeightRange range) {
        requested = range;
        requestNanos = clockNanos.getAsLong();
    }

    /**
     * Returns the delay until the next request. It is at least as long as this one took, so the backfill slows down with
     * whichever of the two disks, the processors and the link is busiest.
     */
    Duration onResponse(TransferResponse response, int storedCount) {
        long nowNanos = clockNanos.getAsLong();
        if (requested != null && requested.first() == response.getRequest().getFirstHeight()) {
            // A response ends at the first block that its sender lacks, so the range shrinks until it isolates that
            // block.
            if (storedCount == 0 && blockCount == 1) {
                maxHeight = requested.first() - 1;
            }
            blockCount = storedCount == 0 && blockCount > 1 ? blockCount / 2 : MAX_BLOCK_COUNT;
            long elapsedNanos = nowNanos - requestNanos;
            long intervalNanos = TimeUnit.SECONDS.toNanos(response.getSerializedSize()) / MAX_BYTES_PER_SECOND;
            notBeforeNanos = nowNanos + Math.max(elapsedNanos, intervalNanos - elapsedNanos);
            requested = null;
        }
        return Duration.ofNanos(Math.max(0, notBeforeNanos - nowNanos));
    }
}
