package dev.troth.node.replication;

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
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores Raft state in a {@link WriteAheadLog}. A block is written once: a snapshot refers to the records of its tail,
 * which keeps their segments. Corruption needs no repair protocol of its own, because the valid prefix is an old disk,
 * and every start recovers from one.
 *
 * <p>No method waits for the disk, not even {@link #flush}. Whatever depends on a record waits in the {@link LogWriter}.
 */
final class LogStore implements RaftStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);

    private final LogOptions options;
    private final LogWriter writer;
    private final boolean corrupt;
    private RaftVote vote;
    private RaftSnapshot snapshot;
    private long compactedIndex;
    private boolean retirementDue = true;

    // Confined to the writer's executor once the constructor has returned.
    private final WriteAheadLog log;
    private final Deque<LoggedBlock> cachedBlocks = new ArrayDeque<>();
    private long cachedBytes;
    private RaftVote writtenVote;
    private long snapshotSegmentNumber;

    /** Opens the store and reads its contents into {@code restored}. They are durable when this returns. */
    LogStore(Environment environment, LogOptions options, LogWriter writer, RestoredLog restored) {
        this.options = options;
        this.writer = writer;
        log = new WriteAheadLog(environment.openDisk("raft"), restored::applyRecord);
        corrupt = log.isCorrupt() || !restored.isComplete();
        if (!restored.isComplete()) {
            restored.clear();
            log.deleteAll();
        }
        if (corrupt) {
            LOGGER.warn(
                    "The Raft log is corrupt after index {}; the other replicas will supply the rest",
                    restored.getLastPosition().index());
        }
        vote = restored.getVote();
        writtenVote = vote;
        snapshot = restored.getSnapshot();
        snapshotSegmentNumber = restored.getSnapshotSegmentNumber();
        compactedIndex = snapshot.getIndex();
        startSegment();
    }

    /** Returns whether opening the store found that it had lost durable records. */
    boolean isCorrupt() {
        return corrupt;
    }

    RaftVote getVote() {
        return vote;
    }

    RaftSnapshot getSnapshot() {
        return snapshot;
    }

    /** Call it after every task. */
    void startWrites() {
        writer.startWrites(this::syncLog);
    }

    void writeVote(RaftVote newVote) {
        vote = newVote;
        writer.submitBarrier(() -> {
            append(RaftRecord.newBuilder().setVote(newVote));
            writtenVote = newVote;
        });
    }

    /** Makes {@code manifest} the snapshot. If it is {@code installed}, it replaces all entries. */
    void saveSnapshot(RaftSnapshot manifest, boolean installed) {
        RaftRecord.Builder record = installed
                ? RaftRecord.newBuilder().setInstalledSnapshot(manifest)
                : RaftRecord.newBuilder().setLocalSnapshot(manifest);
        writer.submitWrite(
                0, () -> snapshotSegmentNumber = append(record).segment().getNumber());
        snapshot = manifest;
        retirementDue = true;
    }

    /** Retires the segments that neither the entries in memory nor the snapshot need. */
    void retireSegments() {
        if (!retirementDue) {
            return;
        }
        retirementDue = false;
        long index = Math.min(compactedIndex, snapshot.getIndex());
        long archivedHeight = snapshot.getArchivedHeight();
        writer.submitWrite(0, () -> {
            // The snapshot's record may be in the same batch.
            syncLog();
            log.retireSegments(segment ->
                    segment.getNumber() < snapshotSegmentNumber && segment.isCoveredBy(index, archivedHeight));
        });
    }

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
        for (LogEntry entry : entries) {
            Supplier<RaftRecord.Builder> record = () -> RaftRecord.newBuilder().setEntry(EntryCodec.encodeEntry(entry));
            if (entry.getOperation() instanceof LoggedBlock block) {
                writeBlock(block, record);
            } else {
                writer.submitWrite(0, () -> append(record.get()));
            }
        }
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        for (LoggedBlock block : ((SnapshotPart) chunk.getOperation()).blocks()) {
            if (!block.isStored()) {
                writeBlock(block, () -> RaftRecord.newBuilder().setTailBlock(block.encode()));
            }
        }
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        compactedIndex = index;
        retirementDue = true;
    }

    @Override
    public void flush() {}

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

    private void writeBlock(LoggedBlock block, Supplier<RaftRecord.Builder> record) {
        block.markSubmitted();
        writer.submitWrite(block.getSize(), () -> cacheBlock(block, append(record.get())));
    }

    private void syncLog() {
        if (!log.isSynced()) {
            log.sync();
        }
    }

    private Segment.Location append(RaftRecord.Builder record) {
        if (log.getSegmentLength() >= options.segmentBytes()) {
            startSegment();
        }
        return log.append(record);
    }

    /** Every segment repeats the vote, so that no segment has to be kept for it. */
    private void startSegment() {
        log.startSegment();
        log.append(RaftRecord.newBuilder().setVote(writtenVote));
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
