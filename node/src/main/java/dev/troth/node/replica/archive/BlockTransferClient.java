package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.SharedBatchCopies;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other replicas for blocks or certificates, with one request outstanding per purpose. It requests the remaining
 * chunks of a large block, but does not retry by itself: callers repeat {@link #request} for as long as they need the
 * block. Thread-safe.
 */
public final class BlockTransferClient {
    private static final Duration DELAY_AFTER_EMPTY_RESPONSE = Duration.ofMillis(20);

    private final Environment environment;
    private final GroupLinks links;
    private final Supplier<List<String>> otherReplicaIds;
    private final Map<TransferPurpose, Transfer> transfers = new EnumMap<>(TransferPurpose.class);

    /** The requests of one purpose. */
    private static final class Transfer {
        final Map<String, TransferRoute> routes = new HashMap<>();
        String replicaId = "";
        long notBeforeNanos;

        /** The last request, which went to {@code replicaId}, until it is answered. */
        @Nullable
        TransferRequest outstanding;

        /** Whether a response, possibly to an earlier request, has supplied the first block of the last request. */
        boolean satisfied;

        TransferRoute getRoute(String id) {
            return routes.computeIfAbsent(id, _ -> new TransferRoute());
        }

        /** Replicas' copies differ in their signatures, so only the replica that began a block can continue it. */
        void resumeLongestPrefix(List<String> connectedIds, long height) {
            for (String id : connectedIds) {
                if (getRoute(id).isResponsive()
                        && getRoute(id).getOffset(height) > getRoute(replicaId).getOffset(height)) {
                    replicaId = id;
                }
            }
        }
    }

    public BlockTransferClient(Environment environment, GroupLinks links, Supplier<List<String>> otherReplicaIds) {
        this.environment = environment;
        this.links = links;
        this.otherReplicaIds = otherReplicaIds;
    }

    /** Returns false if nothing was sent, because it is too early or no replica is connected. */
    public synchronized boolean request(TransferPurpose purpose, long firstHeight, int maxBlockCount) {
        Transfer transfer = transfers.computeIfAbsent(purpose, _ -> new Transfer());
        List<String> peers = otherReplicaIds.get();
        int peerIndex = peers.indexOf(transfer.replicaId);
        if (peers.isEmpty() || (peerIndex >= 0 && environment.getMonotonicNanos() - transfer.notBeforeNanos < 0)) {
            return false;
        }
        if (peerIndex >= 0 && transfer.outstanding != null) {
            transfer.getRoute(transfer.replicaId).onTimeout();
        }
        if (peerIndex < 0 || transfer.outstanding != null || !transfer.satisfied) {
            transfer.replicaId = peers.get((peerIndex + 1) % peers.size());
        }
        sendRequest(
                transfer,
                TransferRequest.newBuilder()
                        .setPurpose(purpose)
                        .setFirstHeight(firstHeight)
                        .setMaxBlockCount(maxBlockCount));
        return true;
    }

    /** Sends the next request to another replica, because the caller could not use the blocks of the last response. */
    synchronized void rejectResponse(TransferPurpose purpose) {
        Transfer transfer = transfers.get(purpose);
        if (transfer != null) {
            transfer.satisfied = false;
        }
    }

    /** Returns how many consecutive unsuccessful requests reach every connected replica. */
    int getReplicaCount() {
        return otherReplicaIds.get().size();
    }

    /**
     * Allows the next request: at once and to the same replica if this one helped, otherwise soon and to the next. Returns
     * the response, in which the whole block replaces a last chunk.
     */
    public synchronized TransferResponse onResponse(String senderId, TransferResponse received) {
        long nowNanos = environment.getMonotonicNanos();
        TransferRequest request = received.getRequest();
        Transfer transfer = transfers.computeIfAbsent(request.getPurpose(), _ -> new Transfer());
        TransferRoute route = transfer.getRoute(senderId);
        route.onResponse(received.getSerializedSize(), Math.max(0, nowNanos - request.getSentNanos()));

        TransferResponse.Builder response = received.toBuilder();
        ByteString blockBytes = received.hasChunk() ? route.addChunk(received) : null;
        ArchivedBlock block =
                blockBytes == null ? null : GroupMessages.parse(ArchivedBlock.parser(), senderId, blockBytes);
        if (block != null) {
            response.clearChunk().addBlocks(block);
        }
        restoreSharedBatches(response);
        if (blockBytes != null || response.getBlocksCount() > 0) {
            transfer.routes.values().forEach(other -> other.discardChunks(request.getFirstHeight()));
        }

        TransferRequest outstanding = transfer.outstanding;
        boolean supplied = outstanding != null
                && outstanding.getFirstHeight() == request.getFirstHeight()
                && response.getBlocksCount() > 0;
        if (supplied) {
            // After a timeout, this returns to the replica that was only late, and whose responses have already grown.
            transfer.replicaId = senderId;
            transfer.satisfied = true;
        }
        // No other late response allows a request, which would put a second one in flight for the rest of the transfer.
        if (supplied || (senderId.equals(transfer.replicaId) && request.equals(outstanding))) {
            transfer.outstanding = null;
            transfer.notBeforeNanos = nowNanos + (transfer.satisfied ? 0 : DELAY_AFTER_EMPTY_RESPONSE.toNanos());
            if (received.hasChunk() && blockBytes == null && !transfer.satisfied) {
                transfer.resumeLongestPrefix(otherReplicaIds.get(), request.getFirstHeight());
                sendRequest(transfer, request.toBuilder());
            }
        }
        return response.build();
    }

    private void sendRequest(Transfer transfer, TransferRequest.Builder builder) {
        long nowNanos = environment.getMonotonicNanos();
        TransferRoute route = transfer.getRoute(transfer.replicaId);
        TransferRequest request = builder.setMaxBytes(route.getMaxBytes())
                .setOffset(route.getOffset(builder.getFirstHeight()))
                .setSentNanos(nowNanos)
                .build();
        transfer.outstanding = request;
        transfer.satisfied = false;
        transfer.notBeforeNanos = nowNanos + route.getTimeoutNanos();
        links.send(
                transfer.replicaId,
                GroupChannel.BLOCK_TRANSFER,
                TransferTraffic.newBuilder().setRequest(request).build().toByteString());
    }

    /** A response with a malformed block counts as one without blocks, so the next request goes to another replica. */
    private static void restoreSharedBatches(TransferResponse.Builder response) {
        try {
            for (int index = 0; index < response.getBlocksCount(); index++) {
                response.setBlocks(index, SharedBatchCopies.restore(response.getBlocks(index)));
            }
        } catch (VerificationException _) {
            response.clearBlocks();
        }
    }
}
