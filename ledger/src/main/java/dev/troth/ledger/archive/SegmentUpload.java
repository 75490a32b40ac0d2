package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.proto.SegmentManifest;
import org.jspecify.annotations.Nullable;

/** Copies a full segment's log file to every store, one chunk at a time. It changes no local file. Not thread-safe. */
public final class SegmentUpload {
    /** Reading one block fetches its whole chunk. */
    public static final int CHUNK_SIZE = 2 << 20;

    private final BlockArchive archive;
    private final MirroredStore store;
    private final Segment segment;
    private final SegmentManifest.Builder manifest;

    /** Throws {@link CorruptBlockException} if a record is damaged. */
    public SegmentUpload(BlockArchive archive, MirroredStore store, long firstHeight, int chunkSize) {
        this.archive = archive;
        this.store = store;
        segment = archive.getSegment(firstHeight);
        SegmentIndex index = archive.buildVerifiedIndex(segment);
        manifest = SegmentManifest.newBuilder()
                .setFirstHeight(segment.firstHeight())
                .setBlockCount(segment.blockCount())
                .setChunkSize(chunkSize)
                .setLogSize(index.getEndPosition())
                .setIndexHash(putObject(ByteString.copyFrom(index.encodePositions())));
    }

    /** Returns the manifest after the last chunk, and null before. Nothing has been read back yet. */
    public @Nullable SegmentManifest uploadNextChunk() {
        long position = (long) manifest.getChunkHashesCount() * manifest.getChunkSize();
        int size = (int) Math.min(manifest.getChunkSize(), manifest.getLogSize() - position);
        manifest.addChunkHashes(putObject(archive.readLogBytes(segment, position, size)));
        return position + size == manifest.getLogSize() ? manifest.build() : null;
    }

    private ByteString putObject(ByteString content) {
        ByteString hash = Hashes.sha256(content);
        store.putCopies(Manifests.getObjectKey(segment, hash), content);
        return hash;
    }
}
