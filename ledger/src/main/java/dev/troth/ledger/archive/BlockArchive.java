package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.StoreException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.SegmentManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An organization's certified blocks by height, from 1. Any thread may call any method, and neither a read nor a sync
 * delays an append, except at a segment boundary or in a damaged segment.
 *
 * <p>A segment is synced before its successor is created, so only the last one can have a torn tail, and opening scans
 * no other. Whatever is not known to be synced, and every repair, counts only once it has been read from the device.
 *
 * <p>A full segment can be offloaded to object stores ({@link SegmentAdoption}). Of this class, only {@link #read} calls them.
 */
public final class BlockArchive implements AutoCloseable {
    /** The archive's subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = "archive";

    /** Blocks share a record until it has this many bytes, uncompressed. Reading one block decompresses all of them. */
    public static final int FULL_RECORD_SIZE = 32 << 10;

    public static final int BLOCKS_PER_SEGMENT = 16_384;

    private static final int COPY_BUFFER_SIZE = 1 << 20;

    private final Disk disk;
    private final int blocksPerSegment;
    private final RecordWriter writer = new RecordWriter();
    private final SegmentFiles files;
    private final DamagedHeights damage;
    private final DamageMarkers markers;
    private final HeightMarker skipMarker;
    private final HeightMarker unlinkedMarker;
    private final OffloadedSegments offloaded;
    private final boolean writable;
    private volatile @Nullable MirroredStore store;

    /** Guards {@code tailFile} against being closed during a sync. Taken after the monitor of this object. */
    private final Object syncLock = new Object();

    /** Null if the archive is read-only or closed. */
    private @Nullable DiskFile tailFile;

    private long tailEndPosition;
    private volatile SegmentIndex tailIndex;
    private volatile long height;
    private volatile long syncedHeight;
    private volatile long unlinkedHeight;

    BlockArchive(Disk disk, int blocksPerSegment, boolean writable) {
        this.disk = disk;
        this.blocksPerSegment = blocksPerSegment;
        List<String> fileNames = disk.listFiles();
        files = new SegmentFiles(disk, fileNames);
        damage = new DamagedHeights(blocksPerSegment);
        markers = new DamageMarkers(disk, blocksPerSegment);
        skipMarker = new HeightMarker(disk, "skipped", fileNames);
        unlinkedMarker = new HeightMarker(disk, "unlinked", fileNames);
        offloaded = new OffloadedSegments(disk, blocksPerSegment, fileNames);
        this.writable = writable;
        height = offloaded.getLastHeight();
        Segment tail = Segment.fromHeight(height + 1, blocksPerSegment);
        for (String name : fileNames) {
            Segment segment = Segment.fromLogName(name, blocksPerSegment);
            if (segment != null && segment.firstHeight() > tail.firstHeight()) {
                tail = segment;
            }
        }
        tailIndex = new SegmentIndex(tail, List.of());
        if (files.hasLog(tail)) {
            TailRecovery recovery = recoverTail(tail, writable);
            tailIndex = recovery.index();
            height = recovery.height();
            tailEndPosition = recovery.endPosition();
        }
        if (writable) {
            // A site recovery can have removed that block.
            setUnlinkedHeight(unlinkedMarker.getHeight() <= height ? unlinkedMarker.getHeight() : 0);
            findKnownDamage();
            DiskFile file = files.openLog(tail);
            file.truncate(tailEndPosition);
            file.sync();
            disk.syncDirectory();
            tailFile = file;
            syncedHeight = height;
        }
    }

    /** Opens the archive for its one writer, and truncates a torn tail. */
    public static BlockArchive open(Disk disk) {
        return open(disk, BLOCKS_PER_SEGMENT);
    }

    /** Only a simulation passes another value than {@link #BLOCKS_PER_SEGMENT}. */
    public static BlockArchive open(Disk disk, int blocksPerSegment) {
        return new BlockArchive(disk, blocksPerSegment, true);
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
        long appendedHeight = height;
        restoreUnlinkedTail();
        synchronized (syncLock) {
            getTailFile().sync();
            if (appendedHeight > syncedHeight) {
                syncedHeight = appendedHeight;
            }
        }
    }

    /**
     * Raises the height to {@code certifiedHeight} if it is lower, for a caller that knows that the archive has lost its
     * last blocks. They read as corrupt until they are repaired. Call it again after each {@link #open}.
     */
    public synchronized void advanceTo(long certifiedHeight) {
        if (certifiedHeight > height) {
            damage.addMissing(height + 1, certifiedHeight);
            storeMarkers();
            moveTailTo(certifiedHeight);
            height = certifiedHeight;
            sync();
        }
    }

    /** As {@link #advanceTo}, for blocks that this archive has never had. {@link #getCompleteHeight} stays below them, across restarts too. */
    public synchronized void skipTo(long skippedHeight) {
        if (skippedHeight > height) {
            skipMarker.storeHeight(skippedHeight);
            advanceTo(skippedHeight);
        }
    }

    /** Returns the greatest height that was passed to {@link #skipTo}, or 0 after {@link #forgetFilledGap}. */
    public long getSkippedHeight() {
        return skipMarker.getHeight();
    }

    /** Returns the height up to which every block has been durable in this archive. */
    public long getCompleteHeight() {
        long durableHeight = syncedHeight;
        long skippedHeight = getSkippedHeight();
        long missingHeight = skippedHeight == 0 ? Long.MAX_VALUE : damage.getMinHeight();
        return missingHeight <= skippedHeight ? Math.min(durableHeight, missingHeight - 1) : durableHeight;
    }

    /** Removes the record of {@link #skipTo} if every skipped block has been repaired. */
    public void forgetFilledGap() {
        if (getSkippedHeight() > 0) {
            synchronized (this) {
                if (getCompleteHeight() >= getSkippedHeight()) {
                    skipMarker.deleteFiles();
                }
            }
        }
    }

    /** Makes {@link #read} fetch the offloaded blocks from {@code store}. */
    public void setStore(MirroredStore store) {
        this.store = store;
    }

    public int getBlocksPerSegment() {
        return blocksPerSegment;
    }

    public int getOffloadedSegmentCount() {
        return offloaded.getSegmentCount();
    }

    /** Performs no I/O. */
    public boolean isOffloaded(long blockHeight) {
        return blockHeight >= 1 && offloaded.containsSegment(Segment.fromHeight(blockHeight, blocksPerSegment));
    }

    /** Records that the stores did not return the block at {@code blockHeight}. */
    public void reportStoreFailure(long blockHeight) {
        offloaded.markUnreadable(getSegment(blockHeight));
    }

    /** Returns whether a read or a scrub has failed to get an object of the segment at {@code firstHeight}, since the last call. */
    public boolean pollStoreFailure(long firstHeight) {
        return offloaded.clearUnreadableMark(getSegment(firstHeight));
    }

    /**
     * Returns the block at {@code blockHeight}. Throws {@link CorruptBlockException} for local damage, and
     * {@link StoreException} if the block is offloaded and no store returns it.
     */
    public ArchivedBlock read(long blockHeight) {
        ArchivedBlock block = readLocal(blockHeight);
        if (block != null) {
            return block;
        }
        MirroredStore currentStore = store;
        try {
            if (currentStore == null) {
                throw new StoreException(
                        "no history_storage is configured; an offline command takes the replica's node.json as its archive");
            }
            return offloaded.readStoredBlock(currentStore, getSegment(blockHeight), blockHeight);
        } catch (StoreException e) {
            reportStoreFailure(blockHeight);
            throw new StoreException(
                    "the block at height=" + blockHeight + " is in the history stores: " + e.getMessage(), e);
        }
    }

    /** As {@link #read}, but returns null instead of calling a store. */
    public @Nullable ArchivedBlock readLocal(long blockHeight) {
        Segment segment = getSegment(blockHeight);
        if (!offloaded.containsSegment(segment)) {
            try {
                return readFromLog(segment, blockHeight);
            } catch (CorruptBlockException | UncheckedIOException e) {
                // The writer may have offloaded the segment since.
                if (!writable) {
                    offloaded.addManifestNames(disk.listFiles());
                }
                if (!offloaded.containsSegment(segment)) {
                    throw e;
                }
            }
        }
        return offloaded.findRetainedBlock(segment, blockHeight);
    }

    private ArchivedBlock readFromLog(Segment segment, long blockHeight) {
        ArchivedBlock block = null;
        if (files.hasLog(segment)) {
            // A handle of its own keeps an interrupted reader from closing the writer's channel.
            try (DiskFile file = files.openLog(segment)) {
                block = findRecord(file, segment, blockHeight, position -> Records.read(file, position, blockHeight));
            }
        }
        if (block == null) {
            throw new CorruptBlockException(blockHeight);
        }
        return block;
    }

    /** Durably replaces a lost block. The caller has verified {@code block}; see {@link ArchivedBlocks#verifyContent}. */
    public void repair(long blockHeight, ArchivedBlock block) {
        repairAll(blockHeight, List.of(block));
    }

    /** Repairs consecutive blocks. Throws {@link UncheckedIOException} if the device does not return them afterwards. */
    public synchronized void repairAll(long firstHeight, List<ArchivedBlock> blocks) {
        storeMarkers();
        // Recovery must not truncate a torn record that precedes the repair, so none may be unsynced.
        sync();
        for (int start = 0; start < blocks.size(); ) {
            Segment segment = getSegment(firstHeight + start);
            int end = Math.clamp(segment.getLastHeight() - firstHeight + 1, start, blocks.size());
            if (offloaded.containsSegment(segment)) {
                // A reader or another replica can report a block just as its segment is offloaded.
                damage.markIntact(firstHeight + start, firstHeight + end - 1);
                start = end;
                continue;
            }
            storeMarkerIfMissing(segment);
            List<RecordHeader> headers = writeRepairs(segment, firstHeight + start, blocks.subList(start, end));
            try (DiskFile file = disk.openUncached(segment.getLogName())) {
                for (RecordHeader header : headers) {
                    if (!Records.isIntact(file, header)) {
                        throw new UncheckedIOException(new IOException(segment.getLogName()
                                + " does not hold the block at height=" + header.firstHeight() + " after its repair"));
                    }
                    damage.markIntact(header.firstHeight());
                }
            }
            start = end;
        }
        storeMarkers();
    }

    /**
     * Reads a prefix of {@code range}, of about {@code maxBytes}, from the device, and durably records which of its blocks
     * are damaged. It also updates {@link #getUnlinkedHeight}. Returns the last height that it has read.
     */
    public synchronized long verifyBlocks(HeightRange range, long maxBytes) {
        Segment segment = getSegment(range.firstHeight());
        long lastHeight = Math.min(range.lastHeight(), Math.min(segment.getLastHeight(), height));
        if (offloaded.containsSegment(segment)) {
            verifyManifest(segment);
            return lastHeight;
        }
        if (lastHeight > syncedHeight) {
            sync();
        }
        restoreUnlinkedTail();
        storeMarkerIfMissing(segment);
        // A missing file is verified as an empty one.
        files.openLog(segment).close();
        long next = range.firstHeight();
        try (DiskFile file = disk.openUncached(segment.getLogName())) {
            RecordVerifier verifier = new RecordVerifier(file);
            RecordHeader previousRecord = null;
            Supplier<@Nullable ArchivedBlock> previousBlock = () -> findIntactBlock(range.firstHeight() - 1);
            for (; next <= lastHeight && verifier.getReadBytes() < maxBytes; next++) {
                long blockHeight = next;
                RecordHeader record = findRecord(
                        file, segment, blockHeight, position -> verifier.verifyRecord(position, blockHeight));
                Supplier<@Nullable ArchivedBlock> block = () -> null;
                if (record != null && (!damage.isDamaged(blockHeight) || findReadableBlock(blockHeight) != null)) {
                    damage.markIntact(blockHeight);
                    block = verifier.createDecoder(blockHeight);
                    // The blocks of one record were appended together, from one history.
                    recordLink(
                            blockHeight,
                            !record.equals(previousRecord)
                                    && ArchivedBlocks.isLinkBroken(previousBlock.get(), block.get()));
                } else {
                    reportDamage(blockHeight);
                }
                previousRecord = record;
                previousBlock = block;
            }
        }
        storeMarkers();
        return next - 1;
    }

    /**
     * Returns the first height at which {@link #verifyBlocks} has found a block that does not follow its predecessor, or 0. A broken
     * link does not show which side is wrong, so neither counts as damaged.
     */
    public long getUnlinkedHeight() {
        return unlinkedHeight;
    }

    /** Throws unless {@code blocks} form one hash chain with the intact local blocks before and after them. Call it before a repair. */
    public void verifyLinks(long firstHeight, List<ArchivedBlock> blocks) throws VerificationException {
        ArchivedBlock previous = findIntactBlock(firstHeight - 1);
        for (int index = 0; index <= blocks.size(); index++) {
            ArchivedBlock next = index < blocks.size() ? blocks.get(index) : findIntactBlock(firstHeight + index);
            if (ArchivedBlocks.isLinkBroken(previous, next)) {
                throw new VerificationException("the block at height=" + (firstHeight + index)
                        + " does not follow the one before it; they are from different histories");
            }
            previous = next;
        }
    }

    private void recordLink(long blockHeight, boolean isBroken) {
        if (isBroken && (unlinkedHeight == 0 || blockHeight < unlinkedHeight)) {
            setUnlinkedHeight(blockHeight);
        } else if (!isBroken && blockHeight == unlinkedHeight) {
            setUnlinkedHeight(0);
        }
    }

    private void setUnlinkedHeight(long blockHeight) {
        unlinkedHeight = blockHeight;
        if (writable && blockHeight != unlinkedMarker.getHeight()) {
            unlinkedMarker.deleteFiles();
            unlinkedMarker.storeHeight(blockHeight);
        }
    }

    private @Nullable ArchivedBlock findIntactBlock(long blockHeight) {
        return blockHeight < 1 || blockHeight > height || damage.isDamaged(blockHeight)
                ? null
                : findReadableBlock(blockHeight);
    }

    /** Verifies about {@code maxBytes} of the blocks that share a segment with damage. Returns false if none was left. */
    public boolean verifySuspectBlocks(long maxBytes) {
        HeightRange range = damage.findSuspectRange();
        if (range != null) {
            verifyBlocks(range, maxBytes);
        }
        return range != null;
    }

    /**
     * Records that a read of the block has failed, and returns false if that was known. It performs no I/O: the next
     * verification or repair makes the record durable.
     */
    public boolean reportDamage(long blockHeight) {
        return damage.addDamaged(blockHeight, height);
    }

    public boolean isDamaged(long blockHeight) {
        return damage.isDamaged(blockHeight);
    }

    public long getDamagedCount() {
        return damage.getDamagedCount();
    }

    /** Returns the first run of blocks from {@code minHeight} that are known to be damaged, or null. */
    public @Nullable HeightRange findDamagedRange(long minHeight) {
        return damage.findDamagedRange(minHeight);
    }

    /** Returns the first damaged height, or else the first that awaits {@link #verifySuspectBlocks}, or null. */
    public @Nullable Long findFirstUnrepairedHeight() {
        return damage.findFirstHeight();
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

    OffloadedSegments getOffloadedSegments() {
        return offloaded;
    }

    /** Locates and verifies the record of each block of a full segment, or throws {@link CorruptBlockException}. */
    SegmentIndex buildVerifiedIndex(Segment segment) {
        requireFull(segment);
        if (!files.hasLog(segment)) {
            throw new CorruptBlockException(segment.firstHeight());
        }
        var index = new SegmentIndex(segment, List.of());
        try (DiskFile file = files.openLog(segment)) {
            var verifier = new RecordVerifier(file);
            for (long next = segment.firstHeight(); segment.containsHeight(next); next++) {
                long blockHeight = next;
                RecordHeader header = findRecord(
                        file, segment, blockHeight, position -> verifier.verifyRecord(position, blockHeight));
                if (header == null) {
                    throw new CorruptBlockException(blockHeight);
                }
                index.setRecord(blockHeight, header);
            }
        }
        return index;
    }

    /** An unreadable page, which a repair may have superseded, reads as zeros. */
    ByteString readLogBytes(Segment segment, long position, int size) {
        ByteBuffer bytes = ByteBuffer.allocate(size);
        try (DiskFile file = files.openLog(segment)) {
            return UnsafeByteOperations.unsafeWrap(
                    bytes.array(), 0, Records.readSkippingErrors(file, position, bytes, (errorPosition, error) -> {}));
        }
    }

    /** Offloads a segment whose copies the caller has verified. Calls must be serial. Its slow steps delay no append. */
    void replaceSegment(Segment segment, SegmentManifest manifest) {
        requireFull(segment);
        offloaded.writeManifest(segment, manifest);
        synchronized (this) {
            offloaded.addSegment(segment);
            damage.markIntact(segment.firstHeight(), segment.getLastHeight());
            storeMarkers();
        }
        files.deleteFiles(segment);
    }

    private void requireFull(Segment segment) {
        if (segment.getLastHeight() >= syncedHeight) {
            throw new InvariantViolation(segment.getLogName() + " is not sealed at synced_height=" + syncedHeight);
        }
    }

    /** A segment whose manifest is damaged is missing, and is adopted or repaired again. */
    private void verifyManifest(Segment segment) {
        if (offloaded.readManifest(segment) == null) {
            damage.addMissing(segment.firstHeight(), segment.getLastHeight());
            storeMarkerIfMissing(segment);
            offloaded.deleteManifest(segment);
        } else {
            damage.markIntact(segment.firstHeight(), segment.getLastHeight());
        }
        storeMarkers();
    }

    /** Ends a {@link #replaceSegment} that a crash has interrupted. */
    private void completeReplacement(Segment segment) {
        if (offloaded.readManifest(segment) == null) {
            damage.addSuspect(segment, height);
            storeMarkers();
            offloaded.deleteManifest(segment);
        } else {
            disk.syncDirectory();
            files.deleteFiles(segment);
        }
    }

    private TailRecovery recoverTail(Segment tail, boolean writable) {
        try (DiskFile file = files.openLog(tail)) {
            if (!writable) {
                return TailRecovery.scan(file, file, tail);
            }
            // A process that crashed may have left blocks that are readable and not yet durable. If its sync failed,
            // this one succeeds without writing them.
            file.sync();
            try (DiskFile durableFile = disk.openUncached(tail.getLogName())) {
                return TailRecovery.scan(file, durableFile, tail);
            }
        }
    }

    /** Finds the marked segments, the missing ones, and the gaps in the last one, without reading another. */
    private void findKnownDamage() {
        markers.listSegments().forEach(segment -> damage.addSuspect(segment, height));
        Segment tail = tailIndex.getSegment();
        for (long firstHeight = 1; firstHeight < tail.firstHeight(); firstHeight += blocksPerSegment) {
            Segment segment = Segment.fromHeight(firstHeight, blocksPerSegment);
            if (offloaded.containsSegment(segment) && files.hasAnyFile(segment)) {
                completeReplacement(segment);
            }
            if (!files.hasLog(segment) && !offloaded.containsSegment(segment)) {
                damage.addMissing(firstHeight, segment.getLastHeight());
            }
        }
        for (long blockHeight = tail.firstHeight(); blockHeight <= height; blockHeight++) {
            if (!tailIndex.hasRecord(blockHeight)) {
                reportDamage(blockHeight);
            }
        }
        storeMarkers();
    }

    private void storeMarkers() {
        Set<Segment> segments = damage.listBoundarySegments();
        markers.listSegments().stream().filter(damage::hasDamage).forEach(segments::add);
        markers.storeSegments(segments);
    }

    /** The absence of its log shows that a segment is missing, so a long gap needs markers only as its logs are created. */
    private void storeMarkerIfMissing(Segment segment) {
        if (damage.hasDamage(segment)) {
            Set<Segment> segments = new LinkedHashSet<>(markers.listSegments());
            segments.add(segment);
            markers.storeSegments(segments);
        }
    }

    /** Returns null if the block is damaged or offloaded. */
    @Nullable
    ArchivedBlock findReadableBlock(long blockHeight) {
        try {
            return readLocal(blockHeight);
        } catch (CorruptBlockException | UncheckedIOException ignored) {
            return null;
        }
    }

    private <T> @Nullable T findRecord(
            DiskFile file, Segment segment, long blockHeight, LongFunction<@Nullable T> reader) {
        SegmentIndex tail = tailIndex;
        return segment.equals(tail.getSegment())
                ? reader.apply(tail.getPosition(blockHeight))
                : files.findRecord(file, segment, blockHeight, reader);
    }

    /** Durably appends one record for each block to {@code segment}, and returns their headers. */
    private List<RecordHeader> writeRepairs(Segment segment, long firstHeight, List<ArchivedBlock> blocks) {
        boolean isTail = segment.equals(tailIndex.getSegment());
        List<RecordHeader> headers = new ArrayList<>();
        try (DiskFile file = files.openLog(segment)) {
            SegmentIndex index = isTail ? tailIndex : files.rebuildIndex(file, segment);
            // A scan would skip a record inside the stated extent of a truncated one, and the last page can be one
            // whose
            // sync has failed. Recovery has removed both from the tail.
            long position = isTail
                    ? tailEndPosition
                    : Math.ceilDiv(Math.max(file.getSize(), index.getEndPosition()), Records.PAGE_SIZE)
                            * Records.PAGE_SIZE;
            for (ArchivedBlock block : blocks) {
                long blockHeight = firstHeight + headers.size();
                checkHeight(block, blockHeight);
                headers.add(writer.write(
                        isTail ? getTailFile() : file, position, blockHeight, syncedHeight, List.of(block)));
                index.add(headers.getLast());
                position = headers.getLast().getEndPosition();
            }
            if (isTail) {
                tailEndPosition = position;
                sync();
            } else {
                file.sync();
                files.writeIndex(index);
                // The replaced record can have valid checksums.
                files.syncIndex(segment);
                disk.syncDirectory();
            }
        }
        return headers;
    }

    /** Writes the open tail file under its name again if it was deleted or replaced, since closing it would lose it. */
    private void restoreUnlinkedTail() {
        if (isTailLinked()) {
            return;
        }
        synchronized (this) {
            // A concurrent append can also have caused the difference.
            if (isTailLinked()) {
                return;
            }
            DiskFile restoredFile = files.openLog(tailIndex.getSegment());
            ByteBuffer buffer = ByteBuffer.allocate(COPY_BUFFER_SIZE);
            for (long position = 0; getTailFile().read(position, buffer.clear()) > 0; position += COPY_BUFFER_SIZE) {
                restoredFile.write(position, buffer.flip());
            }
            restoredFile.truncate(tailEndPosition);
            restoredFile.sync();
            disk.syncDirectory();
            synchronized (syncLock) {
                getTailFile().close();
                tailFile = restoredFile;
            }
        }
    }

    /** A replacement of the same size is detected after the next append. */
    private boolean isTailLinked() {
        synchronized (syncLock) {
            long size = getTailFile().getSize();
            try (DiskFile namedFile = files.openLog(tailIndex.getSegment())) {
                return namedFile.getSize() == size;
            }
        }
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
            files.writeIndex(tailIndex);
            DiskFile nextFile = files.openLog(next);
            disk.syncDirectory();
            getTailFile().close();
            tailFile = nextFile;
            tailEndPosition = 0;
            tailIndex = new SegmentIndex(next, List.of());
        }
    }

    private DiskFile getTailFile() {
        if (tailFile == null) {
            throw new IllegalStateException("the archive is read-only or closed");
        }
        return tailFile;
    }

    Segment getSegment(long blockHeight) {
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
