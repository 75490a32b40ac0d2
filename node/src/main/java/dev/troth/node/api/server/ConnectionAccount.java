package dev.troth.node.api.server;

import dev.troth.node.api.ApiMemory;
import dev.troth.node.api.Charge;
import dev.troth.protocol.ApiException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Charges a connection and its open HTTP/2 streams, whose state exists before a request has a token and after it has been
 * refused. A connection beyond its share is closed. Use it on the connection's event loop.
 */
final class ConnectionAccount extends Http2ConnectionAdapter {
    /** The heap of one connection or stream: its handlers, queues and headers. */
    private static final int STATE_COST = 4 << 10;

    private final ApiMemory memory;
    private final Channel channel;
    private final String name;
    private final Deque<Charge> charges = new ArrayDeque<>();
    private boolean closed;

    private ConnectionAccount(ApiMemory memory, Channel channel) {
        this.memory = memory;
        this.channel = channel;
        this.name = channel.id().asLongText();
    }

    static ConnectionAccount open(ApiMemory memory, Channel channel) {
        var account = new ConnectionAccount(memory, channel);
        account.addCharge();
        channel.closeFuture().addListener(_ -> account.releaseCharges());
        return account;
    }

    /** Closes the socket itself. Every handler above it would first wait for the queued writes. */
    static void closeSocket(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            var _ = first.close();
        }
    }

    @Override
    public void onStreamActive(Http2Stream stream) {
        addCharge();
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        if (charges.size() > 1) {
            charges.removeLast().release();
        }
    }

    private void addCharge() {
        try {
            if (!closed) {
                charges.add(memory.chargeConnection(name, STATE_COST));
            }
        } catch (ApiException _) {
            closed = true;
            closeSocket(channel);
        }
    }

    private void releaseCharges() {
        closed = true;
        charges.forEach(Charge::release);
        charges.clear();
    }
}
