package dev.troth.node.replica;

import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Asks the other replicas for blocks or certificates, with one request outstanding per purpose. It does not retry by
 * itself: callers repeat {@link #request} for as long as they need the block. Thread-safe.
 */
final class BlockTransferClient {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration DELAY_AFTER_EMPTY_RESPONSE = Duration.ofMillis(20);

    private final Environment environment;
    private final GroupLinks links;
    private final Supplier<List<String>> otherReplicaIds;
    private final Map<TransferPurpose, Attempt> lastAttempts = new EnumMap<>(TransferPurpose.class);

    /** The next request goes to {@code nextPeerIndex}, and not before {@code notBeforeNanos}. */
    private record Attempt(int peerIndex, int nextPeerIndex, long notBeforeNanos) {}

    BlockTransferClient(Environment environment, GroupLinks links, Supplier<List<String>> otherReplicaIds) {
        this.environment = environment;
        this.links = links;
        this.otherReplicaIds = otherReplicaIds;
    }

    /** Returns false if nothing was sent, because it is too early or no replica is connected. */
    synchronized boolean request(TransferPurpose purpose, long firstHeight, int maxBlockCount) {
        long nowNanos = environment.getMonotonicNanos();
        Attempt last = lastAttempts.get(purpose);
        List<String> peers = otherReplicaIds.get();
        if (peers.isEmpty() || (last != null && nowNanos - last.notBeforeNanos() < 0)) {
            return false;
        }
        int peerIndex = last == null ? 0 : last.nextPeerIndex() % peers.size();
        lastAttempts.put(purpose, new Attempt(peerIndex, peerIndex + 1, nowNanos + RESPONSE_TIMEOUT.toNanos()));
        TransferRequest request = TransferRequest.newBuilder()
                .setPurpose(purpose)
                .setFirstHeight(firstHeight)
                .setMaxBlockCount(maxBlockCount)
                .build();
        links.send(
                peers.get(peerIndex),
                GroupChannel.BLOCK_TRANSFER,
                TransferTraffic.newBuilder().setRequest(request).build().toByteString());
        return true;
    }

    /** Allows the next request: at once and to the same replica if this one helped, otherwise soon and to the next. */
    synchronized void onResponse(TransferResponse response) {
        long nowNanos = environment.getMonotonicNanos();
        lastAttempts.computeIfPresent(
                response.getRequest().getPurpose(),
                (_, last) -> response.getBlocksCount() > 0
                        ? new Attempt(last.peerIndex(), last.peerIndex(), nowNanos)
                        : new Attempt(
                                last.peerIndex(),
                                last.peerIndex() + 1,
                                nowNanos + DELAY_AFTER_EMPTY_RESPONSE.toNanos()));
    }
}
