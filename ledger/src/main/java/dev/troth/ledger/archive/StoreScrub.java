package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.store.LostObjectException;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.StoreException;
import dev.troth.proto.SegmentManifest;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One pass over every copy of every offloaded segment. It replaces a damaged copy by an intact one. Not thread-safe. */
public final class StoreScrub {
    private final BlockArchive archive;
    private final OffloadedSegments segments;
    private final MirroredStore store;
    private final String replicaId;
    private final Deque<ByteString> pendingHashes = new ArrayDeque<>();
    private @Nullable Segment segment;
    private long verifiedBytes;
    private long lostBlockCount;

    public StoreScrub(BlockArchive archive, MirroredStore store, String replicaId) {
        this.archive = archive;
        this.replicaId = replicaId;
        this.segments = archive.getOffloadedSegments();
        this.store = store;
    }

    /**
     * Verifies one object, and returns false if none was left. After a {@link LostObjectException} the next call continues
     * with the next segment, and after any other failure it repeats the object.
     */
    public boolean verifyNextObject() {
        Segment current = segment;
        if (current == null || pendingHashes.isEmpty()) {
            return startNextSegment();
        }
        ByteString hash = pendingHashes.getFirst();
        try {
            verifiedBytes += store.verifyCopies(Manifests.getObjectKey(current, hash), hash)
                    .size();
        } catch (LostObjectException e) {
            lostBlockCount += current.blockCount();
            segments.markUnreadable(current);
            pendingHashes.clear();
            throw e;
        }
        pendingHashes.removeFirst();
        return true;
    }

    /** Counts each object once, and not each copy. */
    public long getVerifiedBytes() {
        return verifiedBytes;
    }

    /** Counts the blocks of the segments that have an object without an intact copy. */
    public long getLostBlockCount() {
        return lostBlockCount;
    }

    private boolean startNextSegment() {
        Segment next = segments.findNextSegment(segment == null ? 0 : segment.getLastHeight());
        if (next == null) {
            return false;
        }
        if (segment == null) {
            // The replica's offloader can probe at the same time, with the id alone.
            store.requireDistinctStores(replicaId + "-scrub");
        }
        SegmentManifest manifest = segments.readManifest(next);
        if (manifest == null) {
            // The archive's next verification either reads it, or makes the segment a missing one.
            archive.reportDamage(next.firstHeight());
            throw new StoreException("cannot read the local file " + next.getManifestName());
        }
        store.repairCopies(
                Manifests.getManifestKey(next),
                copy -> Manifests.decode(copy, next) != null,
                Manifests.encode(manifest.toBuilder().clearRetainedBlocks().build()));
        pendingHashes.add(manifest.getIndexHash());
        pendingHashes.addAll(manifest.getChunkHashesList());
        segment = next;
        return true;
    }
}
