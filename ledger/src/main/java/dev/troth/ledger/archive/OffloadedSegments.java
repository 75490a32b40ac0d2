package dev.troth.ledger.archive;

import com.google.protobuf.UnsafeByteOperations;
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
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * The segments whose blocks are in the object stores. Each has a manifest file in the archive's directory, which is durable
 * before the segment's log is deleted, and overrules a log that still exists. Thread-safe.
 */
final class OffloadedSegments {
    private static final String TEMPORARY_NAME = "manifest.tmp";
    private static final int CACHED_OBJECT_COUNT = 8;

    private final Disk disk;
    private final int blocksPerSegment;
    private final NavigableSet<Long> firstHeights = new ConcurrentSkipListSet<>();

    /** The segments of which no store has returned an object. Another replica may have uploaded them again, as other objects. */
    private final Set<Long> unreadableFirstHeights = ConcurrentHashMap.newKeySet();

    private final ObjectCache cache = new ObjectCache(CACHED_OBJECT_COUNT);
    private volatile @Nullable SegmentManifest cachedManifest;

    OffloadedSegments(Disk disk, int blocksPerSegment, List<String> fileNames) {
        this.disk = disk;
        this.blocksPerSegment = blocksPerSegment;
        addManifestNames(fileNames);
    }

    void addManifestNames(List<String> fileNames) {
        for (String name : fileNames) {
            Segment segment = Segment.fromManifestName(name, blocksPerSegment);
            if (segment != null) {
                addSegment(segment);
            }
        }
    }

    boolean containsSegment(Segment segment) {
        return firstHeights.contains(segment.firstHeight());
    }

    int getSegmentCount() {
        return firstHeights.size();
    }

    /** Returns the last height of the last segment, or 0. */
    long getLastHeight() {
        Long firstHeight = firstHeights.floor(Long.MAX_VALUE);
        return firstHeight == null ? 0 : new Segment(firstHeight, blocksPerSegment).getLastHeight();
    }

    /** Returns the first segment that starts above {@code height}, or null. */
    @Nullable
    Segment findNextSegment(long height) {
        Long firstHeight = firstHeights.higher(height);
        return firstHeight == null ? null : new Segment(firstHeight, blocksPerSegment);
    }

    /** Makes the manifest durable, and reads it back from the device. Calls must be serial. */
    void writeManifest(Segment segment, SegmentManifest manifest) {
        try (DiskFile file = disk.open(TEMPORARY_NAME)) {
            file.truncate(0);
            file.write(0, Manifests.encode(manifest).asReadOnlyByteBuffer());
            file.sync();
        }
        if (!manifest.equals(readManifestFile(TEMPORARY_NAME, segment))) {
            throw new UncheckedIOException(new IOException(
                    TEMPORARY_NAME + " does not hold " + segment.getManifestName() + " after its sync"));
        }
        disk.rename(TEMPORARY_NAME, segment.getManifestName());
        disk.syncDirectory();
    }

    void addSegment(Segment segment) {
        firstHeights.add(segment.firstHeight());
        cachedManifest = null;
    }

    void markUnreadable(Segment segment) {
        unreadableFirstHeights.add(segment.firstHeight());
    }

    /** Returns whether the segment was marked since the last call. */
    boolean clearUnreadableMark(Segment segment) {
        return unreadableFirstHeights.remove(segment.firstHeight());
    }

    void deleteManifest(Segment segment) {
        disk.delete(segment.getManifestName());
        disk.syncDirectory();
        firstHeights.remove(segment.firstHeight());
        cachedManifest = null;
    }

    /** Reads the manifest from the device. Returns null if it is missing or damaged. */
    @Nullable
    SegmentManifest readManifest(Segment segment) {
        return readManifestFile(segment.getManifestName(), segment);
    }

    /** Returns the block if its manifest holds it, and otherwise null. */
    @Nullable
    ArchivedBlock findRetainedBlock(Segment segment, long height) {
        return getManifest(segment, height).getRetainedBlocksList().stream()
                .filter(block ->
                        Certificates.getTrustedHeader(block.getCertificate()).getHeight() == height)
                .findFirst()
                .orElse(null);
    }

    ArchivedBlock readStoredBlock(MirroredStore store, Segment segment, long height) {
        ArchivedBlock block = new StoredSegment(
                        getManifest(segment, height),
                        hash -> cache.getObject(
                                hash, () -> store.readObject(Manifests.getObjectKey(segment, hash), hash)))
                .readBlock(height);
        if (block == null) {
            throw new StoreException("the stored segment has no intact record for height=" + height);
        }
        return block;
    }

    private SegmentManifest getManifest(Segment segment, long height) {
        SegmentManifest manifest = cachedManifest;
        if (manifest == null || manifest.getFirstHeight() != segment.firstHeight()) {
            manifest = readManifest(segment);
            cachedManifest = manifest;
        }
        if (manifest == null) {
            throw new CorruptBlockException(height);
        }
        return manifest;
    }

    private @Nullable SegmentManifest readManifestFile(String name, Segment segment) {
        try (DiskFile file = disk.openUncached(name)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
            return Manifests.decode(UnsafeByteOperations.unsafeWrap(bytes.array(), 0, file.read(0, bytes)), segment);
        } catch (UncheckedIOException ignored) {
            return null;
        }
    }
}
