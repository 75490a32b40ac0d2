package dev.troth.ledger.archive;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

    /** Opening a file creates it, so readers look here first. */
    private final Set<String> fileNames = ConcurrentHashMap.newKeySet();

    /** Guards {@code tailFile} against being closed during a sync. Taken after the monitor of this object. */
    private final Object syncLock = new Object();

    /** Null if the archive is read-only or closed. */
    private @Nullable DiskFile tailFile;

    private long tailEndPosition;
    private volatile SegmentIndex tailIndex;
    private volatile long height;
    private volatile long syncedHeight;

    /** The last full segment whose index had to be rebuilt. */
    private @Nullable SegmentIndex rebuiltIndex;

    BlockArchive(Disk disk, int blocksPerSegment, boolean writable) {
        this.disk = disk;
        this.blocksPerSegment = blocksPerSegment;
        Segment tail = Segment.fromHeight(1, blocksPerSegment);
        for (String name : disk.listFiles()) {
            fileNames.add(name);
            tail = Objects.requireNonNullElse(Segment.fromLogName(name, blocksPerSegment), tail);
        }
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
            DiskFile file = createFile(tail.getLogName());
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
            List<ArchivedBlock> recordBlocks = selectRecordBlocks(blocks.subList(start, blocks.size()));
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
     * Raises the height to {@code certifiedHeight} if it is lower, for a caller that knows that the archive has lost its
     * last blocks. They read as corrupt until they are repaired. Call it again after each {@link #open}.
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
        Segment segment = getSegment(blockHeight);
        ArchivedBlock block = null;
        if (fileNames.contains(segment.getLogName())) {
            // A handle of its own keeps an interrupted reader from closing the writer's channel.
            try (DiskFile file = disk.open(segment.getLogName())) {
                block = readFromSegment(file, segment, blockHeight);
            }
        }
        if (block == null) {
            throw new CorruptBlockException(blockHeight);
        }
        return block;
    }

    /** Durably replaces a lost block. The caller has verified {@code block}; see {@link ArchivedBlocks#verifyContent}. */
    public synchronized void repair(long blockHeight, ArchivedBlock block) {
        Segment segment = getSegment(blockHeight);
        checkHeight(block, blockHeight);
        // Recovery must not truncate a torn record that precedes the repair, so none may be unsynced.
        sync();
        if (segment.equals(tailIndex.getSegment())) {
            appendToTail(blockHeight, List.of(block));
            sync();
            return;
        }
        try (DiskFile file = createFile(segment.getLogName())) {
            SegmentIndex index = rebuildIndex(file, segment);
            index.add(writer.write(file, file.getSize(), blockHeight, syncedHeight, List.of(block)));
            file.sync();
            writeIndex(index);
            disk.syncDirectory();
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

    private @Nullable ArchivedBlock readFromSegment(DiskFile file, Segment segment, long blockHeight) {
        SegmentIndex tail = tailIndex;
        if (segment.equals(tail.getSegment())) {
            return Records.read(file, tail.getPosition(blockHeight), blockHeight);
        }
        if (fileNames.contains(segment.getIndexName())) {
            try (DiskFile indexFile = disk.open(segment.getIndexName())) {
                ArchivedBlock block =
                        Records.read(file, SegmentIndex.readPosition(indexFile, segment, blockHeight), blockHeight);
                if (block != null) {
                    return block;
                }
            }
        }
        return Records.read(file, rebuildIndex(file, segment).getPosition(blockHeight), blockHeight);
    }

    private synchronized SegmentIndex rebuildIndex(DiskFile file, Segment segment) {
        SegmentIndex index = rebuiltIndex;
        if (index == null || !index.getSegment().equals(segment)) {
            index = new SegmentIndex(segment, Records.scan(file));
            rebuiltIndex = index;
        }
        return index;
    }

    /** Returns the prefix of {@code blocks} that forms the next record. */
    private List<ArchivedBlock> selectRecordBlocks(List<ArchivedBlock> blocks) {
        int maxCount = Math.min(blocks.size(), RecordHeader.MAX_BLOCK_COUNT);
        int count = 0;
        long size = 0;
        while (count < maxCount
                && size < FULL_RECORD_SIZE
                && tailIndex.getSegment().containsHeight(height + 1 + count)) {
            checkHeight(blocks.get(count), height + 1 + count);
            size += blocks.get(count++).getSerializedSize();
        }
        return blocks.subList(0, count);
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
            writeIndex(tailIndex);
            DiskFile nextFile = createFile(next.getLogName());
            disk.syncDirectory();
            getTailFile().close();
            tailFile = nextFile;
            tailEndPosition = 0;
            tailIndex = new SegmentIndex(next, List.of());
        }
    }

    private void writeIndex(SegmentIndex index) {
        try (DiskFile file = createFile(index.getSegment().getIndexName())) {
            index.write(file);
        }
    }

    private DiskFile createFile(String name) {
        DiskFile file = disk.open(name);
        fileNames.add(name);
        return file;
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

    private static void checkHeight(ArchivedBlock block, long expectedHeight) {
        long actualHeight =
                Certificates.getTrustedHeader(block.getCertificate()).getHeight();
        if (actualHeight != expectedHeight) {
            throw new InvariantViolation(
                    "the block has height=" + actualHeight + ", expected height=" + expectedHeight);
        }
    }
}
