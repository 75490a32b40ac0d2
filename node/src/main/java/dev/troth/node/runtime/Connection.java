package dev.troth.node.runtime;

import com.google.protobuf.ByteString;

/**
 * Delivers a prefix of the frames that were sent, in order. A broken connection may stay silent without closing. Any
 * thread may call these methods.
 */
public interface Connection {
    String getRemoteOrganizationId();

    String getRemoteReplicaId();

    /** Queues {@code frame}, also before the connection has opened. Does nothing once it has closed. */
    void send(ByteString frame);

    /** Returns the bytes queued and not yet written to the socket. The sender uses it to bound that queue. */
    long getQueuedBytes();

    /**
     * Returns the bytes received so far, including those of an incomplete frame, so it shows that a slow link works.
     * A connection without a socket of its own returns 0.
     */
    default long getReceivedBytes() {
        return 0;
    }

    void close();

    /** Called serially on an I/O thread, which the listener must not block. */
    interface Listener {
        /** Called for an outbound connection only, when the peer is authenticated. */
        default void onOpened(Connection connection) {}

        void onFrame(Connection connection, ByteString frame);

        /** Called once, last, whichever side closed the connection. */
        void onClosed(Connection connection);
    }
}
