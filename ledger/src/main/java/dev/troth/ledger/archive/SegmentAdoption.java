package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.SegmentManifest;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a local segment, which may be missing, by its copies in the stores, whichever replica uploaded them. It reads
 * every block back from every store first. A block must be certified, form a hash chain with the block after the segment,
 * and equal the local block if that exists. An adoption from {@link #fromAnyStore} needs only one copy. Not thread-safe.
 */
public final class SegmentAdoption {
    private static final int CACHED_OBJECT_COUNT = 3;

    private final BlockArchive archive;
    private final MirroredStore store;
    private final KeyHistory keys;
    private final Segment segment;
    private final ByteString lastHeaderHash;
    private final StoredSegment storedSegment;
    private final SegmentManifest.Builder localManifest;
    private final SortedMap<String, Long> endSequences = new TreeMap<>();
    private final boolean needsEveryStore;
    private long nextHeight;
    private @Nullable ByteString previousHash;

    /** {@code lastHeaderHash} is the {@code previous_hash} of the certified block after the segment. */
    public SegmentAdoption(
            BlockArchive archive,
            MirroredStore store,
            SegmentManifest manifest,
            KeyHistory keys,
            ByteString lastHeaderHash) {
        this(archive, store, manifest, keys, lastHeaderHash, /* needsEveryStore= */ true);
    }

    /** Only for a segment of which the archive has no block, so that the adoption deletes no copy. It writes to no store. */
    public static SegmentAdoption fromAnyStore(
            BlockArchive archive,
            MirroredStore store,
            SegmentManifest manifest,
            KeyHistory keys,
            ByteString lastHeaderHash) {
        return new SegmentAdoption(archive, store, manifest, keys, lastHeaderHash, /* needsEveryStore= */ false);
    }

    private SegmentAdoption(
            BlockArchive archive,
            MirroredStore store,
            SegmentManifest manifest,
            KeyHistory keys,
            ByteString lastHeaderHash,
            boolean needsEveryStore) {
        this.needsEveryStore = needsEveryStore;
        this.archive = archive;
        this.store = store;
        this.keys = keys;
        this.lastHeaderHash = lastHeaderHash;
        segment = archive.getSegment(manifest.getFirstHeight());
        nextHeight = segment.firstHeight();
        localManifest = manifest.toBuilder().clearRetainedBlocks();
        var cache = new ObjectCache(CACHED_OBJECT_COUNT);
        storedSegment = new StoredSegment(
                localManifest.build(),
                hash -> cache.getObject(hash, () -> {
                    String key = Manifests.getObjectKey(segment, hash);
                    return needsEveryStore ? store.verifyCopies(key, hash) : store.readObject(key, hash);
                }));
    }

    /** Returns the manifest that a replica has published for the segment at {@code firstHeight}, or null. */
    public static @Nullable SegmentManifest findPublishedManifest(
            BlockArchive archive, MirroredStore store, long firstHeight) {
        Segment segment = archive.getSegment(firstHeight);
        return decodeFirstManifest(store.listCopies(Manifests.getManifestKey(segment)), segment);
    }

    /** As {@link #findPublishedManifest}, in the stores that answer. */
    public static @Nullable SegmentManifest findReachableManifest(
            BlockArchive archive, MirroredStore store, long firstHeight) {
        Segment segment = archive.getSegment(firstHeight);
        return decodeFirstManifest(store.listReachableCopies(Manifests.getManifestKey(segment)), segment);
    }

    private static @Nullable SegmentManifest decodeFirstManifest(List<ByteString> copies, Segment segment) {
        return copies.stream()
                .map(copy -> Manifests.decode(copy, segment))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the archive already reads the segment from the objects that {@code published} names. */
    public static boolean isAdopted(BlockArchive archive, SegmentManifest published) {
        SegmentManifest local =
                archive.getOffloadedSegments().readManifest(archive.getSegment(published.getFirstHeight()));
        return local != null && local.toBuilder().clearRetainedBlocks().build().equals(published);
    }

    /** Verifies about {@code maxBytes} of blocks, and returns whether all are verified. Discard this object if it throws. */
    public boolean verifyBlocks(long maxBytes) throws VerificationException {
        for (long bytes = 0; bytes < maxBytes && segment.containsHeight(nextHeight); nextHeight++) {
            ArchivedBlock block = storedSegment.readBlock(nextHeight);
            if (block == null) {
                throw new VerificationException("the stored segment has no intact record for height=" + nextHeight);
            }
            verifyBlock(block);
            bytes += block.getSerializedSize();
        }
        return !segment.containsHeight(nextHeight);
    }

    /** Returns, for each receiver, the sequence after the last message of the verified blocks. */
    public SortedMap<String, Long> getEndSequences() {
        return Collections.unmodifiableSortedMap(endSequences);
    }

    /** Lets the other replicas adopt the verified copies. */
    public void publishManifest() {
        if (segment.containsHeight(nextHeight)) {
            throw new InvariantViolation("the stored block at height=" + nextHeight + " is not verified");
        }
        if (needsEveryStore) {
            store.putVerifiedCopies(Manifests.getManifestKey(segment), Manifests.encode(storedSegment.manifest()));
        }
    }

    /** Publishes the manifest, stores it locally, and then deletes the local log. */
    public void replaceLocalSegment() {
        publishManifest();
        archive.replaceSegment(segment, localManifest.build());
    }

    private void verifyBlock(ArchivedBlock block) throws VerificationException {
        BlockHeader header = keys.verifyCertificate(block.getCertificate());
        ByteString headerHash = Hashes.hashHeader(block.getCertificate().getHeader());
        if (header.getHeight() != nextHeight
                || (previousHash != null && !previousHash.equals(header.getPreviousHash()))
                || (nextHeight == segment.getLastHeight() && !headerHash.equals(lastHeaderHash))) {
            throw new VerificationException("the stored block at height=" + nextHeight + " is not in the hash chain");
        }
        ArchivedBlocks.verifyContent(block, header);
        requireEqualLocalBlock(block);
        previousHash = headerHash;
        for (OutgoingBatch batch : block.getOutgoingList()) {
            endSequences.put(
                    batch.getReceiver(),
                    batch.getFirstSequence() + batch.getBatch().getMessageSizesCount());
        }
        // A start reads these, and must not depend on a store.
        if (nextHeight == 1 || header.hasNextKeySet()) {
            localManifest.addRetainedBlocks(block);
        }
    }

    /** No header covers some fields of a block. Signature sets differ between replicas. */
    private void requireEqualLocalBlock(ArchivedBlock stored) throws VerificationException {
        ArchivedBlock local = archive.findReadableBlock(nextHeight);
        if (local != null
                && !local.toBuilder()
                        .setCertificate(stored.getCertificate())
                        .build()
                        .equals(stored)) {
            throw new VerificationException("the stored block at height=" + nextHeight + " differs from the local one");
        }
    }
}
