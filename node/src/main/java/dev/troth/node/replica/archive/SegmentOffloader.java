package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.archive.SegmentAdoption;
import dev.troth.ledger.archive.SegmentUpload;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.store.LostObjectException;
import dev.troth.ledger.store.StoreException;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Federation;
import dev.troth.proto.SegmentManifest;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves full archive segments to the history stores. The leader uploads a segment and publishes its manifest; each replica
 * then verifies the copies for itself and deletes its own. A replica that lacks a published segment adopts it in the same
 * way, instead of fetching its blocks. A pass goes from the newest segment to the oldest, because the block after a segment
 * authenticates it. Runs on its own executor, which may block on a store.
 */
public final class SegmentOffloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentOffloader.class);
    private static final Duration START_DELAY = Duration.ofSeconds(1);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(10);
    private static final long STEP_BYTES = 2 << 20;

    /** A follower uploads segments itself if the leader publishes none of the awaited ones for this long. */
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(10);

    /** From this point of the wait, each pass of a follower checks that the stores accept writes. */
    private static final Duration WRITE_PROBE_DELAY = PUBLICATION_TIMEOUT.dividedBy(2);

    private static final Duration REJECTION_RETRY_DELAY = Duration.ofMinutes(10);

    /** The repair fetches the block after a missing segment first. */
    private static final Duration SUCCESSOR_POLL_INTERVAL = Duration.ofMillis(250);

    private static final int MAX_SUCCESSOR_POLL_COUNT = 240;

    /** The replica, as far as an offloader needs it. */
    public record Owner(
            Federation federation,
            String organizationId,
            String replicaId,
            BooleanSupplier isLeader,
            LongSupplier checkpointHeight,
            Predicate<String> isRetiredPeer,
            Supplier<List<Long>> disputedHeights) {}

    private interface Step {
        void run() throws VerificationException;
    }

    private final Environment environment;
    private final OffloadSettings settings;
    private final Owner owner;
    private final BlockArchive archive;
    private final ArchivedHistory history;
    private final ArchiveRepair repair;
    private final SerialExecutor executor;

    // The next four are by a segment's first height.
    /** The time of the block after each segment that is too recent. */
    private final Map<Long, Long> endTimesMillis = new HashMap<>();

    /** The end sequences of each segment that has an unacknowledged message. */
    private final Map<Long, Map<String, Long>> unacknowledgedSegments = new HashMap<>();

    /** The segments whose published copies have failed the verification. */
    private final Set<Long> rejectedSegments = new HashSet<>();

    private final Map<Long, Long> retryTimesNanos = new HashMap<>();

    /** The first height of the pass's current segment. */
    private long firstHeight;

    private @Nullable Long publicationWaitStartNanos;

    /** The first height of the unpublished segment that set {@link #publicationWaitStartNanos}. Later ones are not awaited. */
    private long publicationWaitHeight;

    private boolean passHasUnpublishedSegment;
    private boolean passHasProbedStores;

    /** Set by the pass's first failure of a store. The pass then only adopts missing segments, from any store. */
    private boolean hasStoreFailed;

    private String lastFailure = "";

    public SegmentOffloader(
            Environment environment,
            OffloadSettings settings,
            Owner owner,
            BlockArchive archive,
            ArchivedHistory history,
            ArchiveRepair repair) {
        this.environment = environment;
        this.settings = settings;
        this.owner = owner;
        this.archive = archive;
        this.history = history;
        this.repair = repair;
        this.executor = environment.createExecutor("history-offload");
    }

    public void start() {
        scheduleStep(START_DELAY, this::startPass);
    }

    private void startPass() {
        ChainState state = history.getChainState();
        // Until version 4 is active, the replica may return to a release that cannot read a manifest.
        // The blocks before a broken link may be abandoned ones, which must not reach the stores.
        if (state == null || !state.getRules().includes(Rules.VERSION_4) || archive.getUnlinkedHeight() > 0) {
            start();
            return;
        }
        // One more full segment stays for the Raft log, and a restart executes the blocks after the checkpoint.
        long maxHeight = Math.min(
                Math.min(state.getHeight(), archive.getSyncedHeight()) - archive.getBlocksPerSegment(),
                owner.checkpointHeight().getAsLong() - 1);
        firstHeight = maxHeight - Math.floorMod(maxHeight, archive.getBlocksPerSegment()) + 1;
        passHasUnpublishedSegment = false;
        passHasProbedStores = false;
        hasStoreFailed = false;
        selectNextSegment();
    }

    private void endPass() {
        repair.deferRepairsUpTo(0);
        scheduleStep(PASS_INTERVAL, this::startPass);
    }

    private void selectNextSegment() {
        do {
            firstHeight -= archive.getBlocksPerSegment();
        } while (firstHeight >= 1 && !needsInspection());
        if (firstHeight >= 1) {
            scheduleStep(Duration.ZERO, this::inspectSegment);
            return;
        }
        if (!passHasUnpublishedSegment && !hasStoreFailed) {
            publicationWaitStartNanos = null;
        }
        endPass();
    }

    private boolean needsInspection() {
        if (archive.isOffloaded(firstHeight)) {
            return !hasStoreFailed && archive.pollStoreFailure(firstHeight);
        }
        return !isKnownToStay() && (!hasStoreFailed || isMissing());
    }

    private boolean isMissing() {
        HeightRange damage = archive.findDamagedRange(firstHeight);
        return damage != null && damage.firstHeight() <= firstHeight && damage.lastHeight() >= getLastHeight();
    }

    private boolean isKnownToStay() {
        Long endTimeMillis = endTimesMillis.get(firstHeight);
        Long retryTimeNanos = retryTimesNanos.get(firstHeight);
        return (endTimeMillis != null && isRecent(endTimeMillis))
                || (retryTimeNanos != null && environment.getMonotonicNanos() - retryTimeNanos < 0)
                || isDisputed()
                || !isAcknowledged(unacknowledgedSegments.getOrDefault(firstHeight, Map.of()));
    }

    /** A start compares a disputed block with the stored evidence, and must not depend on a store. */
    private boolean isDisputed() {
        return owner.disputedHeights().get().stream()
                .anyMatch(height -> height >= firstHeight && height <= getLastHeight());
    }

    private void inspectSegment() throws VerificationException {
        if (archive.isOffloaded(firstHeight)) {
            adoptLaterUpload();
            return;
        }
        HeightRange damage = archive.findDamagedRange(firstHeight);
        if (damage != null && damage.firstHeight() <= getLastHeight()) {
            SegmentManifest published = findPublishedManifest();
            if (published == null) {
                selectNextSegment();
            } else {
                repair.deferRepairsUpTo(getLastHeight());
                adoptDamagedSegment(published, /* pollCount= */ 0);
            }
            return;
        }
        if (hasStoreFailed) {
            selectNextSegment();
            return;
        }
        repair.deferRepairsUpTo(0);
        BlockHeader successor = findSuccessor();
        if (successor == null || isKnownToStay()) {
            selectNextSegment();
            return;
        }
        SegmentManifest published = findPublishedManifest();
        if (published != null) {
            startAdoption(published, successor.getPreviousHash());
        } else if (mayUpload()) {
            var upload = new SegmentUpload(archive, settings.store(), firstHeight, SegmentUpload.CHUNK_SIZE);
            continueUpload(upload, successor.getPreviousHash());
        } else {
            selectNextSegment();
        }
    }

    /** The stores may only be misconfigured, so the local manifest stays until other objects are verified. */
    private void adoptLaterUpload() throws VerificationException {
        SegmentManifest published = SegmentAdoption.findPublishedManifest(archive, settings.store(), firstHeight);
        if (published == null || SegmentAdoption.isAdopted(archive, published)) {
            selectNextSegment();
            return;
        }
        BlockHeader successor = findSuccessor();
        if (successor == null) {
            // Its segment may be lost too. The next pass adopts that one first.
            archive.reportStoreFailure(firstHeight);
            selectNextSegment();
        } else {
            startAdoption(published, successor.getPreviousHash());
        }
    }

    private void adoptDamagedSegment(SegmentManifest published, int pollCount) throws VerificationException {
        BlockHeader successor = findSuccessor();
        if (successor == null && pollCount < MAX_SUCCESSOR_POLL_COUNT) {
            scheduleStep(SUCCESSOR_POLL_INTERVAL, () -> adoptDamagedSegment(published, pollCount + 1));
        } else if (successor == null || !needsInspection()) {
            selectNextSegment();
        } else {
            startAdoption(published, successor.getPreviousHash());
        }
    }

    private @Nullable SegmentManifest findPublishedManifest() {
        if (rejectedSegments.contains(firstHeight)) {
            return null;
        }
        return hasStoreFailed
                ? SegmentAdoption.findReachableManifest(archive, settings.store(), firstHeight)
                : SegmentAdoption.findPublishedManifest(archive, settings.store(), firstHeight);
    }

    /** Returns the header of the block after the segment, or null if that block awaits repair. */
    private @Nullable BlockHeader findSuccessor() {
        long height = getLastHeight() + 1;
        ArchivedBlock block = archive.isDamaged(height) ? null : history.fetchBlock(height);
        if (block == null) {
            return null;
        }
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate());
        endTimesMillis.put(firstHeight, header.getTimeMillis());
        return header;
    }

    private boolean mayUpload() {
        passHasUnpublishedSegment = true;
        if (publicationWaitStartNanos == null) {
            publicationWaitStartNanos = environment.getMonotonicNanos();
            publicationWaitHeight = firstHeight;
        }
        if (owner.isLeader().getAsBoolean()) {
            return true;
        }
        long waitNanos = environment.getMonotonicNanos() - publicationWaitStartNanos;
        if (waitNanos >= WRITE_PROBE_DELAY.toNanos() && !passHasProbedStores) {
            probeStores();
        }
        return waitNanos >= PUBLICATION_TIMEOUT.toNanos();
    }

    /** The leader cannot publish while a store refuses writes, so that time does not count toward {@link #PUBLICATION_TIMEOUT}. */
    private void probeStores() {
        passHasProbedStores = true;
        try {
            settings.store().requireDistinctStores(owner.replicaId());
        } catch (StoreException exception) {
            publicationWaitStartNanos = null;
            throw exception;
        }
    }

    private void continueUpload(SegmentUpload upload, ByteString lastHeaderHash) throws VerificationException {
        SegmentManifest manifest = upload.uploadNextChunk();
        if (manifest == null) {
            scheduleStep(STEP_INTERVAL, () -> continueUpload(upload, lastHeaderHash));
        } else {
            continueAdoption(createAdoption(manifest, lastHeaderHash), /* isOwnUpload= */ true);
        }
    }

    private void startAdoption(SegmentManifest published, ByteString lastHeaderHash) throws VerificationException {
        continueAdoption(createAdoption(published, lastHeaderHash), /* isOwnUpload= */ false);
    }

    private SegmentAdoption createAdoption(SegmentManifest manifest, ByteString lastHeaderHash)
            throws VerificationException {
        KeyHistory keys = KeyHistory.verify(
                owner.federation(), owner.organizationId(), history.getKeyHistory(owner.organizationId()));
        if (hasStoreFailed) {
            return SegmentAdoption.fromAnyStore(archive, settings.store(), manifest, keys, lastHeaderHash);
        }
        settings.store().requireDistinctStores(owner.replicaId());
        return new SegmentAdoption(archive, settings.store(), manifest, keys, lastHeaderHash);
    }

    private void continueAdoption(SegmentAdoption adoption, boolean isOwnUpload) throws VerificationException {
        if (!adoption.verifyBlocks(STEP_BYTES)) {
            scheduleStep(STEP_INTERVAL, () -> continueAdoption(adoption, isOwnUpload));
            return;
        }
        // Neither a newer segment nor a manifest without its objects shows that the leader has the awaited segments.
        if (!isOwnUpload && firstHeight <= publicationWaitHeight) {
            publicationWaitStartNanos = null;
        }
        if (isAcknowledged(adoption.getEndSequences())) {
            adoption.replaceLocalSegment();
            unacknowledgedSegments.remove(firstHeight);
            endTimesMillis.remove(firstHeight);
            LOGGER.info("Offloaded a segment: first_height={} last_height={}", firstHeight, getLastHeight());
        } else {
            adoption.publishManifest();
            unacknowledgedSegments.put(firstHeight, adoption.getEndSequences());
            LOGGER.info("Keeping a segment until its messages are acknowledged: first_height={}", firstHeight);
        }
        rejectedSegments.remove(firstHeight);
        lastFailure = "";
        selectNextSegment();
    }

    /**
     * A receiver can ask again for any message that it has not acknowledged, and must not depend on a store for it. A retired
     * one never acknowledges again.
     */
    private boolean isAcknowledged(Map<String, Long> endSequences) {
        InboxState inbox = getChainState().getInboxState();
        return endSequences.entrySet().stream()
                .filter(end -> !end.getKey().equals(owner.organizationId()) && inbox.hasPeer(end.getKey()))
                .allMatch(end -> inbox.getAcknowledgedCount(end.getKey()) >= end.getValue()
                        || owner.isRetiredPeer().test(end.getKey()));
    }

    private boolean isRecent(long timeMillis) {
        return getChainState().getTimeMillis() - timeMillis
                < settings.localRetention().toMillis();
    }

    private ChainState getChainState() {
        return Objects.requireNonNull(history.getChainState());
    }

    private long getLastHeight() {
        return firstHeight + archive.getBlocksPerSegment() - 1;
    }

    /** A failure discards the segment's progress, so that a deletion always follows one uninterrupted verification. */
    private void scheduleStep(Duration delay, Step step) {
        executor.schedule(delay, () -> {
            try {
                step.run();
            } catch (VerificationException | LostObjectException exception) {
                reportFailure(exception);
                settings.store().countError();
                rejectSegment();
                selectNextSegment();
            } catch (CorruptBlockException exception) {
                reportFailure(exception);
                repair.readOrReport(exception.getHeight());
                selectNextSegment();
            } catch (StoreException exception) {
                reportFailure(exception);
                continueWithoutStore();
            } catch (ApiException exception) {
                reportFailure(exception);
                endPass();
            }
        });
    }

    /** If the pass ended here, the repair would copy every missing segment, although another store has it. */
    private void continueWithoutStore() {
        if (hasStoreFailed) {
            endPass();
            return;
        }
        hasStoreFailed = true;
        firstHeight += archive.getBlocksPerSegment();
        selectNextSegment();
    }

    /** The next attempt uploads the local segment. If that fails too, the one after it waits. */
    private void rejectSegment() {
        passHasUnpublishedSegment = true;
        if (!rejectedSegments.add(firstHeight)) {
            rejectedSegments.remove(firstHeight);
            retryTimesNanos.put(firstHeight, environment.getMonotonicNanos() + REJECTION_RETRY_DELAY.toNanos());
        }
    }

    private void reportFailure(Exception exception) {
        String failure = String.valueOf(exception.getMessage());
        if (!failure.equals(lastFailure)) {
            LOGGER.warn("Cannot offload a segment: first_height={} cause={}", firstHeight, failure);
        }
        lastFailure = failure;
    }
}
