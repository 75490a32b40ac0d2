package dev.troth.node.replica;

import dev.troth.core.block.ChainState;
import dev.troth.core.block.PreparationPrefetcher;
import dev.troth.node.replica.BlockSource.CommittedBlock;
import dev.troth.node.transfer.StateTransfer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * While the store reads the history from other replicas, takes all available blocks from a {@link BlockSource} at once, and prefetches
 * their rows together. The blocks that arrive during one round trip then need only one more. Runs on the prepare executor.
 */
final class BlockReadAhead {
    private static final int MAX_BLOCK_COUNT = 4_096;

    /** The names in this many bytes fit into the store's cache of remote rows. */
    private static final long MAX_INPUT_BYTES = 2 << 20;

    private final BlockSource source;
    private final StateTransfer transfer;
    private final Deque<CommittedBlock> blocks = new ArrayDeque<>();
    private @Nullable PreparationPrefetcher prefetcher;

    BlockReadAhead(BlockSource source, StateTransfer transfer) {
        this.source = source;
        this.transfer = transfer;
    }

    /** Call it before any block that follows the installed checkpoint is taken. */
    void onStateInstalled(ChainState state) {
        prefetcher = new PreparationPrefetcher(state, transfer.getStore());
    }

    /** As {@link BlockSource#takeNextBlock}. */
    @Nullable
    CommittedBlock takeNextBlock() {
        if (!transfer.isCopyingHistory()) {
            prefetcher = null;
        }
        if (blocks.isEmpty() && prefetcher != null) {
            takeAvailableBlocks();
            prefetcher.prefetchRows(blocks.stream().map(CommittedBlock::inputs).toList());
            return blocks.poll();
        }
        return blocks.isEmpty() ? source.takeNextBlock() : blocks.remove();
    }

    private void takeAvailableBlocks() {
        long inputBytes = 0;
        while (blocks.size() < MAX_BLOCK_COUNT && inputBytes < MAX_INPUT_BYTES) {
            CommittedBlock block = source.takeNextBlock();
            if (block == null) {
                return;
            }
            blocks.add(block);
            inputBytes += block.inputs().size();
        }
    }
}
