package dev.troth.node.replica.archive;

import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.archive.RedundantBlockStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.MemberStatus;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second local copy of the blocks that a member has missed, until it has them. Such a block is on a bare majority,
 * where one lost disk and one damaged record would otherwise destroy it. The Raft log keeps each block until it is copied
 * or needs no copy. The copies never exceed the free space, so they do not bring forward the halt for a full disk. Runs on
 * its own executor.
 */
public final class SpareBlockCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpareBlockCopier.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    /** A healthy member reports a block, and makes it durable, within this many ticks. */
    private static final int LAG_TICK_COUNT = 8;

    private static final int MAX_STEP_BLOCK_COUNT = 1024;
    private static final long MAX_STEP_BYTES = 4 << 20;

    /** Below this, a warning precedes the halt for a full disk. */
    private static final long LOW_SPACE_BYTES = 4L << 30;

    /** The warning also comes once the copies exceed the free space divided by this, which leaves time on a disk of any size. */
    private static final int FREE_SPACE_RATIO = 10;

    private static final int WARNING_INTERVAL_TICK_COUNT = 240;

    private record Sample(long certifiedHeight, long minMemberHeight) {}

    private record Verification(HeightRange range, CompletableFuture<Void> result) {}

    private final Supplier<Disk> diskOpener;
    private final LongSupplier certifiedHeight;
    private final LongFunction<@Nullable ArchivedBlock> blockReader;
    private final ArchiveRepair repair;
    private final ReplicatedLog log;
    private final Supplier<List<MemberStatus>> memberStatuses;
    private final BooleanSupplier isCaughtUp;
    private final Deque<Sample> samples = new ArrayDeque<>();

    private RedundantBlockStore spares;
    private @Nullable Verification verification;
    private boolean directoryMissing;
    private long tickCount;
    private volatile long sizeBytes;

    /** The blocks up to this height are copied, or need no copy. */
    private long coveredHeight;

    /** The blocks that a starting replica's log lacks were covered earlier or committed without it, and can be the whole history. */
    private boolean skipsBlocks;

    /** {@code diskOpener} creates the directory if it does not exist. */
    SpareBlockCopier(
            Supplier<Disk> diskOpener,
            LongSupplier certifiedHeight,
            LongFunction<@Nullable ArchivedBlock> blockReader,
            ArchiveRepair repair,
            ReplicatedLog log,
            Supplier<List<MemberStatus>> memberStatuses,
            BooleanSupplier isCaughtUp) {
        this.diskOpener = diskOpener;
        this.spares = new RedundantBlockStore(diskOpener.get());
        this.certifiedHeight = certifiedHeight;
        this.blockReader = blockReader;
        this.repair = repair;
        this.log = log;
        this.memberStatuses = memberStatuses;
        this.isCaughtUp = isCaughtUp;
        this.coveredHeight = spares.getLastHeight();
        this.skipsBlocks = spares.getSizeBytes() == 0;
    }

    public static SpareBlockCopier start(
            Environment environment,
            ArchivedHistory history,
            ArchiveRepair repair,
            ReplicatedLog log,
            Supplier<List<MemberStatus>> memberStatuses,
            BooleanSupplier isCaughtUp) {
        var copier = new SpareBlockCopier(
                () -> environment.openDisk(RedundantBlockStore.DIRECTORY_NAME),
                history::getCertifiedHeight,
                history::fetchBlock,
                repair,
                log,
                memberStatuses,
                isCaughtUp);
        environment.createExecutor("spare-blocks").repeat(TICK_INTERVAL, copier::onTick);
        return copier;
    }

    /** Returns the size of the copies as of the last tick. Thread-safe. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    public void onTick() {
        try {
            if (directoryMissing) {
                spares = new RedundantBlockStore(diskOpener.get());
                directoryMissing = false;
            }
            updateCopies();
        } catch (UncheckedIOException exception) {
            if (!(exception.getCause() instanceof NoSuchFileException)) {
                throw exception;
            }
            // Reopening now could recreate a data directory that was moved, which halts the replica within a tick.
            directoryMissing = true;
            LOGGER.warn("Creating a deleted directory again: name={}", RedundantBlockStore.DIRECTORY_NAME);
        }
    }

    private void updateCopies() {
        List<MemberStatus> members = memberStatuses.get();
        Sample latest = new Sample(
                // A restored backup is ahead of the log, whose discarded height is then not known yet.
                Math.min(certifiedHeight.getAsLong(), log.getStatus().committedHeight()),
                members.stream()
                        .mapToLong(SpareBlockCopier::getStoredHeight)
                        .min()
                        .orElse(0));
        samples.addLast(latest);
        Sample oldest = samples.size() > LAG_TICK_COUNT ? samples.removeFirst() : samples.getFirst();
        coveredHeight = Math.max(coveredHeight, latest.minMemberHeight());
        if (skipsBlocks) {
            coveredHeight = Math.max(coveredHeight, log.getDiscardedHeight());
            skipsBlocks = !isCaughtUp.getAsBoolean();
        }
        skipMissingBlocks();

        // A silent member may have lost its disk since its last report.
        boolean areAllComplete = members.stream().allMatch(member -> member.getReporting() && !member.getIncomplete());
        if (repair.findFirstDamagedHeight() != null) {
            repair.repairFromSpares(spares, MAX_STEP_BYTES);
        } else if (areAllComplete) {
            spares.discardUntil(
                    samples.stream().mapToLong(Sample::minMemberHeight).reduce(oldest.minMemberHeight(), Math::min));
        }
        if (spares.getSizeBytes() + MAX_STEP_BYTES > spares.getUsableBytes()) {
            discardOldestCopies();
        } else {
            cancelVerification();
            copyBlocks((areAllComplete ? oldest : latest).certifiedHeight());
        }
        log.setRetainedHeight(coveredHeight + 1);
        sizeBytes = spares.getSizeBytes();
        if (tickCount++ % WARNING_INTERVAL_TICK_COUNT == 0 && sizeBytes > 0) {
            warnOfLowSpace(members);
        }
    }

    /**
     * Returns the height up to which {@code member} is known to have every block. A block that it has only certified does not count: after
     * a crash it is in its log alone, which the installation of a snapshot drops.
     */
    private static long getStoredHeight(MemberStatus member) {
        if (member.getIncomplete()) {
            return 0;
        }
        return member.hasArchivedHeight() ? member.getArchivedHeight() : member.getCertifiedHeight();
    }

    /** Deletes the oldest file once the device has returned each of its blocks from the archive, so it is never the only intact copy. */
    private void discardOldestCopies() {
        HeightRange range = spares.findOldestRange();
        if (verification == null || !verification.range().equals(range)) {
            cancelVerification();
            CompletableFuture<Void> result = range == null ? null : repair.verifyRange(range);
            if (range != null && result != null) {
                verification = new Verification(range, result);
            }
        } else if (verification.result().isDone()) {
            HeightRange verified = verification.range();
            HeightRange damaged = repair.findDamagedRange(verified.firstHeight());
            if (damaged == null || damaged.firstHeight() > verified.lastHeight()) {
                spares.discardUntil(verified.lastHeight());
                LOGGER.warn(
                        "Deleted copies of blocks that a member lacks, because they exceed the free space: first_height={} last_height={}",
                        verified.firstHeight(),
                        verified.lastHeight());
            }
        }
    }

    private void cancelVerification() {
        if (verification != null) {
            verification.result().cancel(/* mayInterruptIfRunning= */ false);
            verification = null;
        }
    }

    private void warnOfLowSpace(List<MemberStatus> members) {
        long usableBytes = spares.getUsableBytes();
        if (usableBytes < Math.max(LOW_SPACE_BYTES, FREE_SPACE_RATIO * sizeBytes)) {
            LOGGER.warn(
                    "Copies of blocks that a member lacks are filling the disk; start or replace that member, or add space:"
                            + " replicas={} spare_bytes={} usable_bytes={}",
                    members.stream()
                            .filter(member -> !member.getReporting() || member.getIncomplete())
                            .map(MemberStatus::getReplicaId)
                            .toList(),
                    sizeBytes,
                    usableBytes);
        }
    }

    /**
     * The copies wait for the repair of a damaged block only while the log holds it, and with it every later one. They do not wait for
     * the blocks that a state transfer has skipped.
     */
    private void skipMissingBlocks() {
        HeightRange missing = repair.findDamagedRange(coveredHeight + 1);
        if (missing != null && missing.firstHeight() == coveredHeight + 1) {
            long skippableHeight = Math.max(log.getDiscardedHeight(), repair.getSkippedHeight());
            coveredHeight = Math.clamp(skippableHeight, coveredHeight, missing.lastHeight());
        }
    }

    private void copyBlocks(long lastHeight) {
        List<ArchivedBlock> blocks = new ArrayList<>();
        long maxCount = Math.min(MAX_STEP_BLOCK_COUNT, lastHeight - coveredHeight);
        for (long bytes = 0; bytes < MAX_STEP_BYTES && blocks.size() < maxCount; ) {
            ArchivedBlock block = blockReader.apply(coveredHeight + 1 + blocks.size());
            if (block == null) {
                break;
            }
            blocks.add(block);
            bytes += block.getSerializedSize();
        }
        if (!blocks.isEmpty()) {
            spares.appendAll(coveredHeight + 1, blocks);
            coveredHeight += blocks.size();
        }
    }
}
