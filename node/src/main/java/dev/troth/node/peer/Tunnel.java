package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.proto.TunnelFrame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between two replicas of one organization, carried by their best-effort group messages. A gap in
 * the sequence numbers closes it, so it delivers a prefix of the frames, as any connection does. Thread-safe.
 */
final class Tunnel implements Connection {
    /** Far above a fragment. A larger frame comes from a faulty peer, and must not delay or break a link of the group. */
    private static final int MAX_FRAME_BYTES = 1 << 20;

    /** Ends a tunnel whose other end has vanished, or that carries no subscription. */
    private static final long IDLE_TIMEOUT_MILLIS = 10_000;

    private final long id;
    private final TunnelFrame.Target target;
    private final Consumer<TunnelFrame> transmitter;
    private @Nullable Listener listener;
    private long sentCount;
    private long receivedCount;
    private long idleMillis;
    private boolean closed;

    Tunnel(long id, TunnelFrame.Target target, Consumer<TunnelFrame> transmitter) {
        this.id = id;
        this.target = target;
        this.transmitter = transmitter;
    }

    @Override
    public String getRemoteOrganizationId() {
        return target.getOrganizationId();
    }

    @Override
    public String getRemoteReplicaId() {
        return target.getReplicaId();
    }

    @Override
    public synchronized void send(ByteString frame) {
        if (!closed && frame.size() <= MAX_FRAME_BYTES) {
            transmitter.accept(TunnelFrame.newBuilder()
                    .setTunnelId(id)
                    .setSequence(sentCount++)
                    .setData(frame)
                    .build());
        }
    }

    /** Returns 0: the group's link drops what it cannot queue. */
    @Override
    public long getQueuedBytes() {
        return 0;
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            transmitter.accept(createCloseFrame(id));
            closeLocally();
        }
    }

    static TunnelFrame createCloseFrame(long id) {
        return TunnelFrame.newBuilder().setTunnelId(id).setClose(true).build();
    }

    synchronized void setListener(Listener listener) {
        this.listener = listener;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    synchronized void onFrame(TunnelFrame frame) {
        idleMillis = 0;
        if (frame.hasClose()) {
            closeLocally();
        } else if (frame.getSequence() != receivedCount++) {
            close();
        } else if (!closed && listener != null) {
            listener.onFrame(this, frame.getData());
        }
    }

    synchronized void onTick(long elapsedMillis) {
        idleMillis += elapsedMillis;
        if (idleMillis > IDLE_TIMEOUT_MILLIS) {
            close();
        }
    }

    private void closeLocally() {
        if (!closed) {
            closed = true;
            if (listener != null) {
                listener.onClosed(this);
            }
        }
    }
}
