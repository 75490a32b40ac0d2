package dev.troth.node.peer;

import dev.troth.node.runtime.Connection;
import dev.troth.proto.ReceptionReport;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a peer's {@link PeerStateQuery}. It sends nothing unless this replica leads a majority. Thread-safe. */
final class ReceptionReporter {
    private static final long MAX_QUEUED_BYTES = 64 << 10;

    private final Executor receiveExecutor;
    private final Supplier<@Nullable StreamReceiver> receiverSupplier;
    /** Limits each peer to one read at a time. */
    private final Set<String> pendingPeerIds = ConcurrentHashMap.newKeySet();

    private volatile Supplier<CompletableFuture<?>> readBarrier =
            () -> CompletableFuture.failedFuture(new IllegalStateException("readBarrier is not set"));

    ReceptionReporter(Executor receiveExecutor, Supplier<@Nullable StreamReceiver> receiverSupplier) {
        this.receiveExecutor = receiveExecutor;
        this.receiverSupplier = receiverSupplier;
    }

    void setReadBarrier(Supplier<CompletableFuture<?>> readBarrier) {
        this.readBarrier = readBarrier;
    }

    void sendReport(Connection connection, StreamRequest request) {
        String peerId = connection.getRemoteOrganizationId();
        StreamReceiver receiver = receiverSupplier.get();
        if (receiver == null || connection.getQueuedBytes() > MAX_QUEUED_BYTES || !pendingPeerIds.add(peerId)) {
            return;
        }
        var _ = readBarrier
                .get()
                .whenComplete((_, failure) -> receiveExecutor.execute(() -> {
                    pendingPeerIds.remove(peerId);
                    ReceptionReport report = failure == null ? receiver.createReceptionReport(peerId, request) : null;
                    if (report != null) {
                        connection.send(StreamResponse.newBuilder()
                                .setReception(report)
                                .build()
                                .toByteString());
                    }
                }));
    }
}
