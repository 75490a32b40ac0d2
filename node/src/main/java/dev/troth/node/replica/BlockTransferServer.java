package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import dev.troth.protocol.ApiException;
import org.jspecify.annotations.Nullable;

/** Serves blocks and certificates to a replica that is behind or has a damaged archive. It blocks on the disk. */
final class BlockTransferServer {
    /** Bounds the bytes that one request makes this replica read, and so the size of the response. */
    private static final long MAX_READ_BYTES = 8 << 20;

    private final GroupLinks links;
    private final ArchivedHistory history;
    private final ReplicatedLog log;

    BlockTransferServer(GroupLinks links, ArchivedHistory history, ReplicatedLog log) {
        this.links = links;
        this.history = history;
        this.log = log;
    }

    void serve(String replicaId, TransferRequest request) {
        TransferResponse.Builder response = TransferResponse.newBuilder().setRequest(request);
        long readBytes = 0;
        while (response.getBlocksCount() < request.getMaxBlockCount() && readBytes < MAX_READ_BYTES) {
            ArchivedBlock block = findBlock(request.getFirstHeight() + response.getBlocksCount(), request.getPurpose());
            if (block == null) {
                break;
            }
            readBytes += block.getSerializedSize();
            response.addBlocks(selectFields(block, request.getPurpose()));
        }
        links.send(
                replicaId,
                GroupChannel.BLOCK_TRANSFER,
                TransferTraffic.newBuilder().setResponse(response).build().toByteString());
    }

    private @Nullable ArchivedBlock findBlock(long height, TransferPurpose purpose) {
        Certificate certificate =
                purpose == TransferPurpose.TRANSFER_PURPOSE_CERTIFY ? history.findRecentCertificate(height) : null;
        if (certificate != null) {
            return ArchivedBlock.newBuilder().setCertificate(certificate).build();
        }
        if (history.hasBlock(height)) {
            try {
                return history.readBlock(height);
            } catch (ApiException _) {
                // The block is damaged here too, and its repair has started. The log may still hold the inputs.
            }
        }
        // After a power loss, certified blocks can survive in the log alone. This replica may then need the requester's
        // signature to certify them again, so it must hand them over uncertified.
        ByteString inputs = purpose == TransferPurpose.TRANSFER_PURPOSE_EXECUTE
                        && height <= log.getStatus().committedHeight()
                ? log.readBlock(height)
                : null;
        return inputs == null
                ? null
                : ArchivedBlock.newBuilder().setBlock(inputs).build();
    }

    private static ArchivedBlock selectFields(ArchivedBlock block, TransferPurpose purpose) {
        return switch (purpose) {
            case TRANSFER_PURPOSE_CERTIFY ->
                ArchivedBlock.newBuilder()
                        .setCertificate(block.getCertificate())
                        .build();
            case TRANSFER_PURPOSE_EXECUTE ->
                block.toBuilder().clearEvents().clearOutgoing().build();
            case TRANSFER_PURPOSE_REPAIR, TRANSFER_PURPOSE_UNSPECIFIED, UNRECOGNIZED -> block;
        };
    }
}
