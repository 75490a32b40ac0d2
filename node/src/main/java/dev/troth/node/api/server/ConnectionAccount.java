package dev.troth.node.api.server;

import dev.troth.node.api.ApiMemory;
import dev.troth.node.api.Charge;
import dev.troth.node.tls.SocketLimiter;
import dev.troth.protocol.ApiException;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Charges a connection and its open HTTP/2 streams, whose state exists before a request has a token and after it has been
 * refused. A connection beyond its share is closed. Use it on the connection's event loop.
 */
final class ConnectionAccount extends Http2ConnectionAdapter {
    /** The heap of one connection or stream: its handlers, queues and headers. */
    private static final int STATE_COST = 4 << 10;

    /**
     * The connection and the stream that brings its token. {@link SocketLimiter} bounds these, so connections without a
     * token cannot fill the pool against a new client.
     */
    private static final int UNCHARGED_ANONYMOUS_STATE_COUNT = 2;

    private static final AttributeKey<ConnectionAccount> KEY = AttributeKey.valueOf(ConnectionAccount.class.getName());

    private final ApiMemory memory;
    private final SocketLimiter limiter;
    private final Channel channel;
    private final String name;
    private final Deque<Charge> charges = new ArrayDeque<>();
    /** The connection and its open streams. */
    private int stateCount = 1;

    private boolean authenticated;
    private boolean closed;

    private ConnectionAccount(ApiMemory memory, SocketLimiter limiter, Channel channel) {
        this.limiter = limiter;
        this.memory = memory;
        this.channel = channel;
        this.name = channel.id().asLongText();
    }

    static ConnectionAccount open(ApiMemory memory, SocketLimiter limiter, Channel channel) {
        var account = new ConnectionAccount(memory, limiter, channel);
        channel.attr(KEY).set(account);
        channel.closeFuture().addListener(_ -> account.releaseCharges());
        return account;
    }

    /** Records that a request on {@code channel} had a valid token. Any thread may call it. */
    static void markAuthenticated(Channel channel) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> markAuthenticated(channel));
            return;
        }
        ConnectionAccount account = channel.attr(KEY).get();
        if (account != null && !account.authenticated) {
            account.authenticated = true;
            account.limiter.markAuthenticated(channel);
            account.updateCharges();
        }
    }

    @Override
    public void onStreamActive(Http2Stream stream) {
        stateCount++;
        updateCharges();
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        // A stream may have opened before this listener was added.
        stateCount = Math.max(1, stateCount - 1);
        updateCharges();
    }

    private void updateCharges() {
        int chargedCount = Math.max(0, stateCount - (authenticated ? 0 : UNCHARGED_ANONYMOUS_STATE_COUNT));
        while (charges.size() > chargedCount) {
            charges.removeLast().release();
        }
        try {
            while (!closed && charges.size() < chargedCount) {
                charges.add(memory.chargeConnection(name, STATE_COST, authenticated));
            }
        } catch (ApiException _) {
            closed = true;
            SocketLimiter.closeSocket(channel);
        }
    }

    private void releaseCharges() {
        closed = true;
        charges.forEach(Charge::release);
        charges.clear();
    }
}
