package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.node.runtime.Connection;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one connection's events from the I/O thread to an executor and parses its frames there. It closes a connection
 * that sends a malformed frame, or more than the executor has taken. It submits one event at a time, so the connections
 * that share the executor take turns, and a flood on one delays another by a single frame.
 */
final class FrameListener<T> implements Connection.Listener {
    /** Counts the task and the objects around a frame, so that empty frames are bounded too. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    private static final Logger LOGGER = LoggerFactory.getLogger(FrameListener.class);

    interface Handler<T> {
        default void onOpened() {}

        void onMessage(T message);

        /** Follows a message if the connection has no other event waiting. */
        default void onDrained() {}

        void onClosed();
    }

    private final Executor executor;
    private final Parser<T> parser;
    private final long maxPendingBytes;
    private final Handler<T> handler;
    private final AtomicLong pendingBytes = new AtomicLong();
    /** The first event stays here while it runs, so the queue is empty exactly when no task is submitted. */
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();

    FrameListener(Executor executor, Parser<T> parser, long maxPendingBytes, Handler<T> handler) {
        this.executor = executor;
        this.parser = parser;
        this.maxPendingBytes = maxPendingBytes;
        this.handler = handler;
    }

    @Override
    public void onOpened(Connection connection) {
        enqueueEvent(handler::onOpened);
    }

    @Override
    public void onFrame(Connection connection, ByteString frame) {
        long size = (long) frame.size() + FRAME_OVERHEAD_BYTES;
        if (pendingBytes.addAndGet(size) > maxPendingBytes) {
            closeConnection(connection, "more than " + maxPendingBytes + " bytes are waiting to be processed");
            return;
        }
        enqueueEvent(() -> {
            pendingBytes.addAndGet(-size);
            try {
                handler.onMessage(Protobufs.parse(parser, frame, "a frame"));
                if (isRunningLastEvent()) {
                    handler.onDrained();
                }
            } catch (VerificationException exception) {
                closeConnection(connection, String.valueOf(exception.getMessage()));
            }
        });
    }

    @Override
    public void onClosed(Connection connection) {
        enqueueEvent(handler::onClosed);
    }

    private synchronized void enqueueEvent(Runnable event) {
        events.addLast(event);
        if (events.size() == 1) {
            submitEvent(event);
        }
    }

    private void submitEvent(Runnable event) {
        executor.execute(() -> {
            event.run();
            finishEvent();
        });
    }

    private synchronized boolean isRunningLastEvent() {
        return events.size() == 1;
    }

    private synchronized void finishEvent() {
        events.removeFirst();
        if (!events.isEmpty()) {
            submitEvent(events.getFirst());
        }
    }

    private static void closeConnection(Connection connection, String reason) {
        LOGGER.warn(
                "Closing the connection with {}/{}: {}",
                connection.getRemoteOrganizationId(),
                connection.getRemoteReplicaId(),
                reason);
        connection.close();
    }
}
