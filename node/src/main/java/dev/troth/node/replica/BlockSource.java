package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.node.replica.archive.ArchivedHistory;
import dev.troth.node.replica.archive.BlockTransferClient;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Yields committed blocks in height order: from this replica's archive after a restart, from the Raft log normally, and
 * from another replica when the log has moved on. Runs on the prepare executor.
 */
final class BlockSource {
    private static final int MAX_FETCH_BLOCK_COUNT = 1024;

    private final ArchivedHistory history;
    private final ReplicatedLog log;
    private final BlockTransferClient transfers;
    private final NavigableMap<Long, ArchivedBlock> fetchedBlocks = new TreeMap<>();
    private volatile long nextHeight;
    private volatile long committedHeight;
    private boolean keyHistoryLoaded;

    /** A committed block, with its certificate if that is already known. */
    record CommittedBlock(
            long height, ByteString inputs, @Nullable Certificate certificate) {}

    BlockSource(ArchivedHistory history, ReplicatedLog log, BlockTransferClient transfers) {
        this.history = history;
        this.log = log;
        this.transfers = transfers;
        this.nextHeight = history.getCertifiedHeight() + 1;
    }

    /** Any thread may call this, but only one at a time. */
    void onCommitted(long height) {
        if (height > committedHeight) {
            committedHeight = height;
        }
    }

    /** Thread-safe. */
    long getNextHeight() {
        return nextHeight;
    }

    /** Thread-safe. */
    long getCommittedHeight() {
        return committedHeight;
    }

    /** Returns the last height that is known to be committed. */
    long getAvailableHeight() {
        return Math.max(committedHeight, history.getArchiveHeight());
    }

    /** Continues after {@code height}. */
    void skipTo(long height) {
        nextHeight = height + 1;
        fetchedBlocks.headMap(nextHeight).clear();
    }

    void onFetchResponse(TransferResponse response) {
        long height = response.getRequest().getFirstHeight();
        for (ArchivedBlock block : response.getBlocksList()) {
            if (height >= nextHeight) {
                fetchedBlocks.put(height, block);
            }
            height++;
        }
    }

    /** Returns the next block, or null if it is not available yet. */
    @Nullable
    CommittedBlock takeNextBlock() {
        keyHistoryLoaded = keyHistoryLoaded || history.loadKeyHistory();
        CommittedBlock block = keyHistoryLoaded ? findBlock(nextHeight) : null;
        if (block != null) {
            nextHeight = block.height() + 1;
        }
        return block;
    }

    private @Nullable CommittedBlock findBlock(long height) {
        // A fetched block waits for the Raft log, so that an archive that is ahead of the log proves that the log was
        // cut.
        ArchivedBlock stored = height <= committedHeight ? fetchedBlocks.remove(height) : null;
        if (stored == null) {
            stored = history.fetchBlock(height);
        }
        if (stored != null) {
            return new CommittedBlock(
                    height, stored.getBlock(), stored.hasCertificate() ? stored.getCertificate() : null);
        }
        if (height > committedHeight) {
            return null;
        }
        ByteString inputs = log.readBlock(height);
        if (inputs == null) {
            transfers.request(TransferPurpose.TRANSFER_PURPOSE_EXECUTE, height, MAX_FETCH_BLOCK_COUNT);
            return null;
        }
        return new CommittedBlock(height, inputs, null);
    }
}
