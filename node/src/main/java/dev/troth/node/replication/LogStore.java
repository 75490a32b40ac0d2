package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.RaftRecord;
import dev.troth.proto.RaftSnapshot;
import dev.troth.proto.RaftVote;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores Raft state in a {@link WriteAheadLog}. A block is written once: a snapshot refers to the records of its tail,
 * which keeps their segments. Corruption needs no repair protocol of its own, because the valid prefix counts as a lost
 * disk, and every start can recover from one.
 */
final class LogStore implements RaftStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
    private static final int SYNC_SAMPLE_COUNT = 4;

    /** A full segment grows until it has had this many syncs, so that sealing takes a small share of a slow disk's time. */
    private static final int MIN_SYNCS_PER_SEGMENT = 16;

    private static final long MAX_EXCESS_SEGMENT_BYTES = 8 << 20;

    private final Environment environment;
    private final LogOptions options;
    private final FailureLatch failures;
    private final WriteAheadLog log;
    private final LogLoss loss;
    private final Deque<LoggedBlock> cachedBlocks = new ArrayDeque<>();
    private final long[] recentSyncNanos = new long[SYNC_SAMPLE_COUNT];

    private volatile LongSummaryStatistics recentSyncs =
            Arrays.stream(recentSyncNanos).summaryStatistics();
    private long cachedBytes;
    private long syncCount;
    private long sealSyncCount;
    private RaftVote vote;
    private boolean voteSynced;
    private RaftSnapshot snapshot;
    private long snapshotSegmentNumber;
    private long compactedIndex;

    /**
     * Opens the store and reads its contents into {@code restored}. They are durable when this returns.
     *
     * @param certifiedHeight a replica executes only blocks that its log has committed, so a log that ends before this was cut
     */
    LogStore(
            Environment environment,
            LogOptions options,
            FailureLatch failures,
            RestoredLog restored,
            long certifiedHeight) {
        this.environment = environment;
        this.options = options;
        this.failures = failures;
        Disk disk = environment.openDisk("raft");
        loss = new LogLoss(disk);
        log = new WriteAheadLog(disk, restored::applyRecord);
        if (!restored.isComplete()) {
            restored.clear();
            log.discardAll();
        }
        boolean corrupt =
                log.isCorrupt() || (!log.isEmpty() && !loss.isRecorded() && restored.getLastHeight() < certifiedHeight);
        if (corrupt) {
            LOGGER.warn(
                    "The Raft log is corrupt after index {}; the other replicas will supply the rest",
                    restored.getLastPosition().index());
        }
        if (corrupt || log.isEmpty()) {
            loss.recordLoss(corrupt);
        }
        vote = restored.getVote();
        snapshot = restored.getSnapshot();
        snapshotSegmentNumber = restored.getSnapshotSegmentNumber();
        compactedIndex = snapshot.getIndex();
        startSegment();
    }

    LogVerifier createVerifier() {
        return log.createVerifier();
    }

    /**
     * Replaces damaged files with a new copy of {@code contents}. Throws if a block is neither readable nor archived.
     *
     * @param archiveReader returns the archived block at a height, or null
     */
    void rewriteLog(LogContents contents, LongFunction<@Nullable ByteString> archiveReader) {
        failures.run(() -> log.rewriteRecords(appender -> {
            var _ = appender.apply(RaftRecord.newBuilder().setVote(vote));
            for (LoggedBlock block : contents.committedBlocks()) {
                block.loadData(archiveReader);
                cacheBlock(block, appender.apply(RaftRecord.newBuilder().setTailBlock(block.encode())));
            }
            snapshotSegmentNumber = appender.apply(RaftRecord.newBuilder().setInstalledSnapshot(snapshot))
                    .segment()
                    .getNumber();
            for (LogEntry entry : contents.entries()) {
                if (entry.getOperation() instanceof LoggedBlock block) {
                    block.loadData(archiveReader);
                }
                appendEntry(entry, appender);
            }
        }));
        LOGGER.warn(
                "Rewrote the damaged Raft log from memory and the archive: entry_count={}",
                contents.entries().size());
    }

    void enableMirroring() {
        log.enableMirroring();
    }

    LogLoss getLoss() {
        return loss;
    }

    /** Records that the log lacks nothing that it once had. */
    void clearLoss() {
        if (loss.isRecorded()) {
            flush();
            loss.clear();
        }
    }

    RaftVote getVote() {
        return vote;
    }

    RaftSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns the shortest of the last few syncs, which one pause of the process does not affect. Thread-safe. */
    long getMinSyncMicros() {
        return TimeUnit.NANOSECONDS.toMicros(recentSyncs.getMin());
    }

    /** Returns the longest of the last few syncs, which shows at once that a disk has become slow. */
    long getMaxSyncMicros() {
        return TimeUnit.NANOSECONDS.toMicros(recentSyncs.getMax());
    }

    /** Writes the vote. Call {@link #syncVote} before it has any effect outside this process. */
    void writeVote(RaftVote newVote) {
        failures.run(() -> log.append(RaftRecord.newBuilder().setVote(newVote)));
        vote = newVote;
        voteSynced = false;
    }

    void syncVote() {
        if (!voteSynced) {
            flush();
        }
    }

    /** Makes {@code manifest} the durable snapshot. If it is {@code installed}, it replaces all entries. */
    void saveSnapshot(RaftSnapshot manifest, boolean installed) {
        RaftRecord.Builder record = installed
                ? RaftRecord.newBuilder().setInstalledSnapshot(manifest)
                : RaftRecord.newBuilder().setLocalSnapshot(manifest);
        long segmentNumber = log.append(record).segment().getNumber();
        flush();
        snapshot = manifest;
        snapshotSegmentNumber = segmentNumber;
    }

    /**
     * Continues in a new segment if the current one is full. That takes two syncs, so call it in a task of its own: in an
     * append they would add to its sync, for every large entry of its batch, and delay heartbeats beyond their timeout.
     */
    void sealFullSegment() {
        long excessBytes = log.getSegmentLength() - options.segmentBytes();
        if (log.hasOutdatedLayout()
                || excessBytes >= (syncCount - sealSyncCount >= MIN_SYNCS_PER_SEGMENT ? 0 : MAX_EXCESS_SEGMENT_BYTES)) {
            sealSyncCount = syncCount;
            failures.run(this::startSegment);
        }
    }

    /** Retires the segments that neither the entries in memory nor the snapshot need. */
    void retireSegments() {
        long index = Math.min(compactedIndex, snapshot.getIndex());
        log.retireSegments(segment -> segment.getNumber() < snapshotSegmentNumber
                && segment.isCoveredBy(index, snapshot.getArchivedHeight()));
    }

    /** MicroRaft stores a term and then a vote in it; syncing only before the next message saves one sync of the two. */
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint candidate = state.getVotedFor();
        writeVote(RaftVote.newBuilder()
                .setTerm(state.getTerm())
                .setCandidateId(candidate == null ? "" : ReplicaEndpoint.toId(candidate))
                .build());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        failures.run(() -> entries.forEach(entry -> appendEntry(entry, log::append)));
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        failures.run(() -> {
            for (LoggedBlock block : ((SnapshotPart) chunk.getOperation()).blocks()) {
                if (!block.isStored()) {
                    cacheBlock(block, log.append(RaftRecord.newBuilder().setTailBlock(block.encode())));
                }
            }
        });
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        compactedIndex = index;
    }

    @Override
    public void flush() {
        failures.run(() -> {
            if (!log.isSynced()) {
                long startNanos = environment.getMonotonicNanos();
                log.syncAndMark();
                recentSyncNanos[(int) (syncCount++ % SYNC_SAMPLE_COUNT)] = environment.getMonotonicNanos() - startNanos;
                recentSyncs = Arrays.stream(recentSyncNanos).summaryStatistics();
            }
        });
        voteSynced = true;
    }

    /** The record of the next entry or snapshot replaces the truncated entries. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    /** The blocks of an abandoned transfer are committed ones, and are retired with their segments. */
    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    /** The configuration supplies the endpoint, and the log says whether it votes. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    /** The federation file supplies the initial members. */
    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    /** Every segment repeats the vote, so that no segment has to be kept for it. */
    private void startSegment() {
        log.startSegment();
        log.append(RaftRecord.newBuilder().setVote(vote));
    }

    private void appendEntry(LogEntry entry, Function<RaftRecord.Builder, Segment.Location> appender) {
        Segment.Location location = appender.apply(RaftRecord.newBuilder().setEntry(EntryCodec.encodeEntry(entry)));
        if (entry.getOperation() instanceof LoggedBlock block) {
            cacheBlock(block, location);
        }
    }

    private void cacheBlock(LoggedBlock block, Segment.Location location) {
        block.setLocation(location);
        cachedBlocks.add(block);
        cachedBytes += block.getSize();
        while (cachedBytes > options.cacheBytes() || cachedBlocks.size() > options.snapshotInterval()) {
            LoggedBlock evicted = cachedBlocks.remove();
            evicted.evictData();
            cachedBytes -= evicted.getSize();
        }
    }
}
