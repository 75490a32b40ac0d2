package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An organization's certified blocks by height, from 1. Any thread may call any method, and neither a read nor a sync
 * delays an append, except at a segment boundary or in a damaged segment.
 *
 * <p>A segment is synced before its successor is created, so only the last one can have a torn tail, and opening scans
 * no other.
 */
public final class BlockArchive implements AutoCloseable {
    /** The archive's subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = "archive";

    /** Blocks share a record until it has this many bytes, uncompressed. Reading one block decompresses all of them. */
    public static final int FULL_RECORD_SIZE = 32 << 10;

    private static final int BLOCKS_PER_SEGMENT = 16_384;

    private final Disk disk;
    private final int blocksPerSegment;
    private final RecordWriter writer = new RecordWriter();

    private final SealedSegments sealed;
    /** Guards {@code tailFile} against being closed during a sync. Taken after the monitor of this object. */
    private final Object syncLock = new Object();

    /** Null if the archive is read-only or closed. */
    private @Nullable DiskFile tailFile;

    private long tailEndPosition;
    private volatile SegmentIndex tailIndex;
    private volatile long height;
    private volatile long syncedHeight;

    BlockArchive(Disk disk, int blocksPerSegment, boolean writable) {
        this.disk = disk;
        this.blocksPerSegment = blocksPerSegment;
        Segment tail = Segment.fromHeight(1, blocksPerSegment);
        List<String> fileNames = disk.listFiles();
        for (String name : fileNames) {
            tail = Objects.requireNonNullElse(Segment.fromLogName(name, blocksPerSegment), tail);
        }
        sealed = new SealedSegments(disk, fileNames, blocksPerSegment, writable);
        sealed.addSegments(1, tail);
        tailIndex = new SegmentIndex(tail, List.of());
        if (fileNames.contains(tail.getLogName())) {
            try (DiskFile file = disk.open(tail.getLogName())) {
                TailRecovery recovery = TailRecovery.scan(file, tail);
                tailIndex = recovery.index();
                height = recovery.height();
                tailEndPosition = recovery.endPosition();
            }
        }
        if (writable) {
            DiskFile file = disk.open(tail.getLogName());
            file.truncate(tailEndPosition);
            // A process that crashed may have left blocks that are readable and not yet durable.
            file.sync();
            disk.syncDirectory();
            tailFile = file;
            syncedHeight = height;
        }
    }

    /** Opens the archive for its one writer, and truncates a torn tail. */
    public static BlockArchive open(Disk disk) {
        return new BlockArchive(disk, BLOCKS_PER_SEGMENT, true);
    }

    /** Opens the blocks that are complete now, and changes no file. It is safe beside a running writer. */
    public static BlockArchive openReadOnly(Disk disk) {
        return new BlockArchive(disk, BLOCKS_PER_SEGMENT, false);
    }

    /** Returns the height of the last block, or 0. */
    public long getHeight() {
        return height;
    }

    /** Returns the height up to which the blocks are durable. */
    public long getSyncedHeight() {
        return syncedHeight;
    }

    /** Appends the block at the next height. It is durable after {@link #sync}. */
    public void append(ArchivedBlock block) {
        appendAll(List.of(block));
    }

    /** Appends blocks at the next heights. Small ones share a record, and so take less space and fewer writes. */
    public synchronized void appendAll(List<ArchivedBlock> blocks) {
        for (int start = 0; start < blocks.size(); ) {
            moveTailTo(height + 1);
            List<ArchivedBlock> recordBlocks = RecordWriter.selectRecordBlocks(
                    tailIndex.getSegment(), height + 1, blocks.subList(start, blocks.size()));
            appendToTail(height + 1, recordBlocks);
            height += recordBlocks.size();
            start += recordBlocks.size();
        }
    }

    /** Makes every block appended before this call durable. */
    public void sync() {
        synchronized (syncLock) {
            long appendedHeight = height;
            getTailFile().sync();
            syncedHeight = appendedHeight;
        }
    }

    /**
     * Raises the height to {@code certifiedHeight} if it is lower, for a caller whose state is ahead of the archive.
     * The blocks in between are missing, and read as corrupt, until they are repaired. Call it again after each {@link #open}.
     */
    public synchronized void advanceTo(long certifiedHeight) {
        if (certifiedHeight > height) {
            moveTailTo(certifiedHeight);
            height = certifiedHeight;
            sync();
        }
    }

    /** Returns the block at {@code blockHeight}, or throws {@link CorruptBlockException}. */
    public ArchivedBlock read(long blockHeight) {
        return readRecord(blockHeight, RecordPayload::decodeBlock);
    }

    /**
     * Returns the heights from {@code firstHeight} to {@code lastHeight} whose blocks contain the ASCII string {@code text}
     * anywhere. It parses and hashes nothing. Throws {@link CorruptBlockException}.
     */
    public List<Long> searchBlocks(long firstHeight, long lastHeight, String text) {
        List<Long> heights = new ArrayList<>();
        for (long next = firstHeight; next <= lastHeight; ) {
            List<Boolean> matches =
                    readRecord(next, (payload, index) -> RecordPayload.matchBlocks(payload, index, text));
            for (int index = 0; index < matches.size() && next <= lastHeight; index++, next++) {
                if (matches.get(index)) {
                    heights.add(next);
                }
            }
        }
        return heights;
    }

