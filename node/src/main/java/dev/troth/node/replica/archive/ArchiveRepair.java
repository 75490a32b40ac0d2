package dev.troth.node.replica.archive;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ArchivedBlocks;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.archive.RedundantBlockStore;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores damaged archive blocks from the other replicas. Reads report damage, and {@link ArchiveScrubber} finds it in the blocks
 * that nobody reads, before the other copies are lost too.
 */
public final class ArchiveRepair {
    /** How much one task verifies, so that the archive executor's writes do not wait long. */
    static final long VERIFICATION_STEP_BYTES = 1 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRepair.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_REPAIR_BLOCK_COUNT = 256;

    private final BlockArchive archive;
    private final SerialExecutor executor;
    private final BlockTransferClient transfers;
    private volatile Runnable failureListener = () -> {};
    private volatile boolean hasQueuedSpares;

    /** Requests omit the blocks up to this height, unless a read needs one. */
    private volatile long deferredHeight;

    /** A missing block that a read needs, or 0. */
    private final AtomicLong urgentHeight = new AtomicLong();

    // Confined to the executor.
    private long requestedHeight;
    private boolean isRequestUrgent;

    /** Where the requests in height order continue. */
    private long scanHeight;

    /** Set when no replica had an urgent block, until one block in height order is repaired or has failed too. */
    private boolean isScanDue;

    private int emptyResponseCount;

    /** Whether a replica has sent the requested skipped block, which this one may be unable to verify before its installation. */
    private boolean hasUnverifiedCopy;

    private int loggedDamagedCount;
    private boolean verifying;

    public ArchiveRepair(BlockArchive archive, SerialExecutor executor, BlockTransferClient transfers) {
        this.archive = archive;
        this.executor = executor;
        this.transfers = transfers;
    }

    /** {@code onFailure} runs whenever every connected replica has lacked a damaged block. */
    public void start(Runnable onFailure) {
        failureListener = onFailure;
        executor.repeat(RETRY_INTERVAL, this::continueRepair);
    }

    /** Makes the next request ask for the first damaged block. Thread-safe. */
    void restartRequests() {
        executor.execute(() -> {
            requestedHeight = 0;
            scanHeight = 0;
        });
    }

    /** Leaves the blocks up to {@code height} to {@link SegmentOffloader}, which is adopting them. Thread-safe. */
    void deferRepairsUpTo(long height) {
        deferredHeight = height;
    }

    /** Returns how many blocks are known to be damaged. Thread-safe. */
    public int getDamagedCount() {
        return Math.clamp(archive.getDamagedCount(), 0, Integer.MAX_VALUE);
    }

    /** Returns the first block that awaits repair, or verification because of damage near it, or null. Thread-safe. */
    public @Nullable Long findFirstDamagedHeight() {
        return archive.findFirstUnrepairedHeight();
    }

    @Nullable
    HeightRange findFirstDamagedRange() {
        return findDamagedRange(1);
    }

    @Nullable
    HeightRange findDamagedRange(long minHeight) {
        return archive.findDamagedRange(minHeight);
    }

    long getSkippedHeight() {
        return archive.getSkippedHeight();
    }

    /** Returns the archived block, or null if it is offloaded or damaged. In the latter case its repair starts. Thread-safe. */
    @Nullable
    ArchivedBlock readOrReport(long height) {
        try {
            return archive.readLocal(height);
        } catch (CorruptBlockException | UncheckedIOException exception) {
            if (archive.isDamaged(height)) {
                urgentHeight.compareAndSet(0, height);
            }
            if (archive.reportDamage(height)) {
                LOGGER.warn("Cannot read an archived block: height={} cause={}", height, exception.getMessage());
                executor.execute(() -> {
                    // The error may have been transient.
                    archive.verifyBlocks(new HeightRange(height, height), VERIFICATION_STEP_BYTES);
                    continueRepair();
                });
            }
            return null;
        }
    }

    /**
     * Replaces the stored block at {@code height} unless it equals {@code executed}. No header covers some of its fields, so
     * only its execution can verify a block that came from a backup. Call it on the executor.
     */
    void replaceIfDifferent(long height, ArchivedBlock executed) {
        ArchivedBlock stored = readOrReport(height);
        // Signature sets differ between replicas.
        if (stored == null
                || !stored.toBuilder()
                        .setCertificate(executed.getCertificate())
                        .build()
                        .equals(executed)) {
            archive.repair(height, executed);
            LOGGER.warn("Replaced an archived block with the result of its execution: height={}", height);
        }
    }

    /** Repairs the run of damaged blocks that starts at the requested height. Thread-safe. */
    public void onResponse(TransferResponse response, SkippedBlockVerifier verifier) {
        executor.execute(() -> {
            long firstHeight = response.getRequest().getFirstHeight();
            List<ArchivedBlock> blocks = response.getBlocksList();
            List<ArchivedBlock> certified =
                    firstHeight <= archive.getSkippedHeight() ? verifier.selectCertifiedBlocks(blocks) : blocks;
            repairRun(firstHeight, certified, "another replica");
            if (!archive.isDamaged(firstHeight)) {
                continueRepair();
            } else if (firstHeight == requestedHeight && !response.hasChunk()) {
                emptyResponseCount++;
                hasUnverifiedCopy |= certified.isEmpty() && !blocks.isEmpty();
                transfers.rejectResponse(TransferPurpose.TRANSFER_PURPOSE_REPAIR);
            }
        });
    }

