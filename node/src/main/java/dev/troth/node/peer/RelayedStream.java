package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Member;
import dev.troth.proto.RelayedResponse;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;

/**
 * Forwards one subscription between its receiver and a replica of its sender. It keeps no slice and verifies nothing:
 * flow control, authorization, encryption and verification are all end to end.
 */
final class RelayedStream implements StreamSession, Connection.Listener {
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private final Connection downstream;
    private final String sender;
    private final PartialFrameDetector partialFrames = new PartialFrameDetector();
    private final Connection upstream;

    RelayedStream(Network network, Connection downstream, String sender, Member replica) {
        this.downstream = downstream;
        this.sender = sender;
        this.upstream = network.connect(sender, replica.getId(), replica.getPeerAddress(), this);
    }

    @Override
    public void onRequest(StreamRequest request) {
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
    public void onClosed(Connection connection) {
        // The receiver notices the silence and chooses another route.
    }
}
