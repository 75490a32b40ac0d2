package dev.troth.node.replica.archive;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.node.replica.certification.BlockSigner;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockSignature;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the blocks that no replica has intact, from the inputs in a Raft log. A replica that asks for one gets its header, and
 * signs it in {@link CertificateRecovery}. A block of an ended key epoch that no majority signs again is linked to the
 * next block's certificate, once rules version 4 is active.
 */
public final class BlockRebuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockRebuilder.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final Duration SIGNING_INTERVAL = Duration.ofSeconds(1);

    /** A replica with an intact copy may be restarting. */
    private static final Duration START_DELAY = Duration.ofSeconds(30);

    /** New signatures are preferred, because peers and release 0.3.0 accept no linked certificate. */
    private static final Duration LINK_DELAY = Duration.ofSeconds(10);

    /** The certificates of a range grow with the square of its length. */
    private static final int MAX_LATER_HEADER_COUNT = 2_048;

    private final Environment environment;
    private final ArchivedHistory history;
    private final ArchiveRepair repair;
    private final ReplicatedLog log;
    private final BlockTransferClient transfers;
    private final BlockSigner signer;
    private final long maxChargedBytes;
    private final Supplier<SerialExecutor> executor;
    private final AtomicBoolean active = new AtomicBoolean();
    private volatile long liveChargedBytes;
    private volatile @Nullable BlockRebuild current;

    /** Its last header is known to be part of the certified history, and so are all others. */
    private volatile @Nullable BlockRebuild verified;

    /** {@code maxChargedBytes} limits the memory of the replica's state and the scratch state together. */
    public BlockRebuilder(
            Environment environment,
            ArchivedHistory history,
            ArchiveRepair repair,
            ReplicatedLog log,
            BlockTransferClient transfers,
            BlockSigner signer,
            long maxChargedBytes) {
        this.environment = environment;
        this.history = history;
        this.repair = repair;
        this.log = log;
        this.transfers = transfers;
        this.signer = signer;
        this.maxChargedBytes = maxChargedBytes;
        this.executor = Suppliers.memoize(() -> environment.createExecutor("rebuild"));
    }

    public void setLiveChargedBytes(long bytes) {
        liveChargedBytes = bytes;
    }

    /** Call it whenever every connected replica has lacked a damaged block. Thread-safe. */
    public void onRepairFailed() {
        HeightRange range = repair.findFirstDamagedRange();
        if (range != null && range.firstHeight() <= history.getCertifiedHeight() && !active.getAndSet(true)) {
            var rebuild = new BlockRebuild(
                    new HeightRange(range.firstHeight(), Math.min(range.lastHeight(), history.getCertifiedHeight())));
            current = rebuild;
            executor.get().execute(() -> readLoggedInputs(rebuild));
            executor.get().schedule(START_DELAY, () -> startExecution(rebuild));
        }
    }

    /** Thread-safe. */
    public void onFetchResponse(TransferResponse response) {
        BlockRebuild rebuild = current;
        if (rebuild != null) {
            executor.get().execute(() -> {
                long height = response.getRequest().getFirstHeight();
                for (ArchivedBlock block : response.getBlocksList()) {
                    rebuild.addInputs(height++, block.getBlock());
                }
            });
        }
    }

    /** Returns the hash of a rebuilt header of the certified history, or null. Thread-safe. */
    @Nullable
    ByteString findHeaderHash(long height) {
        BlockRebuild rebuild = verified;
        return rebuild == null ? null : rebuild.findHeaderHash(height);
    }

    /** Returns consecutive headers of the rebuilt blocks that wait for signatures. Thread-safe. */
    List<ByteString> listPendingHeaders(long firstHeight, int maxCount) {
        BlockRebuild rebuild = verified;
        return rebuild == null
                ? List.of()
                : LongStream.range(firstHeight, firstHeight + maxCount)
                        .mapToObj(rebuild.getBlocks()::get)
                        .takeWhile(Objects::nonNull)
                        .map(RebuiltBlock::getHeaderBytes)
                        .toList();
    }

    /** Thread-safe. */
    public void onSignature(BlockSignature message) {
        BlockRebuild rebuild = verified;
        RebuiltBlock block = rebuild == null ? null : rebuild.getBlocks().get(message.getHeight());
        if (block != null) {
            executor.get().execute(() -> addSignature(message.getHeight(), block, message.getSignature()));
        }
    }

    private void addSignature(long height, RebuiltBlock block, @Nullable ReplicaSignature signature) {
        ArchivedBlock certified = signature == null ? null : block.addSignature(signature);
        if (certified != null) {
            repair.repairRun(height, List.of(certified), "its execution, with new signatures");
        }
    }

    private void readLoggedInputs(BlockRebuild rebuild) {
        while (rebuild.needsInputs()
                && rebuild.getNextInputHeight() <= log.getStatus().committedHeight()) {
            ByteString bytes = log.readBlock(rebuild.getNextInputHeight());
            if (bytes == null) {
                return;
            }
            rebuild.addInputs(rebuild.getNextInputHeight(), bytes);
        }
    }

    /** Returns false while it waits for another replica. */
    private boolean collectInputs(BlockRebuild rebuild) {
        readLoggedInputs(rebuild);
        if (rebuild.needsInputs()) {
            long height = rebuild.getNextInputHeight();
            transfers.request(
                    TransferPurpose.TRANSFER_PURPOSE_EXECUTE,
                    height,
                    Math.clamp(rebuild.getRange().lastHeight() - height + 1, 1, Integer.MAX_VALUE));
        }
        return !rebuild.needsInputs();
    }

    private void startExecution(BlockRebuild rebuild) {
        HeightRange range = rebuild.getRange();
        // More damage may have been found since.
        if (!isNeeded(rebuild) || history.findHeaderHash(range.lastHeight()) == null) {
            endRebuild();
        } else if (!collectInputs(rebuild)) {
            executor.get().schedule(RETRY_INTERVAL, () -> startExecution(rebuild));
        } else {
            LOGGER.warn(
                    "Executing the history to rebuild blocks that no replica has: first_height={} last_height={}",
                    range.firstHeight(),
                    range.lastHeight());
            StateStore store = environment.createScratchStore();
            continueExecution(rebuild, BlockExecutor.load(store), store);
        }
    }

    private void continueExecution(BlockRebuild rebuild, BlockExecutor blockExecutor, StateStore store) {
        if (!isNeeded(rebuild)) {
            environment.deleteScratchStore(store);
            endRebuild();
            return;
        }
        SealedBlock sealed = rebuild.executeNextBlock(history, blockExecutor, store);
        if (rebuild.isExecuted()) {
            environment.deleteScratchStore(store);
            verifyLastHeader(rebuild);
        } else if (sealed == null) {
            collectInputs(rebuild);
            executor.get().schedule(RETRY_INTERVAL, () -> continueExecution(rebuild, blockExecutor, store));
        } else if (sealed.getOutput().chargedBytes() + liveChargedBytes > maxChargedBytes) {
            environment.deleteScratchStore(store);
            LOGGER.error(
                    "Cannot rebuild the block at height={}: the heap does not hold a second state",
                    rebuild.getRange().firstHeight());
            endRebuild();
        } else {
            executor.get().execute(() -> continueExecution(rebuild, blockExecutor, store));
        }
    }

    private void verifyLastHeader(BlockRebuild rebuild) {
        long height = rebuild.getRange().lastHeight();
        if (Objects.equals(rebuild.findHeaderHash(height), history.findHeaderHash(height))) {
            verified = rebuild;
            rebuild.getBlocks()
                    .forEach((blockHeight, block) -> addSignature(
                            blockHeight, block, signer.signHeader(block.getKeySet(), block.getHeaderBytes())));
            linkOnceRepairStops(rebuild, -1, Duration.ZERO);
        } else {
            LOGGER.error("The rebuilt header at height={} is not linked to the certified history", height);
            endRebuild();
        }
    }

    private void linkOnceRepairStops(BlockRebuild rebuild, int previousDamagedCount, Duration previousStall) {
        int damagedCount = repair.getDamagedCount();
        Duration stall = damagedCount == previousDamagedCount ? previousStall.plus(SIGNING_INTERVAL) : Duration.ZERO;
        if (stall.compareTo(LINK_DELAY) < 0) {
            // The other replica needs the signature of the first damaged block before any other.
            repair.restartRequests();
        } else {
            rebuild.getBlocks()
                    .descendingMap()
                    .entrySet()
                    .removeIf(entry -> linkBlock(entry.getKey(), entry.getValue()));
        }
        if (isNeeded(rebuild) && !rebuild.getBlocks().isEmpty()) {
            executor.get().schedule(SIGNING_INTERVAL, () -> linkOnceRepairStops(rebuild, damagedCount, stall));
        } else {
            endRebuild();
        }
    }

    /** Returns whether the block at {@code height} is intact afterwards. */
    private boolean linkBlock(long height, RebuiltBlock block) {
        if (history.findBlock(height) != null) {
            return true;
        }
        ChainState state = Objects.requireNonNull(history.getChainState());
        // Before version 4, the replica may return to release 0.3.0, which rejects a linked certificate.
        if (!state.getRules().includes(Rules.VERSION_4)) {
            return false;
        }
        // The current keys exist, so the signatures come once a majority is connected. And only the end of an epoch
        // guarantees each stream a later batch, with which a slice can end.
        if (block.getKeySet().getEpoch() == state.getKeySet().getEpoch()) {
            return false;
        }
        ArchivedBlock next = height < history.getCertifiedHeight() ? history.findBlock(height + 1) : null;
        if (next == null
                || next.getCertificate().getLaterHeadersCount() >= MAX_LATER_HEADER_COUNT
                || block.isEpochEnd()) {
            return false;
        }
        repair.repairRun(
                height,
                List.of(block.linkToCertificate(next.getCertificate())),
                "its execution, with a linked certificate");
        return true;
    }

    private boolean isNeeded(BlockRebuild rebuild) {
        HeightRange damaged = repair.findFirstDamagedRange();
        return damaged != null
                && damaged.firstHeight() >= rebuild.getRange().firstHeight()
                && damaged.firstHeight() <= rebuild.getRange().lastHeight();
    }

    private void endRebuild() {
        current = null;
        verified = null;
        active.set(false);
    }
}
