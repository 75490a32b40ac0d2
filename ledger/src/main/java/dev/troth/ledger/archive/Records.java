package dev.troth.ledger.archive;

import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/** Reads and scans the records of a segment file. A record is a header and an LZ4-compressed {@link RecordPayload}. */
final class Records {
    /** The unit in which a file system loses a write or fails a read. */
    static final int PAGE_SIZE = 4096;

    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();
    private static final int SEARCH_CHUNK_SIZE = 64 * 1024;

    private interface Reader {
        int read(long position, ByteBuffer destination);
    }

    private Records() {}

    /** Returns the block at {@code position}, or null unless an intact record for {@code height} starts there. */
    static @Nullable ArchivedBlock read(DiskFile file, long position, long height) {
        RecordHeader header = findHeader(file, position, height);
        byte[] compressed = header == null ? null : readPayload(file, header);
        return header == null || compressed == null ? null : decodeBlock(header, compressed, height);
    }

    /** Returns the block at {@code height} from a record's payload, or null if that is malformed. */
    static @Nullable ArchivedBlock decodeBlock(RecordHeader header, byte[] compressed, long height) {
        try {
            byte[] bytes = new byte[header.uncompressedSize()];
            int size = DECOMPRESSOR.decompress(compressed, bytes);
            return RecordPayload.decodeBlock(
                    UnsafeByteOperations.unsafeWrap(bytes, 0, size), (int) (height - header.firstHeight()));
        } catch (LZ4Exception | VerificationException e) {
            return null;
        }
    }

    /** Like {@link #read}, but verifies only the checksums, and returns the record's header. */
    static @Nullable RecordHeader verify(DiskFile file, long position, long height) {
        RecordHeader header = findHeader(file, position, height);
        return header != null && readPayload(file, header) != null ? header : null;
    }

    static boolean isIntact(DiskFile file, RecordHeader header) {
        return header.equals(verify(file, header.position(), header.firstHeight()));
    }

    /**
     * Returns every valid header in file order, skipping damaged and unreadable regions. It checks no payload.
     *
     * @param onReadError receives the position and the error of each read that failed
     */
    static List<RecordHeader> scan(DiskFile file, BiConsumer<Long, UncheckedIOException> onReadError) {
        Reader reader = (position, destination) -> readSkippingErrors(file, position, destination, onReadError);
        List<RecordHeader> headers = new ArrayList<>();
        long fileSize = file.getSize();
        // After damage the search starts inside the previous record: a torn one overstates its extent.
        long searchPosition = 0;
        long position = 0;
        while (true) {
            RecordHeader header = position < fileSize ? readHeader(reader, position) : null;
            if (header == null && position != fileSize) {
                header = searchHeader(reader, searchPosition, fileSize);
            }
            if (header == null) {
                return headers;
            }
            headers.add(header);
            searchPosition = header.position() + RecordHeader.SIZE;
            position = header.getEndPosition();
        }
    }

    static @Nullable RecordHeader findHeader(DiskFile file, long position, long height) {
        long fileSize = file.getSize();
        RecordHeader header = position < 0 || position >= fileSize ? null : readHeader(file::read, position);
        return header != null && header.containsHeight(height) && header.getEndPosition() <= fileSize ? header : null;
    }

    /** Returns null if the payload fails its checksum. */
    static byte @Nullable [] readPayload(DiskFile file, RecordHeader header) {
        byte[] compressed = new byte[header.compressedSize()];
        file.read(header.position() + RecordHeader.SIZE, ByteBuffer.wrap(compressed));
        return computeChecksum(compressed, 0, compressed.length) == header.payloadChecksum() ? compressed : null;
    }

    /** Reads page by page, and returns zeros for an unreadable page. */
    static int readSkippingErrors(
            DiskFile file, long position, ByteBuffer destination, BiConsumer<Long, UncheckedIOException> onReadError) {
        long next = position;
        while (destination.hasRemaining()) {
            ByteBuffer page =
                    ByteBuffer.allocate(Math.min(destination.remaining(), PAGE_SIZE - (int) (next % PAGE_SIZE)));
            int size = page.capacity();
            try {
                size = file.read(next, page);
            } catch (UncheckedIOException e) {
                onReadError.accept(next, e);
            }
            destination.put(page.array(), 0, size);
            next += size;
            if (size < page.capacity()) {
                break;
            }
        }
        return (int) (next - position);
    }

    private static @Nullable RecordHeader readHeader(Reader file, long position) {
        ByteBuffer bytes = ByteBuffer.allocate(RecordHeader.SIZE);
        return file.read(position, bytes) == RecordHeader.SIZE ? RecordHeader.decode(bytes, 0, position) : null;
    }

    private static @Nullable RecordHeader searchHeader(Reader file, long startPosition, long fileSize) {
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
