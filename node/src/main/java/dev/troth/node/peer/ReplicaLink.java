package dev.troth.node.peer;

import dev.troth.node.runtime.Connection;
import dev.troth.proto.Member;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import org.jspecify.annotations.Nullable;

/**
 * The receiver's connection to one replica of a peer, direct or through a proxy. It is opened on demand and stays open without a subscription, so
 * that switching back to that replica needs no TLS handshake. Runs on the receiving executor.
 */
final class ReplicaLink {
    private static final long RECONNECT_DELAY_MILLIS = 250;
    private static final long SILENCE_TIMEOUT_MILLIS = 2_000;
    /** Enough for the windows of all streams, in case they are all relayed over this link. */
    private static final long MAX_PENDING_RESPONSE_BYTES = 128 << 20;

    private static final long MAX_QUEUED_REQUEST_BYTES = 1 << 20;

    /** A cancellation cannot recall what the sender has queued. Closing the connection does. */
    private static final long MAX_DISCARDED_BYTES = 64 << 10;

    private final StreamReceiver receiver;
    private final String organizationId;
    private final Member member;
    private final @Nullable String proxyId;
    private @Nullable OpenConnection current;
    private long retryDelayMillis;
    private long ownHeartbeatCount;
    /** Doubles after each timeout, and follows the duration of each answer back down. */
    private long silenceTimeoutMillis = SILENCE_TIMEOUT_MILLIS;

    ReplicaLink(StreamReceiver receiver, String organizationId, Member member, @Nullable String proxyId) {
        this.receiver = receiver;
        this.organizationId = organizationId;
        this.member = member;
        this.proxyId = proxyId;
    }

    String getOrganizationId() {
        return organizationId;
    }

    Member getMember() {
        return member;
    }

    /** Returns the replica of this organization that the link passes through, or null if it is direct. */
    @Nullable
    String getProxyId() {
        return proxyId;
    }

    boolean connectsTo(Member other) {
        return member.getId().equals(other.getId()) && member.getPeerAddress().equals(other.getPeerAddress());
    }

    /** Returns false if the next request will be the first of a new connection. */
    boolean hasConnection() {
        return current != null;
    }

    /** Returns false while the link waits to be retried. */
    boolean isAvailable() {
        return retryDelayMillis <= 0;
    }

    /** Keeps the link from being chosen for {@code delayMillis}. */
    void delayRetry(long delayMillis) {
        retryDelayMillis = Math.max(retryDelayMillis, delayMillis);
    }

    /** Sends {@code request}, and connects first if that is necessary. */
    void send(StreamRequest request) {
        if (current == null) {
            current = new OpenConnection();
        }
        if (current.connection.getQueuedBytes() < MAX_QUEUED_REQUEST_BYTES) {
            current.connection.send(request.toByteString());
        }
        current.awaitingAnswer |= !request.getCancel() && request.getSender().equals(organizationId);
    }

    /** Counts a fragment of a cancelled subscription. */
    void onFragmentDiscarded(int byteCount) {
        if (current != null) {
            current.discardedBytes += byteCount;
            if (current.discardedBytes > MAX_DISCARDED_BYTES) {
                close();
            }
        }
    }

    /** The timeout for silence is at least {@code minTimeoutMillis}, and {@code marginMillis} extends it. */
    void onTick(long elapsedMillis, long minTimeoutMillis, long marginMillis) {
        retryDelayMillis -= elapsedMillis;
        OpenConnection open = current;
        if (open == null) {
            return;
        }
        // Until the connection is open, the network's connect timeout applies.
        if (!open.opened) {
            open.handshakeMillis += elapsedMillis;
            return;
        }
        long receivedBytes = open.connection.getReceivedBytes();
        receiver.addReceivedBytes(receivedBytes - open.countedBytes);
        open.countedBytes = receivedBytes;
        // Frames without a heartbeat between them show a full queue, in which every subscription of the link waits.
        boolean isSaturated = open.receivedFrame
                && open.heartbeatAgeMillis
                        > receiver.getContext().getSettings().getHeartbeatIntervalMillis() + elapsedMillis;
        open.receivedFrame = false;
        open.heartbeatAgeMillis += elapsedMillis;
        if (open.partialFrames.pollProgress(open.connection) || isSaturated) {
            open.silentMillis = 0;
            receiver.onLinkProgress(this);
        } else if (open.awaitingAnswer) {
            open.silentMillis += elapsedMillis;
            if (open.silentMillis
                    > Math.max(silenceTimeoutMillis, minTimeoutMillis)
                            + Math.max(marginMillis, receiver.getActiveMarginMillis(this))) {
                setSilenceTimeout(2 * silenceTimeoutMillis);
                close();
            }
        }
    }

    /** Call it for each heartbeat on this link, relayed or not. */
    void onHeartbeat() {
        if (current != null) {
            current.heartbeatAgeMillis = 0;
        }
    }

    /** Returns the number of periodic heartbeats of the connected replica's own stream. */
    long getOwnHeartbeatCount() {
        return ownHeartbeatCount;
    }

    private void setSilenceTimeout(long millis) {
        silenceTimeoutMillis = Math.clamp(millis, SILENCE_TIMEOUT_MILLIS, LinkSettings.MAX_SILENCE_MILLIS);
    }

    /** Closes the connection and ends the subscriptions that use it. */
    void close() {
        if (current != null) {
            Connection connection = current.connection;
            current = null;
            delayRetry(RECONNECT_DELAY_MILLIS);
            connection.close();
            receiver.onLinkClosed(this);
        }
    }

    /** Ignores the events that arrive after the link has replaced it. */
    private final class OpenConnection implements FrameListener.Handler<StreamResponse> {
        final Connection connection;
        final PartialFrameDetector partialFrames = new PartialFrameDetector();
        boolean opened;
        boolean awaitingAnswer;
        long handshakeMillis;
        long silentMillis;
        long heartbeatAgeMillis;
        long discardedBytes;
        long countedBytes;
        /** Whether a frame has arrived since the last tick. */
        boolean receivedFrame;

        OpenConnection() {
            var listener = new FrameListener<>(
                    receiver.getExecutor(), StreamResponse.parser(), MAX_PENDING_RESPONSE_BYTES, this);
            connection = proxyId == null
                    ? receiver.getContext().getIdleConnectionPool().takeConnection(organizationId, member, listener)
                    : receiver.getTunnels().connect(proxyId, organizationId, member, listener);
        }

        @Override
        public void onOpened() {
            opened = true;
            // The handshakes took two round trips, and an answer needs one.
            setSilenceTimeout(Math.max(silenceTimeoutMillis, handshakeMillis));
        }

        @Override
        public void onMessage(StreamResponse response) {
            if (!equals(current)) {
                return;
            }
            if (awaitingAnswer) {
                setSilenceTimeout(2 * silentMillis);
            }
            awaitingAnswer = false;
            silentMillis = 0;
            receivedFrame = true;
            partialFrames.onFrame(connection);
            if (response.hasHeartbeat() && !response.getHeartbeat().hasRequestNanos()) {
                ownHeartbeatCount++;
            }
            if (response.getKindCase() == StreamResponse.KindCase.KIND_NOT_SET) {
                receiver.onLinkProgress(ReplicaLink.this);
            } else {
                receiver.onResponse(ReplicaLink.this, response);
            }
        }

        @Override
        public void onDrained() {
            if (equals(current)) {
                receiver.onLinkDrained(ReplicaLink.this);
            }
        }

        @Override
        public void onClosed() {
            if (equals(current)) {
                close();
            }
        }
    }
}
