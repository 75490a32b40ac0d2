package dev.troth.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It holds the packets that are in flight toward it. */
final class SimulatedConnection implements Connection {
    /** The time after which the kernel gives up on a peer that does not answer. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    private static final int SOCKET_BUFFER_BYTES = 256 << 10;

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final String remoteOrganizationId;
    private final String remoteReplicaId;
    private final List<ByteString> framesBeforeOpen = new ArrayList<>();
    private final Deque<Packet> inbound = new ArrayDeque<>();
    private @Nullable SimulatedConnection peer;
    private @Nullable Listener listener;
    private long unreadBytes;
    private long receivedBytes;

    /** The part of the first inbound packet that has passed a bottleneck. */
    private long partialBytes;

    private long lastSegmentNanos;
    private boolean opened;
    private boolean closed;

    SimulatedConnection(
            Simulation simulation, SimulatedProcess process, String remoteOrganizationId, String remoteReplicaId) {
        this.simulation = simulation;
        this.network = simulation.getNetwork();
        this.process = process;
        this.remoteOrganizationId = remoteOrganizationId;
        this.remoteReplicaId = remoteReplicaId;
    }

    @Override
    public String getRemoteOrganizationId() {
        return remoteOrganizationId;
    }

    @Override
    public String getRemoteReplicaId() {
        return remoteReplicaId;
    }

    @Override
    public void send(ByteString frame) {
        if (isClosed()) {
            return;
        }
        SimulatedConnection receiver = peer;
        if (!opened || receiver == null) {
            framesBeforeOpen.add(frame);
            return;
        }
        var checksum = new CRC32C();
        frame.asReadOnlyByteBufferList().forEach(checksum::update);
        simulation.addToTrace(checksum.getValue());
        for (ByteString sent : network.getInterceptor().intercept(getMachine(), receiver.getMachine(), frame)) {
            receiver.unreadBytes += sent.size();
            transmit(sent.size(), () -> receiver.readFrame(sent));
        }
    }

    @Override
    public long getQueuedBytes() {
        if (closed) {
            return 0;
        }
        return opened && peer != null
                ? Math.max(0, peer.unreadBytes - SOCKET_BUFFER_BYTES)
                : framesBeforeOpen.stream().mapToLong(ByteString::size).sum();
    }

    @Override
    public long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    public void close() {
        if (!isClosed()) {
            dropUnwrittenPackets();
            closeLocally();
            transmitClose();
        }
    }

    void setListener(Listener listener) {
        this.listener = listener;
    }

    boolean isClosed() {
        return closed || !process.isAlive();
    }

    void acceptFrom(SimulatedConnection client) {
        peer = client;
        opened = true;
        client.peer = this;
        transmit(0, client::open);
    }

    void closeUnlessOpened() {
        if (!opened) {
            close();
        }
    }

    void reset() {
        dropOutboundSuffix();
        close();
    }

    /** The process has died. Only a machine that still has power tells the peer. */
    void abandon(boolean resetsConnection) {
        dropOutboundSuffix();
        closed = true;
        if (resetsConnection) {
            transmitClose();
        } else if (peer != null) {
            simulation.schedule(SILENCE_TIMEOUT, peer::close);
        }
    }

    void deliverArrivedPackets() {
        SimulatedConnection sender = peer;
        if (sender == null || network.isBlocked(sender.getMachine(), getMachine())) {
            return;
        }
        while (!inbound.isEmpty() && inbound.element().arrivalNanos() <= simulation.getElapsedNanos()) {
            SimulatedBottleneck bottleneck = network.findBottleneck(sender.getMachine(), getMachine());
            long missingBytes = getMissingFrameBytes();
            if (bottleneck != null && missingBytes > 0 && !isClosed()) {
                bottleneck.requestSegment(this);
                return;
            }
            Packet packet = inbound.remove();
            partialBytes = 0;
            if (process.isAlive()) {
                process.getIoExecutor(remoteOrganizationId).execute(() -> {
                    receivedBytes += missingBytes;
                    packet.handler().run();
                });
            } else if (getMachine().isPoweredOn() && !sender.isClosed()) {
                transmitClose();
            }
        }
    }

    long getMissingFrameBytes() {
        return inbound.isEmpty() ? 0 : Math.max(0, inbound.element().byteCount() - partialBytes);
    }

    void receiveSegment(long byteCount) {
        partialBytes += byteCount;
        receivedBytes += byteCount;
        lastSegmentNanos = simulation.getElapsedNanos();
        deliverArrivedPackets();
    }

    /** Closing discards what a bottleneck has kept out of the socket's buffer. */
    private void dropUnwrittenPackets() {
        if (peer == null || network.findBottleneck(getMachine(), peer.getMachine()) == null) {
            return;
        }
        long byteCount = peer.inbound.stream().mapToLong(Packet::byteCount).sum() - peer.partialBytes;
        while (byteCount > SOCKET_BUFFER_BYTES) {
            byteCount -= peer.inbound.removeLast().byteCount();
        }
    }

    private SimulatedMachine getMachine() {
        return process.getMachine();
    }

    private void transmit(int byteCount, Runnable handler) {
        SimulatedConnection receiver = peer;
        if (receiver == null) {
            return;
        }
        long nowNanos = simulation.getElapsedNanos();
        long arrivalNanos = nowNanos
                + process.getObservedSyncNanos()
                + network.drawTransitNanos(getMachine(), receiver.getMachine(), byteCount);
        if (!receiver.inbound.isEmpty()) {
            arrivalNanos = Math.max(arrivalNanos, receiver.inbound.getLast().arrivalNanos());
            long silenceStartNanos = Math.max(receiver.inbound.getFirst().arrivalNanos(), receiver.lastSegmentNanos);
            if (nowNanos - silenceStartNanos > SILENCE_TIMEOUT.toNanos()) {
                receiver.inbound.clear();
                receiver.closeLocally();
                closeLocally();
                return;
            }
        }
        receiver.inbound.add(new Packet(arrivalNanos, byteCount, handler));
        simulation.scheduleNanos(arrivalNanos - nowNanos, receiver::deliverArrivedPackets);
    }

    private void transmitClose() {
        if (peer != null) {
            transmit(0, peer::closeLocally);
        }
    }

    private void dropOutboundSuffix() {
        if (peer != null && !closed) {
            int deliveredCount = network.drawDeliveredCount(peer.inbound.size());
            while (peer.inbound.size() > deliveredCount) {
                peer.inbound.removeLast();
            }
        }
    }

    private void open() {
        if (!closed && listener != null) {
            opened = true;
            framesBeforeOpen.forEach(this::send);
            framesBeforeOpen.clear();
            listener.onOpened(this);
        }
    }

    private void readFrame(ByteString frame) {
        unreadBytes -= frame.size();
        if (frame.size() > Network.MAX_FRAME_BYTES) {
            close();
        } else if (!closed && listener != null) {
            listener.onFrame(this, frame);
        }
    }

    private void closeLocally() {
        if (closed) {
            return;
        }
        closed = true;
        process.getSockets().removeConnection(this);
        process.getIoExecutor(remoteOrganizationId).execute(() -> {
            if (listener != null) {
                listener.onClosed(this);
            }
        });
    }

    /** {@code handler} runs on the receiver's I/O thread. */
    private record Packet(long arrivalNanos, int byteCount, Runnable handler) {}
}