    /** Returns how many blocks up to the height have no record. A block whose record is corrupt does not count. */
    public long getMissingCount() {
        // In this order, a concurrent append or change of the tail hides no block.
        long maxHeight = height;
        return tailIndex.countMissing(maxHeight) + sealed.getMissingCount();
    }

    public boolean isMissing(long blockHeight) {
        Segment segment = getSegment(blockHeight);
        SegmentIndex tail = tailIndex;
        return segment.equals(tail.getSegment())
                ? !tail.hasRecord(blockHeight)
                : sealed.isMissing(segment, blockHeight);
    }

    /** Returns the last consecutive missing blocks of one segment, up to {@code maxHeight}, or null. */
    public @Nullable HeightRange findLastMissing(long maxHeight) {
        long lastHeight = Math.min(maxHeight, height);
        HeightRange range = tailIndex.findLastMissing(lastHeight);
        return range != null ? range : sealed.findLastMissing(lastHeight);
    }

    /** Durably replaces lost blocks. The caller has verified {@code blocks}; see {@link ArchivedBlocks#verifyContent}. */
    public void repair(long firstHeight, List<ArchivedBlock> blocks) {
        for (int start = 0; start < blocks.size(); ) {
            long startHeight = firstHeight + start;
            Segment segment = getSegment(startHeight);
            int end = Math.min(blocks.size(), start + blocksPerSegment - segment.getSlot(startHeight));
            if (!tryRepairTail(segment, startHeight, blocks.subList(start, end))) {
                sealed.repairBlocks(segment, startHeight, syncedHeight, blocks.subList(start, end));
            }
            start = end;
        }
    }

    /** Reopens the last segment if its file was deleted or truncated, which no write reports. The lost blocks become missing. */
    public synchronized void checkTailFile() {
        Segment tail = tailIndex.getSegment();
        DiskFile file = disk.open(tail.getLogName());
        if (file.getSize() == tailEndPosition) {
            file.close();
            return;
        }
        synchronized (syncLock) {
            replaceTail(file, Records.buildIndex(file, tail));
        }
    }

    @Override
    public synchronized void close() {
        synchronized (syncLock) {
            if (tailFile != null) {
                tailFile.close();
                tailFile = null;
            }
        }
    }

    private <T> T readRecord(long blockHeight, RecordPayload.Decoder<T> decoder) {
        Segment segment = getSegment(blockHeight);
        SegmentIndex tail = tailIndex;
        T result;
        if (segment.equals(tail.getSegment())) {
            // A handle of its own keeps an interrupted reader from closing the writer's channel.
            try (DiskFile file = disk.open(segment.getLogName())) {
                result = Records.read(file, tail.getPosition(blockHeight), blockHeight, decoder);
            }
        } else {
            result = sealed.readRecord(segment, blockHeight, decoder);
        }
        if (result == null) {
            throw new CorruptBlockException(blockHeight);
        }
        return result;
    }

    /** Returns false if {@code segment} is not the last one. */
    private synchronized boolean tryRepairTail(Segment segment, long firstHeight, List<ArchivedBlock> blocks) {
        if (!segment.equals(tailIndex.getSegment())) {
            return false;
        }
        // Recovery must not truncate a torn record that precedes the repair, so none may be unsynced.
        sync();
        writer.writeRepair(getTailFile(), tailIndex, firstHeight, syncedHeight, blocks);
        tailEndPosition = getTailFile().getSize();
        return true;
    }

    private void appendToTail(long firstHeight, List<ArchivedBlock> blocks) {
        RecordHeader header = writer.write(getTailFile(), tailEndPosition, firstHeight, syncedHeight, blocks);
        tailIndex.add(header);
        tailEndPosition = header.getEndPosition();
    }

    private void moveTailTo(long blockHeight) {
        if (tailIndex.getSegment().containsHeight(blockHeight)) {
            return;
        }
        Segment next = Segment.fromHeight(blockHeight, blocksPerSegment);
        synchronized (syncLock) {
            sync();
            sealed.sealSegment(tailIndex);
            sealed.addSegments(tailIndex.getSegment().firstHeight() + blocksPerSegment, next);
            replaceTail(disk.open(next.getLogName()), new SegmentIndex(next, List.of()));
        }
    }

    private void replaceTail(DiskFile file, SegmentIndex index) {
        disk.syncDirectory();
        getTailFile().close();
        tailFile = file;
        tailEndPosition = file.getSize();
        tailIndex = index;
    }

    private DiskFile getTailFile() {
        if (tailFile == null) {
            throw new IllegalStateException("the archive is read-only or closed");
        }
        return tailFile;
    }

    private Segment getSegment(long blockHeight) {
        if (blockHeight < 1 || blockHeight > height) {
            throw new IllegalArgumentException(
                    "height " + blockHeight + " is outside the archive's range 1 to " + height);
        }
        return Segment.fromHeight(blockHeight, blocksPerSegment);
    }
}
