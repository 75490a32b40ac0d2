package dev.troth.node.replication;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.RaftRecord;
import dev.troth.protocol.Mutation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the write-ahead log. A record is a 4-byte length, a 4-byte checksum and a {@link RaftRecord}. The checksum
 * also covers the segment's number, so the records left from a file's previous use are invalid.
 *
 * <p>In a mirrored segment, the slots of a {@link BatchMirror} follow the first record, and the first record after a sync starts
 * a page, so that no write touches a page with synced records. Its {@code synced_length} is where the previous record ends.
 */
final class Segment {
    static final int PAGE_BYTES = 4096;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int SCAN_CHUNK_BYTES = 64 << 10;
    private static final int MAX_SYNC_MARK_SIZE =
            RaftRecord.newBuilder().setSyncedLength(-1).build().getSerializedSize();

    /** A log of larger records soon reuses its segments, and zeros would double the bytes that it writes until then. */
    private static final int MAX_SMALL_RECORD_BYTES = 16 << 10;

    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(512 << 10);

    private final long number;
    private final DiskFile file;
    private long length;
    private volatile long syncedLength;
    private long maxIndex;
    private long maxHeight;
    private long fileSize;
    private boolean closed;
    private volatile boolean mirrored;
    /** Empty unless a start found this segment. Such a segment is never written again, so its copies stay. */
    private volatile List<BatchMirror.Copy> copies = List.of();

    /** Where a record is. */
    record Location(Segment segment, long position) {}

    Segment(long number, DiskFile file) {
        this.number = number;
        this.file = file;
        this.fileSize = file.getSize();
    }

    static int getStoredSize(RaftRecord record) {
        return HEADER_BYTES + record.getSerializedSize();
    }

    static long alignToPage(long position) {
        return Math.ceilDiv(position, PAGE_BYTES) * PAGE_BYTES;
    }

    boolean isMirrored() {
        return mirrored;
    }

    long getNumber() {
        return number;
    }

    /** Returns the length of the valid records, which may be less than the size of the file. */
    long getLength() {
        return length;
    }

    long getSyncedLength() {
        return syncedLength;
    }

    /** Returns whether this segment has no entry above {@code index} and no block above {@code height}. */
    boolean isCoveredBy(long index, long height) {
        return maxIndex <= index && maxHeight <= height;
    }

    /** Writes {@code record} through {@code buffer}, whose capacity must be at least its stored size in whole pages. */
    Location append(RaftRecord record, ByteBuffer buffer) {
        int size = record.getSerializedSize();
        buffer.clear().limit(HEADER_BYTES + size);
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(buffer.slice(HEADER_BYTES, size));
            record.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        buffer.putInt(0, size).putInt(Integer.BYTES, computeChecksum(buffer.slice(HEADER_BYTES, size)));
        long position = getPosition(record, length);
        if (mirrored && position % PAGE_BYTES == 0) {
            // The kernel would read a page that is written in part and not cached.
            int storedSize = buffer.limit();
            buffer.limit((int) alignToPage(storedSize)).put(storedSize, ZEROS, 0, buffer.limit() - storedSize);
        }
        file.write(position, buffer);
        Location location = advance(record);
        if (mirrored && record.hasEntry() && length > fileSize && size <= MAX_SMALL_RECORD_BYTES) {
            extendWithZeros();
        }
        return location;
    }

    void writeBytes(long position, ByteBuffer bytes) {
        file.write(position, bytes);
    }

    /** A sync that extends the file takes about twice as long as one that overwrites it. Zeros are no valid record. */
    private void extendWithZeros() {
        long start = alignToPage(length);
        int zeroCount = (int) Math.min(start - BatchMirror.SLOTS_END, ZEROS.capacity());
        file.write(start, ZEROS.slice(0, zeroCount));
        fileSize = start + zeroCount;
    }

    /** Returns the position of {@code record} if its predecessor ends at {@code previousEnd}. */
    long getPosition(RaftRecord record, long previousEnd) {
        return previousEnd < BatchMirror.SLOTS_END || record.getSyncedLength() == previousEnd
                ? getBatchStart(previousEnd)
                : previousEnd;
    }

    private long getBatchStart(long previousEnd) {
        return mirrored && previousEnd > 0 ? Math.max(BatchMirror.SLOTS_END, alignToPage(previousEnd)) : previousEnd;
    }

    /** Lets the copies in {@code device} replace damaged records. Call it once the first record is known. */
    void loadCopies(DiskFile device) {
        copies = BatchMirror.readCopies(this, device);
    }

    /** Extends the valid records by {@code record}, which follows them in the file. */
    Location advance(RaftRecord record) {
        Location location = new Location(this, getPosition(record, length));
        length = location.position() + getStoredSize(record);
        if (record.getMirrored()) {
            mirrored = true;
        }
        maxIndex = Math.max(maxIndex, record.getEntry().getIndex());
        maxHeight = Math.max(maxHeight, record.getEntry().getBlock().getHeight());
        maxHeight = Math.max(maxHeight, record.getTailBlock().getHeight());
        return location;
    }

    void sync() {
        if (!Mutation.SKIPPED_FSYNC.isActive()) {
            file.sync();
        }
        syncedLength = length;
    }

