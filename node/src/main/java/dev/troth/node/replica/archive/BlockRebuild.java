package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.ArchivedBlock;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** One execution of the history from block 1, in a scratch store, that computes a range of damaged blocks from their inputs. */
final class BlockRebuild {
    /** Of the inputs that wait for execution, and of the rebuilt blocks. */
    private static final long MAX_RETAINED_BYTES = 32 << 20;

    private final HeightRange range;
    private final Queue<ByteString> inputs = new ArrayDeque<>();
    private final Map<Long, ByteString> headerHashes = new ConcurrentHashMap<>();

    /** The last ones of the range. */
    private final NavigableMap<Long, RebuiltBlock> blocks = new ConcurrentSkipListMap<>();

    private long inputBytes;
    private long blockBytes;
    private long nextInputHeight;
    private long executedHeight;
    private long storedHeight;

    BlockRebuild(HeightRange range) {
        this.range = range;
        this.nextInputHeight = range.firstHeight();
    }

    HeightRange getRange() {
        return range;
    }

    long getNextInputHeight() {
        return nextInputHeight;
    }

    /** Inputs are collected before the execution, because the Raft logs may discard them meanwhile. */
    boolean needsInputs() {
        return nextInputHeight <= range.lastHeight() && inputBytes < MAX_RETAINED_BYTES;
    }

    void addInputs(long height, ByteString bytes) {
        if (height == nextInputHeight && needsInputs()) {
            inputs.add(bytes);
            inputBytes += bytes.size();
            nextInputHeight++;
        }
    }

    boolean isExecuted() {
        return executedHeight == range.lastHeight();
    }

    /** Returns null if the next block's inputs are not available. */
    @Nullable
    SealedBlock executeNextBlock(ArchivedHistory history, BlockExecutor executor, StateStore store) {
        long height = executedHeight + 1;
        ByteString bytes = height < range.firstHeight() ? readInputs(history, height) : inputs.poll();
        if (bytes == null) {
            return null;
        }
        SealedBlock sealed = executor.seal(executor.execute(executor.prepare(height, bytes, storedHeight)));
        executedHeight = height;
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            store.write(checkpoint.getRows());
            storedHeight = height;
        }
        if (height >= range.firstHeight()) {
            inputBytes -= bytes.size();
            retainBlock(sealed);
        }
        return sealed;
    }

    /** Thread-safe. */
    @Nullable
    ByteString findHeaderHash(long height) {
        return headerHashes.get(height);
    }

    /** Returns the retained blocks by height, in a thread-safe map. The caller may remove them. */
    NavigableMap<Long, RebuiltBlock> getBlocks() {
        return blocks;
    }

    private void retainBlock(SealedBlock sealed) {
        headerHashes.put(sealed.getHeight(), Hashes.hashHeader(sealed.getHeaderBytes()));
        while (blockBytes > MAX_RETAINED_BYTES) {
            blockBytes -=
                    Objects.requireNonNull(blocks.pollFirstEntry()).getValue().getSerializedSize();
        }
        var block = new RebuiltBlock(sealed);
        blocks.put(sealed.getHeight(), block);
        blockBytes += block.getSerializedSize();
    }

    private static @Nullable ByteString readInputs(ArchivedHistory history, long height) {
        ArchivedBlock block = history.fetchBlock(height);
        return block == null ? null : block.getBlock();
    }
}
