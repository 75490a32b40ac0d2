package dev.troth.ledger.archive;

import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.nio.ByteBuffer;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Writes records, and keeps its buffers from one to the next. Not thread-safe. */
final class RecordWriter {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
    private static final int MAX_RETAINED_BUFFER_SIZE = 4 << 20;

    private byte[] payload = new byte[0];
    private byte[] record = new byte[0];

    RecordHeader write(DiskFile file, long position, long firstHeight, long syncedHeight, List<ArchivedBlock> blocks) {
        payload = ensureCapacity(payload, RecordPayload.getMaxSize(blocks));
        int payloadSize = RecordPayload.encode(blocks, payload);
        record = ensureCapacity(record, RecordHeader.SIZE + COMPRESSOR.maxCompressedLength(payloadSize));
        int compressedSize = COMPRESSOR.compress(payload, 0, payloadSize, record, RecordHeader.SIZE);
        var header = new RecordHeader(
                position,
                firstHeight,
                blocks.size(),
                syncedHeight,
                compressedSize,
                payloadSize,
                Records.computeChecksum(record, RecordHeader.SIZE, compressedSize));
        ByteBuffer buffer = ByteBuffer.wrap(record, 0, RecordHeader.SIZE + compressedSize);
        header.encode(buffer);
        file.write(position, buffer);
        return header;
    }

    /** Also replaces a buffer that one huge block made large. */
    private static byte[] ensureCapacity(byte[] buffer, int size) {
        boolean isReusable = size <= buffer.length && buffer.length <= Math.max(2L * size, MAX_RETAINED_BUFFER_SIZE);
        return isReusable ? buffer : new byte[size + size / 4];
    }
}
