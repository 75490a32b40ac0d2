package dev.troth.node.replica;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ArchivedBlocks;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores damaged archive blocks from the other replicas. Reads report damage, and {@link ArchiveScrubber} finds it in the blocks
 * that nobody reads, before the other copies are lost too.
 */
final class ArchiveRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRepair.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_REPAIR_BLOCK_COUNT = 256;

    /** Further damage is found again by the next read or scrub. */
    private static final int MAX_DAMAGED_COUNT = 4096;

    private final BlockArchive archive;
    private final SerialExecutor executor;
    private final BlockTransferClient transfers;
    private final NavigableSet<Long> damagedHeights = new ConcurrentSkipListSet<>();
    private long requestedHeight;

    ArchiveRepair(BlockArchive archive, SerialExecutor executor, BlockTransferClient transfers) {
        this.archive = archive;
        this.executor = executor;
        this.transfers = transfers;
    }

    void start() {
        executor.repeat(RETRY_INTERVAL, this::requestRepair);
    }

    /** Returns how many blocks are known to be damaged. Thread-safe. */
    int getDamagedCount() {
        return damagedHeights.size();
    }

    /** Returns the first block that is known to be damaged, or null. Thread-safe. */
    @Nullable
    Long findFirstDamagedHeight() {
        return damagedHeights.ceiling(0L);
    }

    boolean isReported(long height) {
        return damagedHeights.contains(height);
    }

    /** Returns the archived block, or null if it is damaged, in which case its repair starts. Thread-safe. */
    @Nullable
    ArchivedBlock readOrReport(long height) {
        try {
            return archive.read(height);
        } catch (CorruptBlockException _) {
            if (damagedHeights.size() < MAX_DAMAGED_COUNT && damagedHeights.add(height)) {
                LOGGER.warn("An archived block is damaged: height={}", height);
                executor.execute(this::requestRepair);
            }
            return null;
        }
    }

    /** Repairs the whole run of damaged blocks that starts at the requested height. Thread-safe. */
    void onResponse(TransferResponse response) {
        executor.execute(() -> {
            long height = response.getRequest().getFirstHeight();
            for (ArchivedBlock copy : response.getBlocksList()) {
                if (!damagedHeights.contains(height) || !isValidCopy(height, copy)) {
                    return;
                }
                archive.repair(height, copy);
                damagedHeights.remove(height);
                LOGGER.info("Repaired an archived block from another replica: height={}", height);
                height++;
                if (height > archive.getHeight() || readOrReport(height) != null) {
                    break;
                }
            }
            if (response.getBlocksCount() > 0) {
                requestRepair();
            }
        });
    }

    /** Takes the damaged heights in turn, so that one that no replica has does not block the others. */
    private void requestRepair() {
        Long height = damagedHeights.higher(requestedHeight);
        if (height == null) {
            height = findFirstDamagedHeight();
        }
        if (height != null
                && transfers.request(TransferPurpose.TRANSFER_PURPOSE_REPAIR, height, MAX_REPAIR_BLOCK_COUNT)) {
            requestedHeight = height;
        }
    }

    private static boolean isValidCopy(long height, ArchivedBlock copy) {
        try {
            BlockHeader header = Certificates.getTrustedHeader(copy.getCertificate());
            ArchivedBlocks.verifyContent(copy, header);
            return header.getHeight() == height;
        } catch (VerificationException exception) {
            LOGGER.warn("Another replica sent an invalid block: height={} cause={}", height, exception.getMessage());
            return false;
        }
    }
}
