package dev.troth.node.group;

import dev.troth.node.runtime.Connection;

/** Detects an inbound connection that is slow but works: its bytes arrive, while its heartbeats wait behind them. */
final class InboundProgress {
    private final Connection connection;
    private final long maxPollCountWithoutHeartbeat;

    // Written on an I/O thread.
    private volatile long bytesAtLastFrame;
    private volatile boolean heartbeatReceived;

    private volatile boolean hasBacklog;

    // Confined to the mesh's executor.
    private long bytesAtLastPoll;
    private long pollCountWithoutHeartbeat;

    InboundProgress(Connection connection, long maxPollCountWithoutHeartbeat) {
        this.connection = connection;
        this.maxPollCountWithoutHeartbeat = maxPollCountWithoutHeartbeat;
    }

    Connection getConnection() {
        return connection;
    }

    void recordFrame(boolean heartbeat) {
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
        hasBacklog = advanced
                && (receivedBytes > bytesAtLastFrame || pollCountWithoutHeartbeat > maxPollCountWithoutHeartbeat);
        return hasBacklog;
    }

    /** Returns the last result of {@link #pollBacklog}. Thread-safe. */
    boolean hasBacklog() {
        return hasBacklog;
    }
}
