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
    /** Bounds the blocks that {@link #setRetainedHeight} keeps, because a member that installs a snapshot holds them in its heap. */
    static final long MAX_RETAINED_BYTES = 64 << 20;

    private final NavigableMap<Long, LoggedBlock> blocks = new ConcurrentSkipListMap<>();
    private final AtomicLong archivedHeight = new AtomicLong();
    private final AtomicLong lastArchivedHeight = new AtomicLong();
    private volatile long discardedHeight;
    private volatile long retainedHeight = Long.MAX_VALUE;
    private volatile Eligibility eligibility = Eligibility.ELIGIBLE;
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

    void setRetainedHeight(long firstHeight) {
        retainedHeight = firstHeight;
    }

    /** Returns the height, at most {@code maxHeight}, up to which no block is retained. Beyond the byte limit, the oldest are not. */
    long computeDiscardableHeight(long maxHeight) {
        long discardableHeight = maxHeight;
        long retainedBytes = 0;
        for (LoggedBlock block : blocks.headMap(maxHeight, true).descendingMap().values()) {
            retainedBytes += block.getSize();
            if (block.getHeight() < retainedHeight || retainedBytes > MAX_RETAINED_BYTES) {
                break;
            }
            discardableHeight = block.getHeight() - 1;
        }
        return discardableHeight;
    }

    long getDiscardedHeight() {
        return discardedHeight;
    }

    Eligibility getEligibility() {
        return eligibility;
    }

    void setEligibility(Eligibility reported) {
        eligibility = reported;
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
