package dev.troth.node.replica.archive;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.store.StoreException;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes certified blocks to the archive and reads them back. The Raft
 * log holds a block until the archive has synced it, so neither the write nor the sync delays the block's results.
 */
public final class ArchivedHistory implements BlockHistory {
    private record QueuedBlock(long height, ArchivedBlock block, Runnable onWritten) {}

    /** Gets the heights that survive power loss: up to which the archive has no gap, and of its last block. */
    public interface DurabilityListener {
        void onDurable(long completeHeight, long lastHeight);
    }

    private static final Duration SYNC_INTERVAL = Duration.ofMillis(250);
    private static final int RECENT_CERTIFICATE_COUNT = 2048;

    private final BlockArchive archive;
    private final SerialExecutor executor;
    private final Supplier<Executor> storeExecutor;
    private final ArchiveRepair repair;
    private final DurabilityListener onDurable;
    private final Map<Long, ArchivedBlock> unwrittenBlocks = new ConcurrentHashMap<>();
    private final Map<Long, Certificate> recentCertificates = new ConcurrentHashMap<>();
    private final Map<Long, Certificate> epochEndCertificates = new ConcurrentHashMap<>();
    private volatile @Nullable ChainState chainState;

    private final BlockingQueue<QueuedBlock> queuedBlocks = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    // The archive executor's state.
    private long durableHeight = -1;

    /** {@code onDurable} is called on {@code executor}, and {@code storeExecutorFactory} at the first read of an offloaded block. */
    public ArchivedHistory(
            BlockArchive archive,
            SerialExecutor executor,
            Supplier<Executor> storeExecutorFactory,
            ArchiveRepair repair,
            @Nullable ChainState loadedState,
            DurabilityListener onDurable) {
        this.archive = archive;
        this.executor = executor;
        this.storeExecutor = Suppliers.memoize(storeExecutorFactory::get);
        this.repair = repair;
        this.chainState = loadedState;
        this.onDurable = onDurable;
    }

    public void start() {
        // The archive may have lost blocks that the checkpoint covers.
        archive.advanceTo(getCertifiedHeight());
        executor.repeat(SYNC_INTERVAL, this::sync);
    }

    /**
     * Called on the publish executor. {@code onWritten} runs on the archive executor, once there are enough blocks for a
     * record or at the next sync.
     */
    public void append(CertifiedBlock block, Runnable onWritten) {
        long height = block.height();
        unwrittenBlocks.put(height, block.archived());
        recentCertificates.put(height, block.certificate());
        recentCertificates.remove(height - RECENT_CERTIFICATE_COUNT);
        if (block.sealed().getHeader().hasNextKeySet()) {
            epochEndCertificates.put(height, block.certificate());
        }
        chainState = block.sealed().getChainState();
        QueuedBlock queued = new QueuedBlock(height, block.archived(), onWritten);
        queuedBlocks.add(queued);
        // A short task for each block would make the pool run the long ones on the publishing thread too.
        if (queuedBytes.addAndGet(queued.block().getSerializedSize()) >= BlockArchive.FULL_RECORD_SIZE) {
            queuedBytes.set(0);
            executor.execute(this::writeQueuedBlocks);
        }
    }

    /** Makes the block that {@link #append} will get next durable, then runs {@code onStored} on the archive executor. */
    void storeBeforePublishing(long height, ArchivedBlock block, Runnable onStored) {
        executor.execute(() -> {
            queuedBlocks.add(new QueuedBlock(height, block, () -> {}));
            sync();
            onStored.run();
        });
    }

    /** Makes every appended block durable. Call it on the archive executor. */
    public void sync() {
        writeQueuedBlocks();
        long height = archive.getHeight();
        if (height > durableHeight) {
            archive.sync();
            durableHeight = height;
        }
        archive.forgetFilledGap();
        onDurable.onDurable(archive.getCompleteHeight(), height);
    }

    /** Loads the organization's own key history, which every receipt needs. Returns false while a part is damaged. */
    public boolean loadKeyHistory() {
        ChainState state = chainState;
        return state == null
                || state.getEpochEndHeights().stream().allMatch(height -> findEpochEndCertificate(height) != null);
    }

    @Override
    public long getDurableHeight() {
        return archive.getCompleteHeight();
    }

    public long getArchiveHeight() {
        return archive.getHeight();
    }

    /** Returns whether a block that a state transfer has skipped is still missing. */
    public boolean lacksSkippedBlocks() {
        return archive.getSkippedHeight() > 0;
    }

    /** Leaves the blocks up to {@code height} to the repair. Call it on the archive executor. */
    public void skipTo(long height) {
        archive.skipTo(height);
    }

    /** Continues from an installed checkpoint. {@code keyHistory} is verified, and starts at epoch 0. */
    public void installState(ChainState state, List<Certificate> keyHistory) {
        for (int epoch = 0; epoch < state.getEpochEndHeights().size(); epoch++) {
            epochEndCertificates.put(state.getEpochEndHeights().get(epoch), Certificates.copy(keyHistory.get(epoch)));
        }
        chainState = state;
    }

