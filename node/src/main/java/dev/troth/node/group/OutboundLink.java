package dev.troth.node.group;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.LinkHeartbeat;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection on which this replica sends to one other replica. It reconnects while it is in use. Any thread may
 * call {@link #send}, {@link #prepareToSend}, {@link #isOpen} and {@link #getRoundTrip}; the other methods
 * run on the mesh's executor.
 */
final class OutboundLink {
    /** Timeouts count heartbeats rather than time, so a pause of this process closes no connection. */
    private static final int MAX_UNANSWERED_HEARTBEATS = 6;

    /** The timeout is this many round trips longer, which leaves time for retransmissions on a distant link. */
    private static final int TIMEOUT_ROUND_TRIP_COUNT = 4;

    private static final int MAX_IDLE_HEARTBEATS = 20;
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

    /** Opens a connection to an address. */
    interface Connector {
        Connection connect(String address, Connection.Listener listener);
    }

    private final SerialExecutor executor;
    private final Connector connector;
    private final Supplier<ByteString> heartbeat;
    private final Consumer<LinkHeartbeat> heartbeatReceiver;
    private final RoundTripMeter meter;

    private String address;
    private boolean member;
    private @Nullable Attempt attempt;
    private @Nullable Long lastRemoteIncarnation;
    private int idleHeartbeatCount = MAX_IDLE_HEARTBEATS;
    private volatile boolean used;
    private volatile @Nullable Connection openConnection;

    OutboundLink(
            SerialExecutor executor,
            String address,
            Connector connector,
            Supplier<ByteString> heartbeat,
            Consumer<LinkHeartbeat> heartbeatReceiver,
            LongSupplier nanoClock) {
        this.meter = new RoundTripMeter(nanoClock);
        this.executor = executor;
        this.address = address;
        this.connector = connector;
        this.heartbeat = heartbeat;
        this.heartbeatReceiver = heartbeatReceiver;
    }

    void send(ByteString frame, long maxQueuedBytes) {
        used = true;
        Connection connection = openConnection;
        if (connection != null && connection.getQueuedBytes() < maxQueuedBytes) {
            connection.send(frame);
        }
    }

    /** Marks the link as in use, and returns whether it is open. */
    boolean prepareToSend() {
        used = true;
        return isOpen();
    }

    boolean isOpen() {
        return openConnection != null;
    }

    Duration getRoundTrip() {
        return meter.getRoundTrip();
    }

    /** A link to a member is always in use. A link to a former member is in use only while it carries messages. */
    void setMember(boolean member) {
        this.member = member;
    }

    void setAddress(String address) {
        if (!this.address.equals(address)) {
            this.address = address;
            close();
        }
    }

    void connectIfNeeded() {
        if (attempt == null && isInUse()) {
            attempt = new Attempt();
        }
    }

    /**
     * Reconnects at once if the connection is absent, leads to another process than {@code incarnation}, or was
     * requested before that process was known and may be waiting for its connect timeout.
     */
    void onRemoteIncarnation(long incarnation) {
        Attempt open = openConnection == null ? null : attempt;
        if (open != null && (open.remoteIncarnation == null || open.remoteIncarnation == incarnation)) {
            open.remoteIncarnation = incarnation;
        } else if (open != null || !Objects.equals(lastRemoteIncarnation, incarnation)) {
            close();
        }
        lastRemoteIncarnation = incarnation;
        connectIfNeeded();
    }

    void sendHeartbeat() {
        idleHeartbeatCount = used ? 0 : Math.min(idleHeartbeatCount + 1, MAX_IDLE_HEARTBEATS);
        used = false;
        if (attempt != null && openConnection != null) {
            if (!isInUse()
                    || ++attempt.unansweredHeartbeatCount > getMaxUnansweredCount() + attempt.handshakeHeartbeatCount) {
                close();
            } else {
                attempt.sendHeartbeat();
            }
        } else if (attempt != null) {
            attempt.handshakeHeartbeatCount++;
        }
        connectIfNeeded();
    }

    private long getMaxUnansweredCount() {
        return MAX_UNANSWERED_HEARTBEATS
                + getRoundTrip().multipliedBy(TIMEOUT_ROUND_TRIP_COUNT).dividedBy(GroupMesh.HEARTBEAT_INTERVAL);
    }

    private boolean isInUse() {
        return member || idleHeartbeatCount < MAX_IDLE_HEARTBEATS;
    }

    private void close() {
        if (attempt != null) {
            attempt.connection.close();
        }
        attempt = null;
        openConnection = null;
        meter.discardRequests();
    }

    /** One connection. Its events are ignored once another has replaced it. */
    private final class Attempt implements Connection.Listener {
        private final Connection connection;
        private @Nullable Long remoteIncarnation;
        private int unansweredHeartbeatCount;
        /** Extends the timeout until the first reply: the handshake took a round trip or more, and the meter may have no sample of that. */
        private int handshakeHeartbeatCount;

        Attempt() {
            connection = connector.connect(address, this);
        }

        void sendHeartbeat() {
            meter.recordRequest();
            connection.send(heartbeat.get());
        }

        @Override
        public void onOpened(Connection opened) {
            executeIfCurrent(() -> {
                sendHeartbeat();
                openConnection = opened;
            });
        }

        @Override
        public void onFrame(Connection source, ByteString frame) {
            executeIfCurrent(() -> {
                unansweredHeartbeatCount = 0;
                handshakeHeartbeatCount = 0;
                LinkHeartbeat reply = GroupMessages.parseHeartbeat(source.getRemoteReplicaId(), frame);
                if (reply == null) {
                    return;
                }
                if (!reply.getReceiving()) {
                    meter.recordReply();
                }
                heartbeatReceiver.accept(reply);
            });
        }

        @Override
        public void onClosed(Connection closed) {
            executeIfCurrent(() -> {
                close();
                executor.schedule(RECONNECT_DELAY, OutboundLink.this::connectIfNeeded);
            });
        }

        private void executeIfCurrent(Runnable task) {
            executor.execute(() -> {
                if (equals(attempt)) {
                    task.run();
                }
            });
        }
    }
}
