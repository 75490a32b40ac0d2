package dev.troth.node.replication;

import dev.troth.proto.KeySet;
import dev.troth.proto.RaftEntry;
import dev.troth.proto.RaftVoters;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.Collection;
import java.util.List;

/** Converts MicroRaft's log entries and snapshot chunks from and to protobuf. */
final class EntryCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
    static final Object NEW_TERM_OPERATION = "new term";

    private EntryCodec() {}

    static RaftEntry encodeEntry(LogEntry entry) {
        RaftEntry.Builder builder =
                RaftEntry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
        switch (entry.getOperation()) {
            case LoggedBlock block -> builder.setBlock(block.encode());
            case KeySet keySet -> builder.setKeySet(keySet);
            case UpdateRaftGroupMembersOp change -> builder.setVoters(encodeVoters(change.getVotingMembers()));
            default -> builder.clearOperation();
        }
        return builder.build();
    }

    static LogEntry decodeEntry(RaftEntry entry) {
        Object operation = switch (entry.getOperationCase()) {
            case BLOCK -> LoggedBlock.decode(entry.getBlock());
            case KEY_SET -> entry.getKeySet();
            case VOTERS -> decodeMembershipChange(entry.getVoters());
            case OPERATION_NOT_SET -> NEW_TERM_OPERATION;
        };
        return MODELS.createLogEntryBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setOperation(operation)
                .build();
    }

    static RaftVoters encodeVoters(Collection<RaftEndpoint> voters) {
        return RaftVoters.newBuilder().addAllIds(ReplicaEndpoint.toIds(voters)).build();
    }

    static RaftGroupMembersView createMembersView(long index, List<String> voterIds) {
        List<RaftEndpoint> voters = ReplicaEndpoint.fromIds(voterIds);
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(voters)
                .setVotingMembers(voters)
                .build();
    }

    static SnapshotChunk createChunk(SnapshotPart part, int chunkIndex, int chunkCount) {
        return MODELS.createSnapshotChunkBuilder()
                .setIndex(part.manifest().getIndex())
                .setTerm(part.manifest().getTerm())
                .setGroupMembersView(createMembersView(
                        part.manifest().getVotersIndex(),
                        part.manifest().getVoters().getIdsList()))
                .setOperation(part)
                .setSnapshotChunkIndex(chunkIndex)
                .setSnapshotChunkCount(chunkCount)
                .build();
    }

    /**
     * MicroRaft reads a change's endpoint and mode only to terminate a node that applies its own removal. That would also
     * terminate a replica that replays a removal from before it rejoined, so no decoded change is marked as a removal.
     */
    private static UpdateRaftGroupMembersOp decodeMembershipChange(RaftVoters change) {
        List<RaftEndpoint> voters = ReplicaEndpoint.fromIds(change.getIdsList());
        return MODELS.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(voters)
                .setVotingMembers(voters)
                .setEndpoint(voters.getLast())
                .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                .build();
    }
}
