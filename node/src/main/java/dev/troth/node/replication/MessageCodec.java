package dev.troth.node.replication;

import static dev.troth.node.replication.EntryCodec.MODELS;

import dev.troth.proto.RaftAppend;
import dev.troth.proto.RaftAppendRejected;
import dev.troth.proto.RaftCandidacy;
import dev.troth.proto.RaftChunkRequest;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.RaftSnapshotChunk;
import dev.troth.proto.RaftSnapshotOffer;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/** Converts MicroRaft's messages from and to protobuf. It omits query sequence numbers: reads bypass MicroRaft. */
final class MessageCodec {
    static final String GROUP_ID = "blocks";

    private MessageCodec() {}

    /** Drops the entries of an append request beyond {@code batchBytes}; the leader sends them in its next request. */
    static RaftEnvelope.Builder encode(RaftMessage message, int batchBytes) {
        RaftEnvelope.Builder envelope = RaftEnvelope.newBuilder().setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesRequest request ->
                envelope.setFlowControlSequence(request.getFlowControlSequenceNumber())
                        .setAppend(encodeAppend(request, batchBytes));
            case AppendEntriesSuccessResponse response ->
                envelope.setFlowControlSequence(response.getFlowControlSequenceNumber())
                        .setAppendAccepted(response.getLastLogIndex());
            case AppendEntriesFailureResponse response ->
                envelope.setFlowControlSequence(response.getFlowControlSequenceNumber())
                        .setAppendRejected(
                                RaftAppendRejected.newBuilder().setExpectedNextIndex(response.getExpectedNextIndex()));
            case InstallSnapshotRequest request ->
                envelope.setFlowControlSequence(request.getFlowControlSequenceNumber())
                        .setSnapshotOffer(encodeOffer(request));
            case InstallSnapshotResponse response ->
                envelope.setFlowControlSequence(response.getFlowControlSequenceNumber())
                        .setChunkRequest(RaftChunkRequest.newBuilder()
                                .setSnapshotIndex(response.getSnapshotIndex())
                                .setChunkIndex(response.getRequestedSnapshotChunkIndex()));
            case PreVoteRequest request ->
                envelope.setPreVoteRequest(encodeCandidacy(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> envelope.setPreVoteGranted(response.isGranted());
            case VoteRequest request ->
                envelope.setVoteRequest(encodeCandidacy(request.getLastLogTerm(), request.getLastLogIndex())
                        .setSticky(request.isSticky()));
            case VoteResponse response -> envelope.setVoteGranted(response.isGranted());
            case TriggerLeaderElectionRequest request ->
                envelope.setElectionTrigger(encodeCandidacy(request.getLastLogTerm(), request.getLastLogIndex()));
            default -> throw new IllegalArgumentException("Unknown Raft message type " + message.getClass());
        };
    }

    static RaftMessage decode(String senderId, RaftEnvelope envelope) {
        RaftEndpoint sender = new ReplicaEndpoint(senderId);
        int term = envelope.getTerm();
        long sequence = envelope.getFlowControlSequence();
        return switch (envelope.getBodyCase()) {
            case APPEND ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(sequence)
                        .setPreviousLogTerm(envelope.getAppend().getPreviousLogTerm())
                        .setPreviousLogIndex(envelope.getAppend().getPreviousLogIndex())
                        .setCommitIndex(envelope.getAppend().getCommitIndex())
                        .setLogEntries(envelope.getAppend().getEntriesList().stream()
                                .map(EntryCodec::decodeEntry)
                                .toList())
                        .build();
            case APPEND_ACCEPTED ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(sequence)
                        .setLastLogIndex(envelope.getAppendAccepted())
                        .build();
            case APPEND_REJECTED ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(sequence)
                        .setExpectedNextIndex(envelope.getAppendRejected().getExpectedNextIndex())
                        .build();
            case SNAPSHOT_OFFER -> decodeOffer(sender, envelope);
            case CHUNK_REQUEST ->
                MODELS.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(sequence)
                        .setSnapshotIndex(envelope.getChunkRequest().getSnapshotIndex())
                        .setRequestedSnapshotChunkIndex(
                                envelope.getChunkRequest().getChunkIndex())
                        .build();
            case PRE_VOTE_REQUEST ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getPreVoteRequest().getLastLogTerm())
                        .setLastLogIndex(envelope.getPreVoteRequest().getLastLogIndex())
                        .build();
            case PRE_VOTE_GRANTED ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getPreVoteGranted())
                        .build();
            case VOTE_REQUEST ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getVoteRequest().getLastLogTerm())
                        .setLastLogIndex(envelope.getVoteRequest().getLastLogIndex())
                        .setSticky(envelope.getVoteRequest().getSticky())
                        .build();
            case VOTE_GRANTED ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getVoteGranted())
                        .build();
            case ELECTION_TRIGGER ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getElectionTrigger().getLastLogTerm())
                        .setLastLogIndex(envelope.getElectionTrigger().getLastLogIndex())
                        .build();
            case PROGRESS, BODY_NOT_SET ->
                throw new IllegalArgumentException(
                        "MicroRaft has no message for body=" + envelope.getBodyCase() + " from " + senderId);
        };
    }

    private static RaftAppend.Builder encodeAppend(AppendEntriesRequest request, int batchBytes) {
        RaftAppend.Builder append = RaftAppend.newBuilder()
                .setPreviousLogTerm(request.getPreviousLogTerm())
                .setPreviousLogIndex(request.getPreviousLogIndex())
                .setCommitIndex(request.getCommitIndex());
        List<LogEntry> entries = request.getLogEntries();
        int count = LoggedBlock.countBatch(
                entries.stream().map(LogEntry::getOperation).toList(), batchBytes);
        entries.subList(0, count).forEach(entry -> append.addEntries(EntryCodec.encodeEntry(entry)));
        return append;
    }

    private static RaftSnapshotOffer.Builder encodeOffer(InstallSnapshotRequest request) {
        RaftSnapshotOffer.Builder offer = RaftSnapshotOffer.newBuilder()
                .setIndex(request.getSnapshotIndex())
                .setTerm(request.getSnapshotTerm())
                .setVotersIndex(request.getGroupMembersView().getLogIndex())
                .setVoters(EntryCodec.encodeVoters(request.getGroupMembersView().getVotingMembers()))
                .setChunkCount(request.getTotalSnapshotChunkCount());
        SnapshotChunk chunk = request.getSnapshotChunk();
        if (chunk != null) {
            SnapshotPart part = (SnapshotPart) chunk.getOperation();
            offer.setChunk(RaftSnapshotChunk.newBuilder()
                    .setChunkIndex(chunk.getSnapshotChunkIndex())
                    .setManifest(part.manifest())
                    .addAllBlocks(
                            part.blocks().stream().map(LoggedBlock::encode).toList()));
        }
        return offer;
    }

    private static RaftMessage decodeOffer(RaftEndpoint leader, RaftEnvelope envelope) {
        RaftSnapshotOffer offer = envelope.getSnapshotOffer();
        InstallSnapshotRequest.InstallSnapshotRequestBuilder request = MODELS.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(leader)
                .setTerm(envelope.getTerm())
                .setFlowControlSequenceNumber(envelope.getFlowControlSequence())
                .setSenderLeader(true)
                .setSnapshottedMembers(List.of(leader))
                .setSnapshotIndex(offer.getIndex())
                .setSnapshotTerm(offer.getTerm())
                .setGroupMembersView(EntryCodec.createMembersView(
                        offer.getVotersIndex(), offer.getVoters().getIdsList()))
                .setTotalSnapshotChunkCount(offer.getChunkCount());
        if (offer.hasChunk()) {
            RaftSnapshotChunk chunk = offer.getChunk();
            SnapshotPart part = new SnapshotPart(
                    chunk.getManifest(),
                    chunk.getBlocksList().stream().map(LoggedBlock::decode).toList());
            request.setSnapshotChunk(EntryCodec.createChunk(part, chunk.getChunkIndex(), offer.getChunkCount()));
        }
        return request.build();
    }

    private static RaftCandidacy.Builder encodeCandidacy(int lastLogTerm, long lastLogIndex) {
        return RaftCandidacy.newBuilder().setLastLogTerm(lastLogTerm).setLastLogIndex(lastLogIndex);
    }
}