    /** Records that the valid records were read from the device. */
    void markSynced() {
        syncedLength = length;
    }

    /** Returns the record at {@code position}, or null if there is no valid one. Any thread may call it. */
    synchronized @Nullable RaftRecord read(long position) {
        return closed ? null : read(file, position);
    }

    /** Returns the successor of the record that ends at {@code previousEnd}. {@code source} is any handle on this segment's file. */
    @Nullable
    RaftRecord readNext(DiskFile source, long previousEnd) {
        RaftRecord adjacent = read(source, previousEnd);
        long batchStart = getBatchStart(previousEnd);
        if (adjacent != null || batchStart == previousEnd) {
            return adjacent;
        }
        RaftRecord first = read(source, batchStart);
        return first != null && getPosition(first, previousEnd) == batchStart ? first : null;
    }

    private @Nullable RaftRecord read(DiskFile source, long position) {
        RaftRecord record = parseRecord(source, position);
        for (BatchMirror.Copy copy : copies) {
            if (record == null && position >= copy.start() && position < copy.end()) {
                record = parseRecord(source, copy.copyStart() + position - copy.start());
            }
        }
        return record;
    }

    private @Nullable RaftRecord parseRecord(DiskFile source, long position) {
        ByteBuffer header = readHeader(source, position);
        if (header == null) {
            return null;
        }
        ByteBuffer payload = ByteBuffer.allocate(header.getInt(0));
        readBytes(source, position + HEADER_BYTES, payload);
        if (computeChecksum(payload.clear()) != header.getInt(Integer.BYTES)) {
            return null;
        }
        CodedInputStream input =
                UnsafeByteOperations.unsafeWrap(payload.array()).newCodedInput();
        input.enableAliasing(true);
        try {
            return RaftRecord.parseFrom(input);
        } catch (IOException e) {
            return null;
        }
    }

    /**
     * Returns whether a later record proves that the invalid record at {@link #getLength} was once durable, so that it is
     * corrupt rather than torn. The last synced records lack that proof only if power failed before their sync mark was written.
     */
    boolean hasCorruptTail(DiskFile source) {
        if (copies.stream().anyMatch(copy -> copy.end() > length)) {
            return true;
        }
        long position = length;
        for (ByteBuffer header = readHeader(source, position); header != null; header = readHeader(source, position)) {
            if (provesCorruptTail(source, position)) {
                return true;
            }
            position += HEADER_BYTES + header.getInt(0);
        }
        // Without its first record, a segment's layout is unknown.
        return ((mirrored || length == 0) && hasLaterBatch(source)) || (!mirrored && hasLaterSyncMark(source));
    }

    private boolean hasLaterBatch(DiskFile source) {
        long size = source.getSize();
        for (long position = alignToPage(length); position < size; position += PAGE_BYTES) {
            if (provesCorruptTail(source, position)) {
                return true;
            }
        }
        return false;
    }

    /** Tries every position whose length field fits a sync mark, because a corrupt length field hides the next record. */
    private boolean hasLaterSyncMark(DiskFile source) {
        ByteBuffer chunk = ByteBuffer.allocate(SCAN_CHUNK_BYTES);
        int size = -1;
        for (long start = length; readBytes(source, start, chunk.clear()) > 0; start += chunk.position()) {
            for (int index = 0; index < chunk.position(); index++) {
                size = (size << Byte.SIZE) | Byte.toUnsignedInt(chunk.get(index));
                if (size > 0
                        && size <= MAX_SYNC_MARK_SIZE
                        && provesCorruptTail(source, start + index + 1 - Integer.BYTES)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean provesCorruptTail(DiskFile source, long position) {
        RaftRecord record = read(source, position);
        return record != null && record.getSyncedLength() > length;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    synchronized void close() {
        closed = true;
        file.close();
    }

    private @Nullable ByteBuffer readHeader(DiskFile source, long position) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        if (readBytes(source, position, header) < HEADER_BYTES) {
            return null;
        }
        int size = header.getInt(0);
        return size > 0 && size <= source.getSize() - position - HEADER_BYTES ? header : null;
    }

    /**
     * Reads a page that only the cache can supply as zeros, which is what a reboot leaves of it. ext4 fails a direct read of the pages
     * of a failed sync. A page that the cache cannot supply either is an I/O error.
     */
    int readBytes(DiskFile source, long position, ByteBuffer destination) {
        try {
            return source.read(position, destination);
        } catch (UncheckedIOException _) {
            int byteCount = Math.clamp(source.getSize() - position, 0, destination.limit());
            for (int offset = 0, size; offset < byteCount; offset += size) {
                size = Math.min(byteCount - offset, PAGE_BYTES - Math.floorMod(position + offset, PAGE_BYTES));
                try {
                    source.read(position + offset, destination.slice(offset, size));
                } catch (UncheckedIOException e) {
                    if (source.equals(file)) {
                        throw e;
                    }
                    file.read(position + offset, ByteBuffer.allocate(size));
                    destination.put(offset, new byte[size]);
                }
            }
            destination.position(byteCount);
            return byteCount;
        }
    }

    int computeChecksum(ByteBuffer payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, number));
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
