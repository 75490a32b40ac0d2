package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Member;
import dev.troth.proto.RelayedResponse;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.util.List;

/**
 * Forwards one subscription between its receiver and a replica of its sender. It keeps no slice and verifies nothing:
 * flow control, authorization, encryption and verification are all end to end.
 */
final class RelayedStream implements StreamSession, Connection.Listener {
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private final Connection downstream;
    private final String sender;
    private final PartialFrameDetector partialFrames = new PartialFrameDetector();
    private final Network network;
    private final List<Member> replicas;
    private int replicaIndex;
    private Connection upstream;
    private volatile boolean opened;
    private volatile boolean connectFailed;

    /** Connects to {@code replicaIndex}, modulo the number of {@code replicas}, and after each failure to the next. */
    RelayedStream(Network network, Connection downstream, String sender, List<Member> replicas, int replicaIndex) {
        this.network = network;
        this.replicas = replicas;
        this.replicaIndex = replicaIndex;
        this.downstream = downstream;
        this.sender = sender;
        this.upstream = connectNextReplica();
    }

    private Connection connectNextReplica() {
        Member replica = replicas.get(Math.floorMod(replicaIndex++, replicas.size()));
        return network.connect(sender, replica.getId(), replica.getPeerAddress(), this);
    }

    @Override
    public void onRequest(StreamRequest request) {
        if (connectFailed) {
            connectFailed = false;
            upstream = connectNextReplica();
        }
        if (upstream.getQueuedBytes() < MAX_QUEUED_BYTES) {
            upstream.send(request.toByteString());
        }
    }

    @Override
    public void onTick() {
        if (partialFrames.pollProgress(upstream)) {
            onFrame(upstream, ByteString.EMPTY);
        }
    }

    @Override
    public void close() {
        upstream.close();
    }

    /** The envelope keeps the sender from speaking for the relay's own stream, which shares the connection. */
    @Override
    public void onFrame(Connection connection, ByteString frame) {
        partialFrames.onFrame(connection);
        if (downstream.getQueuedBytes() + frame.size() > MAX_QUEUED_BYTES) {
            connection.close();
            return;
        }
        downstream.send(StreamResponse.newBuilder()
                .setRelayed(RelayedResponse.newBuilder().setSender(sender).setResponse(frame))
                .build()
                .toByteString());
    }

    @Override
    public void onOpened(Connection connection) {
        opened = true;
    }

    @Override
    public void onClosed(Connection connection) {
        // If the connection had opened, the receiver notices the silence and chooses another route.
        connectFailed = !opened;
    }
}