    /** Returns whether a scrub has found that the hash chain does not lead from {@code height} to the last block. */
    boolean precedesBrokenLink(long height) {
        return height < archive.getUnlinkedHeight();
    }

    boolean hasBlock(long height) {
        return height >= 1 && (unwrittenBlocks.containsKey(height) || height <= archive.getHeight());
    }

    @Nullable
    Certificate findRecentCertificate(long height) {
        return recentCertificates.get(height);
    }

    @Override
    public long getCertifiedHeight() {
        ChainState state = chainState;
        return state == null ? 0 : state.getHeight();
    }

    @Override
    public @Nullable ChainState getChainState() {
        return chainState;
    }

    @Override
    public ArchivedBlock readBlock(long height) {
        ArchivedBlock block = findBlock(height);
        if (block != null) {
            return block;
        }
        if (!isOffloaded(height)) {
            throw createUnavailableError(height);
        }
        try {
            return archive.read(height);
        } catch (StoreException exception) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, String.valueOf(exception.getMessage()));
        } catch (CorruptBlockException _) {
            throw createUnavailableError(height);
        }
    }

    /** As {@link #findBlock}, but it also reads an offloaded block, and can then block on the history stores. */
    public @Nullable ArchivedBlock fetchBlock(long height) {
        try {
            return isOffloaded(height) ? readBlock(height) : findBlock(height);
        } catch (ApiException _) {
            return null;
        }
    }

    @Override
    public boolean isOffloaded(long height) {
        return archive.isOffloaded(height);
    }

    @Override
    public Executor selectExecutor(long height, Executor localExecutor) {
        return isOffloaded(height) ? storeExecutor.get() : localExecutor;
    }

    @Override
    public List<Certificate> getKeyHistory(String organizationId) {
        ChainState state = chainState;
        if (state == null) {
            return List.of();
        }
        if (!organizationId.equals(state.getOrganizationId())) {
            return state.getInboxState().getKeyHistory(organizationId);
        }
        // Signature sets differ between replicas, so the state holds only the heights of its own certificates.
        return state.getEpochEndHeights().stream()
                .map(height -> epochEndCertificates.computeIfAbsent(
                        height, _ -> Certificates.copy(readBlock(height).getCertificate())))
                .toList();
    }

    /** Returns null if the block is missing, damaged or only in the history stores. */
    public @Nullable ArchivedBlock findBlock(long height) {
        ArchivedBlock unwritten = unwrittenBlocks.get(height);
        if (unwritten != null || !hasBlock(height)) {
            return unwritten;
        }
        return repair.readOrReport(height);
    }

    @Nullable
    BlockHeader findHeader(long height) {
        ArchivedBlock block = findBlock(height);
        return block == null ? null : Certificates.getTrustedHeader(block.getCertificate());
    }

    /** Returns the hash of the certified header at {@code height} without reading that block, or null. */
    @Nullable
    ByteString findHeaderHash(long height) {
        ChainState state = chainState;
        if (state != null && height == state.getHeight()) {
            return state.getHeaderHash();
        }
        BlockHeader next = findHeader(height + 1);
        return next == null ? null : next.getPreviousHash();
    }

    /** Returns null if {@code epoch} has not begun here, or the block that begins it is missing. */
    @Nullable
    KeySet findKeySet(KeySet initialKeySet, long epoch) {
        ChainState state = chainState;
        if (epoch == 0) {
            return initialKeySet;
        }
        if (state == null || Long.compareUnsigned(epoch, state.getKeySet().getEpoch()) > 0) {
            return null;
        }
        if (epoch == state.getKeySet().getEpoch()) {
            return state.getKeySet();
        }
        Certificate epochEnd =
                findEpochEndCertificate(state.getEpochEndHeights().get(Math.toIntExact(epoch - 1)));
        return epochEnd == null ? null : Certificates.getTrustedHeader(epochEnd).getNextKeySet();
    }

    private void writeQueuedBlocks() {
        queuedBytes.set(0);
        List<QueuedBlock> written = new ArrayList<>();
        queuedBlocks.drainTo(written);
        // After a restart, the blocks between the checkpoint and the end of the archive are already there.
        written.stream()
                .filter(queued -> queued.height() <= archive.getHeight() && !isOffloaded(queued.height()))
                .forEach(queued -> repair.replaceIfDifferent(queued.height(), queued.block()));
        archive.appendAll(written.stream()
                .filter(queued -> queued.height() > archive.getHeight())
                .map(QueuedBlock::block)
                .toList());
        for (QueuedBlock queued : written) {
            unwrittenBlocks.remove(queued.height());
            queued.onWritten().run();
        }
    }

    private @Nullable Certificate findEpochEndCertificate(long height) {
        return epochEndCertificates.computeIfAbsent(height, _ -> {
            ArchivedBlock block = findBlock(height);
            return block == null ? null : Certificates.copy(block.getCertificate());
        });
    }

    private static RuntimeException createUnavailableError(long height) {
        return ApiErrors.createException(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "this replica's copy of the block at height=" + height + " is missing or damaged; try another replica");
    }
}
