package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.SegmentManifest;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A segment's log file, read from its chunks.
 *
 * @param objectReader returns the object that has the given SHA-256
 */
record StoredSegment(SegmentManifest manifest, UnaryOperator<ByteString> objectReader) implements DiskFile {
    /** Returns null if the segment has no intact record for {@code height}. */
    @Nullable
    ArchivedBlock readBlock(long height) {
        ByteBuffer index = objectReader
                .apply(manifest.getIndexHash())
                .asReadOnlyByteBuffer()
                .slice();
        int offset = Math.toIntExact(height - manifest.getFirstHeight()) * Long.BYTES;
        return offset + Long.BYTES > index.limit() ? null : Records.read(this, index.getLong(offset), height);
    }

    @Override
    public long getSize() {
        return manifest.getLogSize();
    }

    @Override
    public int read(long position, ByteBuffer destination) {
        long next = position;
        while (destination.hasRemaining() && next < getSize()) {
            ByteString chunk = objectReader.apply(manifest.getChunkHashes((int) (next / manifest.getChunkSize())));
            int offset = (int) (next % manifest.getChunkSize());
            int size = Math.min(destination.remaining(), chunk.size() - offset);
            if (size <= 0) {
                break;
            }
            chunk.substring(offset, offset + size).copyTo(destination);
            next += size;
        }
        return (int) (next - position);
    }

    @Override
    public void write(long position, ByteBuffer source) {
        throw new UnsupportedOperationException("a stored segment is read-only");
    }

    @Override
    public void truncate(long size) {
        throw new UnsupportedOperationException("a stored segment is read-only");
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
}
