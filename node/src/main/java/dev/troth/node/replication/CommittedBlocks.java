package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The committed blocks that the log still holds. Any thread may read them and report the archived height. */
final class CommittedBlocks {
    private final NavigableMap<Long, LoggedBlock> blocks = new ConcurrentSkipListMap<>();
    private final AtomicLong archivedHeight = new AtomicLong();
    private final AtomicLong lastArchivedHeight = new AtomicLong();
    private volatile long discardedHeight;
    private volatile boolean operational = true;
    private long height;
    private long majorityArchivedHeight;

    @Nullable
    ByteString readBlock(long blockHeight) {
        LoggedBlock block = blocks.get(blockHeight);
        return block == null ? null : block.readData();
    }

    long getArchivedHeight() {
        return archivedHeight.get();
    }

    /** Is above {@link #getArchivedHeight} while the archive has a gap. */
    long getLastArchivedHeight() {
        return lastArchivedHeight.get();
    }

    void setArchivedHeight(long reported, long lastHeight) {
        lastArchivedHeight.accumulateAndGet(lastHeight, Math::max);
        archivedHeight.accumulateAndGet(reported, Math::max);
    }

    /** Returns the height that a majority of the voters have archived, by the leader's last count, or 0. */
    long getMajorityArchivedHeight() {
        return majorityArchivedHeight;
    }

    void setMajorityArchivedHeight(long reported) {
        majorityArchivedHeight = reported;
    }

    long getDiscardedHeight() {
        return discardedHeight;
    }

    boolean isOperational() {
        return operational;
    }

    void setOperational(boolean isOperational) {
        operational = isOperational;
    }

    long getHeight() {
        return height;
    }

    void append(LoggedBlock block) {
        if (block.getHeight() != height + 1) {
            throw new InvariantViolation("The block at height " + block.getHeight() + " follows height " + height);
        }
        blocks.put(++height, block);
    }

    /** Discards the blocks up to {@code lastDiscardedHeight}, and returns the others. */
    List<LoggedBlock> discardUntil(long lastDiscardedHeight) {
        discardedHeight = lastDiscardedHeight;
        blocks.headMap(lastDiscardedHeight, true).clear();
        return new ArrayList<>(blocks.values());
    }

    /** Continues from a snapshot at {@code snapshotHeight}, whose last blocks are {@code tail}. */
    void install(long snapshotHeight, List<LoggedBlock> tail) {
        tail.forEach(block -> blocks.put(block.getHeight(), block));
        height = snapshotHeight;
        discardUntil(snapshotHeight - tail.size());
    }
}
