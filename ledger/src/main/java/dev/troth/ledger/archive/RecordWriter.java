package dev.troth.ledger.archive;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Writes records, and keeps its buffers from one to the next. Not thread-safe. */
final class RecordWriter {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
    private static final int MAX_RETAINED_BUFFER_SIZE = 4 << 20;

    private byte[] payload = new byte[0];
    private byte[] record = new byte[0];

    /** Returns the prefix of {@code blocks}, which start at {@code firstHeight}, that forms one record of {@code segment}. */
    static List<ArchivedBlock> selectRecordBlocks(Segment segment, long firstHeight, List<ArchivedBlock> blocks) {
        int maxCount = Math.min(blocks.size(), RecordHeader.MAX_BLOCK_COUNT);
        int count = 0;
        long size = 0;
        while (count < maxCount
                && size < BlockArchive.FULL_RECORD_SIZE
                && segment.containsHeight(firstHeight + count)) {
            checkHeight(blocks.get(count), firstHeight + count);
            size += blocks.get(count++).getSerializedSize();
        }
        return blocks.subList(0, count);
    }

    RecordHeader write(DiskFile file, long position, long firstHeight, long syncedHeight, List<ArchivedBlock> blocks) {
        RecordHeader header = encodePayload(position, firstHeight, syncedHeight, blocks);
        ByteBuffer buffer = ByteBuffer.wrap(record, 0, RecordHeader.SIZE + header.compressedSize());
        header.encode(buffer);
        file.write(position, buffer);
        return header;
    }

    /**
     * Durably appends {@code blocks}, all of one segment, to its file and then to its index. The payloads are synced
     * before the headers are written, because a scan would take a valid header with a torn payload for a block that is
     * present.
     */
    void writeRepair(
            DiskFile file, SegmentIndex index, long firstHeight, long syncedHeight, List<ArchivedBlock> blocks) {
        List<RecordHeader> headers = new ArrayList<>();
        long position = file.getSize();
        for (int start = 0; start < blocks.size(); start += headers.getLast().blockCount()) {
            List<ArchivedBlock> recordBlocks =
                    selectRecordBlocks(index.getSegment(), firstHeight + start, blocks.subList(start, blocks.size()));
            RecordHeader header = encodePayload(position, firstHeight + start, syncedHeight, recordBlocks);
            file.write(
                    position + RecordHeader.SIZE, ByteBuffer.wrap(record, RecordHeader.SIZE, header.compressedSize()));
            headers.add(header);
            position = header.getEndPosition();
        }
        file.sync();
        for (RecordHeader header : headers) {
            ByteBuffer bytes = ByteBuffer.allocate(RecordHeader.SIZE);
            header.encode(bytes);
            file.write(header.position(), bytes);
        }
        file.sync();
        headers.forEach(index::add);
    }

    /** Leaves the compressed payload in {@link #record}, after the space for its header. */
    private RecordHeader encodePayload(long position, long firstHeight, long syncedHeight, List<ArchivedBlock> blocks) {
        payload = ensureCapacity(payload, RecordPayload.getMaxSize(blocks));
        int payloadSize = RecordPayload.encode(blocks, payload);
        record = ensureCapacity(record, RecordHeader.SIZE + COMPRESSOR.maxCompressedLength(payloadSize));
        int compressedSize = COMPRESSOR.compress(payload, 0, payloadSize, record, RecordHeader.SIZE);
        return new RecordHeader(
                position,
                firstHeight,
                blocks.size(),
                syncedHeight,
                compressedSize,
                payloadSize,
                Records.computeChecksum(record, RecordHeader.SIZE, compressedSize));
    }

    private static void checkHeight(ArchivedBlock block, long expectedHeight) {
        long actualHeight =
                Certificates.getTrustedHeader(block.getCertificate()).getHeight();
        if (actualHeight != expectedHeight) {
            throw new InvariantViolation(
                    "the block has height=" + actualHeight + ", expected height=" + expectedHeight);
        }
    }

    /** Also replaces a buffer that one huge block made large. */
    private static byte[] ensureCapacity(byte[] buffer, int size) {
        boolean isReusable = size <= buffer.length && buffer.length <= Math.max(2L * size, MAX_RETAINED_BUFFER_SIZE);
        return isReusable ? buffer : new byte[size + size / 4];
    }
}
