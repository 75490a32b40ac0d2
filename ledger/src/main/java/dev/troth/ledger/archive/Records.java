package dev.troth.ledger.archive;

import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/** Reads and scans the records of a segment file. A record is a header and an LZ4-compressed {@link RecordPayload}. */
final class Records {

    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();
    private static final int SEARCH_CHUNK_SIZE = 64 * 1024;

    private Records() {}

    /** Returns the block at {@code position}, or null unless an intact record for {@code height} starts there. */
    static @Nullable ArchivedBlock read(DiskFile file, long position, long height) {
        long fileSize = file.getSize();
        RecordHeader header = position < 0 || position >= fileSize ? null : readHeader(file, position);
        if (header == null || !header.containsHeight(height) || header.getEndPosition() > fileSize) {
            return null;
        }
        byte[] compressed = new byte[header.compressedSize()];
        file.read(position + RecordHeader.SIZE, ByteBuffer.wrap(compressed));
        if (computeChecksum(compressed, 0, compressed.length) != header.payloadChecksum()) {
            return null;
        }
        try {
            byte[] bytes = new byte[header.uncompressedSize()];
            int size = DECOMPRESSOR.decompress(compressed, bytes);
            return RecordPayload.decodeBlock(
                    UnsafeByteOperations.unsafeWrap(bytes, 0, size), (int) (height - header.firstHeight()));
        } catch (LZ4Exception | VerificationException e) {
            return null;
        }
    }

    /** Returns every valid header in file order, skipping damaged regions. It checks no payload. */
    static List<RecordHeader> scan(DiskFile file) {
        List<RecordHeader> headers = new ArrayList<>();
        long fileSize = file.getSize();
        // After damage the search starts inside the previous record: a torn one overstates its extent.
        long searchPosition = 0;
        long position = 0;
        while (true) {
            RecordHeader header = position < fileSize ? readHeader(file, position) : null;
            if (header == null && position != fileSize) {
                header = searchHeader(file, searchPosition, fileSize);
            }
            if (header == null) {
                return headers;
            }
            headers.add(header);
            searchPosition = header.position() + RecordHeader.SIZE;
            position = header.getEndPosition();
        }
    }

    private static @Nullable RecordHeader readHeader(DiskFile file, long position) {
        ByteBuffer bytes = ByteBuffer.allocate(RecordHeader.SIZE);
        return file.read(position, bytes) == RecordHeader.SIZE ? RecordHeader.decode(bytes, 0, position) : null;
    }

    private static @Nullable RecordHeader searchHeader(DiskFile file, long startPosition, long fileSize) {
        ByteBuffer chunk = ByteBuffer.allocate(SEARCH_CHUNK_SIZE + RecordHeader.SIZE - 1);
        for (long position = startPosition; position < fileSize; position += SEARCH_CHUNK_SIZE) {
            int size = file.read(position, chunk.clear());
            for (int offset = 0; offset + RecordHeader.SIZE <= size; offset++) {
                RecordHeader header = RecordHeader.decode(chunk, offset, position + offset);
                if (header != null) {
                    return header;
                }
            }
        }
        return null;
    }

    static int computeChecksum(byte[] bytes, int offset, int size) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, size);
        return (int) checksum.getValue();
    }
}
