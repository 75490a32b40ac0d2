package dev.troth.node.group;

import dev.troth.node.runtime.Connection;
import java.util.concurrent.atomic.AtomicLong;

/** Detects an inbound connection that is slow but works: its bytes arrive, while its heartbeats wait behind them. */
final class InboundProgress {
    private final Connection connection;
    private final long maxPollCountWithoutHeartbeat;

    // Written on an I/O thread.
    private volatile long bytesAtLastFrame;
    private volatile boolean heartbeatReceived;
    private final AtomicLong frameCount = new AtomicLong();

    // Confined to the mesh's executor.
    private long bytesAtLastPoll;
    private long backlogPollCount;
    private long pollCountWithoutHeartbeat;

    InboundProgress(Connection connection, long maxPollCountWithoutHeartbeat) {
        this.connection = connection;
        this.maxPollCountWithoutHeartbeat = maxPollCountWithoutHeartbeat;
    }

    Connection getConnection() {
        return connection;
    }

    long getFrameCount() {
        return frameCount.get();
    }

    void recordFrame(boolean heartbeat) {
        frameCount.incrementAndGet();
        bytesAtLastFrame = connection.getReceivedBytes();
        if (heartbeat) {
            heartbeatReceived = true;
        }
    }

    /** Returns whether bytes have arrived since the last call, and a frame is incomplete or a heartbeat is overdue. */
    boolean pollBacklog() {
        long receivedBytes = connection.getReceivedBytes();
        boolean advanced = receivedBytes > bytesAtLastPoll;
        bytesAtLastPoll = receivedBytes;
        pollCountWithoutHeartbeat = heartbeatReceived ? 0 : pollCountWithoutHeartbeat + 1;
        heartbeatReceived = false;
        boolean hasBacklog = advanced
                && (receivedBytes > bytesAtLastFrame || pollCountWithoutHeartbeat > maxPollCountWithoutHeartbeat);
        backlogPollCount = hasBacklog ? backlogPollCount + 1 : (advanced ? 0 : backlogPollCount);
        return hasBacklog;
    }

    /** Returns whether the last two polls with new bytes found a backlog. One alone also happens on a fast link. */
    boolean hasPersistentBacklog() {
        return backlogPollCount >= 2;
    }
}
