package dev.troth.node.peer;

import dev.troth.node.runtime.Connection;

/** Tells whether a connection is receiving a frame that takes long to complete. Thread-safe. */
final class PartialFrameDetector {
    private long seenBytes;

    synchronized void onFrame(Connection connection) {
        seenBytes = connection.getReceivedBytes();
    }

    /** Returns whether {@code connection} has received bytes since both its last frame and the last call. */
    synchronized boolean pollProgress(Connection connection) {
        long previousBytes = seenBytes;
        seenBytes = connection.getReceivedBytes();
        return seenBytes > previousBytes;
    }
}
