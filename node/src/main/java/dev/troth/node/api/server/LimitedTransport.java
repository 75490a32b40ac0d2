package dev.troth.node.api.server;

import dev.troth.node.tls.SocketLimiter;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ServerChannel;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.transport.Transport;

/** Epoll with a handler on the server channel. Vert.x itself reports a socket only after its TLS handshake. */
final class LimitedTransport extends EpollTransport implements Transport {
    private final SocketLimiter limiter;

    LimitedTransport(SocketLimiter limiter) {
        this.limiter = limiter;
    }

    @Override
    public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domainSocket) {
        ChannelFactory<? extends ServerChannel> factory = super.serverChannelFactory(domainSocket);
        return () -> {
            ServerChannel channel = factory.newChannel();
            channel.pipeline().addLast(limiter);
            return channel;
        };
    }

    @Override
    public String name() {
        return "epoll";
    }

    @Override
    public boolean available() {
        return isAvailable();
    }

    @Override
    public EpollTransport implementation() {
        return this;
    }
}
