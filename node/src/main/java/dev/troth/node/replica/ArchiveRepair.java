package dev.troth.node.replica;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ArchivedBlocks;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the blocks that the archive lacks from the other replicas. A <em>damaged</em> block has a corrupt record, which
 * only a read or {@link ArchiveScrubber} finds. A <em>missing</em> block has no record, as after a state transfer. It is
 * fetched at once if a read needs it, and otherwise when {@link BackfillSchedule} says so. Thread-safe.
 */
final class ArchiveRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRepair.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    /** Further blocks are reported again by the next read or scrub. */
    private static final int MAX_REPORTED_COUNT = 4096;

    private final ReplicaConfig config;
    private final BlockArchive archive;
    private final SerialExecutor executor;
    private final BlockTransferClient transfers;
    /** The blocks that a read has failed on. */
    private final NavigableSet<Long> reportedHeights = new ConcurrentSkipListSet<>();
    /** Those of them that are not missing. */
    private final NavigableSet<Long> damagedHeights = new ConcurrentSkipListSet<>();

    private volatile long lastMissingHeight = Long.MAX_VALUE;

    // The executor's state.
    private final BackfillSchedule backfill;
    private Supplier<List<Certificate>> knownEpochEnds = List::of;
    private long requestedHeight;

    ArchiveRepair(Environment environment, ReplicaConfig config, BlockArchive archive, BlockTransferClient transfers) {
        this.config = config;
        this.archive = archive;
        this.executor = environment.createExecutor("repair");
        this.transfers = transfers;
        this.backfill = new BackfillSchedule(archive, environment::getMonotonicNanos);
    }

    /** {@code epochEnds} returns as much of the organization's key history as this replica has. */
    void start(Supplier<List<Certificate>> epochEnds) {
        executor.execute(() -> {
            knownEpochEnds = epochEnds;
            onTick();
        });
        executor.repeat(RETRY_INTERVAL, this::onTick);
    }

    /** Returns how many blocks are known to be damaged. */
    int getDamagedCount() {
        return damagedHeights.size();
    }

    long getMissingCount() {
        return archive.getMissingCount();
    }

    /** Returns a height above which no block is missing, which is 0 if none is. */
    long getLastMissingHeight() {
        return getMissingCount() == 0 ? 0 : lastMissingHeight;
    }

    /** Returns the first block that is known to be damaged, or null. */
    @Nullable
    Long findFirstDamagedHeight() {
        return damagedHeights.ceiling(0L);
    }

    boolean isDamaged(long height) {
        return damagedHeights.contains(height);
    }

    /** Returns the archived block, or null if it is damaged or missing, in which case its repair starts. */
    @Nullable
    ArchivedBlock readOrReport(long height) {
        ArchivedBlock block = findBlock(height);
        if (block == null && reportedHeights.size() < MAX_REPORTED_COUNT) {
            if (!archive.isMissing(height) && damagedHeights.add(height)) {
                LOGGER.warn("An archived block is damaged: height={}", height);
            }
            if (reportedHeights.add(height)) {
                executor.execute(this::requestBlocks);
            }
        }
        return block;
    }

    void onResponse(TransferResponse response) {
        executor.execute(() -> {
            int storedCount = storeCopies(response.getRequest().getFirstHeight(), response.getBlocksList());
            transfers.onResponse(TransferPurpose.TRANSFER_PURPOSE_REPAIR, storedCount > 0);
            Duration backfillDelay = backfill.onResponse(response, storedCount);
            if (storedCount > 0) {
                requestBlocks();
                executor.schedule(backfillDelay, this::requestBlocks);
            }
        });
    }

    private void onTick() {
        archive.checkTailFile();
        HeightRange missing = archive.findLastMissing(Long.MAX_VALUE);
        lastMissingHeight = missing == null ? Long.MAX_VALUE : missing.last();
        requestBlocks();
    }

    /** Stores {@code copies} up to the first that is invalid or not needed, and returns their number. */
    private int storeCopies(long firstHeight, List<ArchivedBlock> copies) {
        int count = 0;
        try {
            List<Certificate> epochEnds = knownEpochEnds.get();
            KeyHistory keys = KeyHistory.verify(config.federation(), config.organizationId(), epochEnds);
            // A block of a later key epoch has to wait until this replica has reached that epoch.
            while (count < copies.size()
                    && needsCopy(firstHeight + count)
                    && Certificates.parseHeader(copies.get(count).getCertificate())
                                    .getKeyEpoch()
                            <= epochEnds.size()) {
                verifyCopy(keys, firstHeight + count, copies.get(count));
                count++;
            }
        } catch (VerificationException exception) {
            LOGGER.warn(
                    "Another replica sent an invalid block: height={} cause={}",
                    firstHeight + count,
                    exception.getMessage());
        }
        archive.repair(firstHeight, copies.subList(0, count));
        long endHeight = firstHeight + count;
        if (!damagedHeights.subSet(firstHeight, endHeight).isEmpty()) {
            LOGGER.info("Repaired archived blocks from another replica: height={} count={}", firstHeight, count);
            if (endHeight <= archive.getHeight()) {
                // The damage may extend past the response.
                readOrReport(endHeight);
            }
        }
        clearReports(firstHeight, endHeight);
        return count;
    }

    private void clearReports(long firstHeight, long endHeight) {
        reportedHeights.subSet(firstHeight, endHeight).clear();
        damagedHeights.subSet(firstHeight, endHeight).clear();
    }

    /** Takes the reported heights and the backfill in turn, so that a block that no replica has does not block the others. */
    private void requestBlocks() {
        Long height = reportedHeights.higher(requestedHeight);
        HeightRange range = height == null ? backfill.findDueRange() : null;
        if (range != null) {
            if (sendRequest(range.first(), (int) (range.last() - range.first() + 1))) {
                backfill.onRequested(range);
                requestedHeight = 0;
            }
            return;
        }
        height = height == null ? reportedHeights.ceiling(0L) : height;
        if (height != null && !needsCopy(height)) {
            // The read failed just before a repair.
            clearReports(height, height + 1);
        } else if (height != null && sendRequest(height, BackfillSchedule.MAX_BLOCK_COUNT)) {
            requestedHeight = height;
        }
    }

    private boolean sendRequest(long firstHeight, int blockCount) {
        return transfers.request(TransferPurpose.TRANSFER_PURPOSE_REPAIR, firstHeight, blockCount);
    }

    private boolean needsCopy(long height) {
        return height <= archive.getHeight() && (archive.isMissing(height) || findBlock(height) == null);
    }

    private @Nullable ArchivedBlock findBlock(long height) {
        try {
            return archive.read(height);
        } catch (CorruptBlockException _) {
            return null;
        }
    }

    private static void verifyCopy(KeyHistory keys, long height, ArchivedBlock copy) throws VerificationException {
        BlockHeader header = keys.verifyCertificate(copy.getCertificate());
        ArchivedBlocks.verifyContent(copy, header);
        if (header.getHeight() != height) {
            throw new VerificationException("it has height=" + header.getHeight());
        }
    }
}
