package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.archive.SharedBatchCopies;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.replica.certification.Certifier;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockChunk;
import dev.troth.proto.Certificate;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Serves blocks and certificates to a replica that is behind or has a damaged archive. It blocks on the disk. */
public final class BlockTransferServer {
    /** Bounds the bytes that one request makes this replica read, and so the size of the response. */
    static final int MAX_READ_BYTES = 8 << 20;

    private static final Duration CHUNKED_BLOCK_RETENTION = Duration.ofMinutes(1);

    private final GroupLinks links;
    private final ArchivedHistory history;
    private final ReplicatedLog log;
    private final Certifier certifier;
    private final BlockRebuilder rebuilder;
    private final Map<Requester, ChunkedBlock> chunkedBlocks = new HashMap<>();

    private record Requester(String replicaId, TransferPurpose purpose) {}

    /** A serialized block that is kept between the requests for its chunks. */
    private record ChunkedBlock(long height, ByteString bytes, int checksum) {
        static ChunkedBlock fromBlock(long height, ArchivedBlock block) {
            ByteString bytes = block.toByteString();
            CRC32C checksum = new CRC32C();
            checksum.update(bytes.asReadOnlyByteBuffer());
            return new ChunkedBlock(height, bytes, (int) checksum.getValue());
        }
    }

    /** Call {@link #serve} on {@code executor}. */
    public BlockTransferServer(
            SerialExecutor executor,
            GroupLinks links,
            ArchivedHistory history,
            ReplicatedLog log,
            Certifier certifier,
            BlockRebuilder rebuilder) {
        this.links = links;
        this.history = history;
        this.log = log;
        this.certifier = certifier;
        this.rebuilder = rebuilder;
        executor.repeat(CHUNKED_BLOCK_RETENTION, chunkedBlocks::clear);
    }

    public void serve(String replicaId, TransferRequest request) {
        TransferResponse.Builder response = TransferResponse.newBuilder().setRequest(request);
        Requester requester = new Requester(replicaId, request.getPurpose());
        ChunkedBlock chunked = chunkedBlocks.remove(requester);
        if (chunked == null || chunked.height() != request.getFirstHeight() || request.getMaxBytes() <= 0) {
            chunked = addBlocks(request, response);
        }
        if (chunked != null) {
            int size = chunked.bytes().size();
            int start = Math.clamp(request.getOffset(), 0, size);
            int end = start + Math.min(size - start, Math.min(request.getMaxBytes(), MAX_READ_BYTES));
            response.setChunk(BlockChunk.newBuilder()
                    .setData(chunked.bytes().substring(start, end))
                    .setBlockSize(size)
                    .setBlockChecksum(chunked.checksum()));
            if (end < size) {
                chunkedBlocks.put(requester, chunked);
            }
        } else if (request.getPurpose() == TransferPurpose.TRANSFER_PURPOSE_REPAIR && response.getBlocksCount() == 0) {
            List<ByteString> headers =
                    certifier.listPendingHeaders(request.getFirstHeight(), request.getMaxBlockCount());
            response.addAllUncertifiedHeaders(
                    headers.isEmpty()
                            ? rebuilder.listPendingHeaders(request.getFirstHeight(), request.getMaxBlockCount())
                            : headers);
        }
        links.send(
                replicaId,
                GroupChannel.BLOCK_TRANSFER,
                TransferTraffic.newBuilder().setResponse(response).build().toByteString());
    }

    /** Adds the blocks that fit in {@code max_bytes}. Returns the first block if it alone does not fit. */
    private @Nullable ChunkedBlock addBlocks(TransferRequest request, TransferResponse.Builder response) {
        long readBytes = 0;
        long responseBytes = 0;
        while (response.getBlocksCount() < request.getMaxBlockCount() && readBytes < MAX_READ_BYTES) {
            long height = request.getFirstHeight() + response.getBlocksCount();
            // Another instance serves the requests that start in the history stores.
            if (history.isOffloaded(height) && !history.isOffloaded(request.getFirstHeight())) {
                break;
            }
            ArchivedBlock block = findBlock(height, request.getPurpose());
            if (block == null) {
                break;
            }
            ArchivedBlock selected = selectFields(block, request.getPurpose());
            readBytes += block.getSerializedSize();
            responseBytes += selected.getSerializedSize();
            if (request.getMaxBytes() > 0 && responseBytes > request.getMaxBytes()) {
                return response.getBlocksCount() == 0
                        ? ChunkedBlock.fromBlock(request.getFirstHeight(), selected)
                        : null;
            }
            response.addBlocks(selected);
        }
        return null;
    }

    private @Nullable ArchivedBlock findBlock(long height, TransferPurpose purpose) {
        Certificate certificate =
                purpose == TransferPurpose.TRANSFER_PURPOSE_CERTIFY ? history.findRecentCertificate(height) : null;
        if (certificate != null) {
            return ArchivedBlock.newBuilder().setCertificate(certificate).build();
        }
        // A block from a backup is verified completely only by its execution, which a repair does not repeat. Only a
        // repair verifies the link to the next block, so no other requester would reject an abandoned one.
        boolean isUnverified = purpose == TransferPurpose.TRANSFER_PURPOSE_REPAIR
                ? height > history.getCertifiedHeight()
                : history.precedesBrokenLink(height);
        if (history.hasBlock(height) && !isUnverified) {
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
            case TRANSFER_PURPOSE_REPAIR, TRANSFER_PURPOSE_UNSPECIFIED, UNRECOGNIZED -> SharedBatchCopies.strip(block);
        };
    }
}