    /**
     * Reads {@code range} from the device, after which {@link #findDamagedRange} knows its damage. Returns null if the archive does not
     * have all of it yet. Thread-safe.
     */
    @Nullable
    CompletableFuture<Void> verifyRange(HeightRange range) {
        if (archive.getSyncedHeight() < range.lastHeight()) {
            return null;
        }
        var result = new CompletableFuture<Void>();
        executor.execute(() -> continueVerification(range, result));
        return result;
    }

    private void continueVerification(HeightRange range, CompletableFuture<Void> result) {
        long verifiedHeight = archive.verifyBlocks(range, VERIFICATION_STEP_BYTES);
        if (verifiedHeight >= range.lastHeight()) {
            result.complete(null);
        } else if (!result.isCancelled()) {
            executor.execute(
                    () -> continueVerification(new HeightRange(verifiedHeight + 1, range.lastHeight()), result));
        }
    }

    /** Reads copies of damaged blocks on the calling thread, unless its previous ones still wait to be written. */
    void repairFromSpares(RedundantBlockStore spares, long maxBytes) {
        if (hasQueuedSpares) {
            return;
        }
        Map<Long, ArchivedBlock> copies = spares.readBlocks(archive::isDamaged, maxBytes);
        hasQueuedSpares = true;
        executor.execute(() -> {
            for (long firstHeight : copies.keySet()) {
                if (archive.isDamaged(firstHeight)) {
                    repairRun(
                            firstHeight,
                            LongStream.iterate(firstHeight, copies::containsKey, height -> height + 1)
                                    .mapToObj(height -> Objects.requireNonNull(copies.get(height)))
                                    .toList(),
                            "its spare copy");
                }
            }
            hasQueuedSpares = false;
        });
    }

    /** Stores {@code blocks} up to the first that is invalid or not needed, unless they contradict their neighbors. Thread-safe. */
    void repairRun(long firstHeight, List<ArchivedBlock> blocks, String source) {
        int count = 0;
        while (count < blocks.size()
                && archive.isDamaged(firstHeight + count)
                && isValidCopy(firstHeight + count, blocks.get(count))) {
            count++;
        }
        if (count > 0 && isLinked(firstHeight, blocks.subList(0, count), source)) {
            archive.repairAll(firstHeight, blocks.subList(0, count));
            LOGGER.info("Repaired an archived block from {}: height={} block_count={}", source, firstHeight, count);
        }
    }

    /** The blocks that a site recovery has abandoned have valid certificates too. */
    private boolean isLinked(long firstHeight, List<ArchivedBlock> blocks, String source) {
        try {
            archive.verifyLinks(firstHeight, blocks);
            return true;
        } catch (VerificationException exception) {
            LOGGER.warn("Cannot repair the archive from {}: {}", source, exception.getMessage());
            return false;
        }
    }

    private void continueRepair() {
        if (!verifying) {
            verifySuspectBlocks();
        }
        int damagedCount = getDamagedCount();
        if (damagedCount > loggedDamagedCount) {
            LOGGER.warn(
                    "An archived block is damaged or not copied yet: height={} damaged_block_count={}",
                    findFirstDamagedHeight(),
                    damagedCount);
        }
        loggedDamagedCount = damagedCount;
        requestRepair();
    }

    private void verifySuspectBlocks() {
        verifying = archive.verifySuspectBlocks(VERIFICATION_STEP_BYTES);
        if (verifying) {
            executor.execute(this::verifySuspectBlocks);
        }
    }

    /** Asks every replica for each damaged height in turn, so that one that no replica has does not block the others. */
    private void requestRepair() {
        boolean hasAskedAll = emptyResponseCount >= transfers.getReplicaCount();
        if (hasAskedAll && emptyResponseCount > 0 && !hasUnverifiedCopy) {
            failureListener.run();
        }
        if (hasAskedAll && isRequestUrgent) {
            isScanDue = true;
        } else if (hasAskedAll || !archive.isDamaged(requestedHeight)) {
            isScanDue = false;
            scanHeight = hasAskedAll ? requestedHeight + 1 : requestedHeight;
        }
        long minHeight = deferredHeight + 1;
        HeightRange range = archive.findDamagedRange(Math.max(minHeight, scanHeight));
        if (range == null) {
            range = archive.findDamagedRange(minHeight);
        }
        long urgent = urgentHeight.get();
        boolean isUrgent = false;
        if (urgent > 0 && (!archive.isDamaged(urgent) || (hasAskedAll && urgent == requestedHeight))) {
            urgentHeight.set(0);
        } else if (urgent > 0 && (!isScanDue || range == null)) {
            isUrgent = true;
            range = archive.findDamagedRange(urgent);
        }
        if (range != null
                && transfers.request(
                        TransferPurpose.TRANSFER_PURPOSE_REPAIR,
                        range.firstHeight(),
                        Math.clamp(range.getCount(), 1, MAX_REPAIR_BLOCK_COUNT))) {
            if (hasAskedAll || range.firstHeight() != requestedHeight) {
                emptyResponseCount = 0;
            }
            requestedHeight = range.firstHeight();
            isRequestUrgent = isUrgent;
            if (!isUrgent) {
                scanHeight = requestedHeight;
            }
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
