package dev.troth.node.replication;

import static dev.troth.node.replication.EntryCodec.MODELS;

import dev.troth.proto.KeySet;
import dev.troth.proto.RaftRecord;
import dev.troth.proto.RaftSnapshot;
import dev.troth.proto.RaftVote;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The Raft state that the records of a write-ahead log add up to. It holds the locations of blocks, not their data. */
final class RestoredLog {
    private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
    private final NavigableMap<Long, LoggedBlock> committedBlocks = new TreeMap<>();
    private RaftVote vote = RaftVote.getDefaultInstance();
    private RaftSnapshot snapshot = RaftSnapshot.getDefaultInstance();
    private long snapshotSegmentNumber;

    void applyRecord(RaftRecord record, Segment.Location location) {
        switch (record.getBodyCase()) {
            case VOTE -> vote = record.getVote();
            case ENTRY -> {
                LogEntry entry = EntryCodec.decodeEntry(record.getEntry());
                if (entry.getOperation() instanceof LoggedBlock block) {
                    locateBlock(block, location);
                }
                entries.tailMap(entry.getIndex()).clear();
                entries.put(entry.getIndex(), entry);
            }
            case TAIL_BLOCK -> {
                LoggedBlock block = LoggedBlock.decode(record.getTailBlock());
                locateBlock(block, location);
                committedBlocks.put(block.getHeight(), block);
            }
            case LOCAL_SNAPSHOT -> applySnapshot(record.getLocalSnapshot(), location);
            case INSTALLED_SNAPSHOT -> {
                entries.clear();
                applySnapshot(record.getInstalledSnapshot(), location);
            }
            case PREVIOUS_SEGMENT_LENGTH, BODY_NOT_SET -> {}
        }
    }

    /** Returns whether the snapshot has its whole tail, and the entries continue the snapshot without a gap. */
    boolean isComplete() {
        return getTail().size() == snapshot.getHeight() - snapshot.getArchivedHeight()
                && entries.size() == getLastPosition().index() - snapshot.getIndex()
                && (entries.isEmpty() || entries.firstKey() == snapshot.getIndex() + 1);
    }

    /** Discards everything but the vote. */
    void clear() {
        entries.clear();
        committedBlocks.clear();
        snapshot = RaftSnapshot.getDefaultInstance();
        snapshotSegmentNumber = 0;
    }

    RaftVote getVote() {
        return vote;
    }

    RaftSnapshot getSnapshot() {
        return snapshot;
    }

    long getSnapshotSegmentNumber() {
        return snapshotSegmentNumber;
    }

    LogPosition getLastPosition() {
        return entries.isEmpty()
                ? new LogPosition(snapshot.getTerm(), snapshot.getIndex())
                : LogPosition.of(entries.lastEntry().getValue());
    }

    /** Returns the height of the last block, committed or not. */
    long getLastHeight() {
        for (LogEntry entry : entries.descendingMap().values()) {
            if (entry.getOperation() instanceof LoggedBlock block) {
                return block.getHeight();
            }
        }
        return snapshot.getHeight();
    }

    /** Returns the position of the last block up to {@code height}, or that of the snapshot if no entry has one. */
    LogPosition findBlockPosition(long height) {
        for (LogEntry entry : entries.descendingMap().values()) {
            if (entry.getOperation() instanceof LoggedBlock block && block.getHeight() <= height) {
                return LogPosition.of(entry);
            }
        }
        return new LogPosition(snapshot.getTerm(), snapshot.getIndex());
    }

    LogContents getContents() {
        return new LogContents(getTail(), List.copyOf(entries.values()));
    }

    /** Replaces all entries with {@code manifest}, which must have no tail. */
    void installSnapshot(RaftSnapshot manifest) {
        clear();
        snapshot = manifest;
    }

    /** Returns the voters as of the last entry. */
    List<String> getVoterIds(List<String> initialVoterIds) {
        for (LogEntry entry : entries.descendingMap().values()) {
            if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
                return ReplicaEndpoint.toIds(change.getVotingMembers());
            }
        }
        return getSnapshotVoterIds(initialVoterIds);
    }

    /** Returns every key set in the log. Each was certified before it was logged, even if its entry is uncommitted. */
    List<KeySet> getKeySets() {
        List<KeySet> keySets = new ArrayList<>(snapshot.getKeySetsList());
        for (LogEntry entry : entries.values()) {
            if (entry.getOperation() instanceof KeySet keySet) {
                keySets.add(keySet);
            }
        }
        return keySets;
    }

    RestoredRaftState toRaftState(
            String replicaId, List<String> initialVoterIds, RaftVote currentVote, int batchBytes) {
        String candidateId = currentVote.getCandidateId();
        // MicroRaft fails to restore a snapshot that promotes or demotes this replica, so its voters are passed as the
        // initial ones.
        List<String> voterIds = getSnapshotVoterIds(initialVoterIds);
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new ReplicaEndpoint(replicaId))
                        .setVoting(voterIds.contains(replicaId))
                        .build(),
                EntryCodec.createMembersView(0, voterIds),
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(currentVote.getTerm())
                        .setVotedFor(candidateId.isEmpty() ? null : new ReplicaEndpoint(candidateId))
                        .build(),
                createSnapshotEntry(batchBytes),
                List.copyOf(entries.values()));
    }

    private @Nullable SnapshotEntry createSnapshotEntry(int batchBytes) {
        if (snapshot.getIndex() == 0) {
            return null;
        }
        List<SnapshotPart> parts = SnapshotPart.split(snapshot, getTail(), batchBytes);
        List<SnapshotChunk> chunks = IntStream.range(0, parts.size())
                .mapToObj(index -> EntryCodec.createChunk(parts.get(index), index, parts.size()))
                .toList();
        return MODELS.createSnapshotEntryBuilder()
                .setIndex(snapshot.getIndex())
                .setTerm(snapshot.getTerm())
                .setGroupMembersView(chunks.getFirst().getGroupMembersView())
                .setSnapshotChunks(chunks)
                .build();
    }

    private List<String> getSnapshotVoterIds(List<String> initialVoterIds) {
        return snapshot.getIndex() == 0 ? initialVoterIds : snapshot.getVoters().getIdsList();
    }

    private List<LoggedBlock> getTail() {
        return List.copyOf(committedBlocks
                .subMap(snapshot.getArchivedHeight(), false, snapshot.getHeight(), true)
                .values());
    }

    private void applySnapshot(RaftSnapshot manifest, Segment.Location location) {
        snapshot = manifest;
        snapshotSegmentNumber = location.segment().getNumber();
        NavigableMap<Long, LogEntry> covered = entries.headMap(manifest.getIndex(), true);
        for (LogEntry entry : covered.values()) {
            if (entry.getOperation() instanceof LoggedBlock block) {
                committedBlocks.put(block.getHeight(), block);
            }
        }
        covered.clear();
    }

    private static void locateBlock(LoggedBlock block, Segment.Location location) {
        block.setLocation(location);
        block.evictData();
    }
}
