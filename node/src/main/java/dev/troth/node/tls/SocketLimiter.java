package dev.troth.node.tls;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the sockets of one listening port from the moment that they are accepted, so that they leave file descriptors to
 * the stores. At a limit it closes the oldest socket that has not authenticated, which may be the new one. Thread-safe.
 */
@ChannelHandler.Sharable
public final class SocketLimiter extends ChannelInboundHandlerAdapter {
    /** The files of the stores, and the sockets to other replicas. */
    private static final long RESERVED_DESCRIPTOR_COUNT = 4_096;

    private static final long MAX_ANONYMOUS_CLIENT_COUNT = 8_192;
    private static final long MAX_PEER_HANDSHAKE_COUNT = 1_024;
    /** A socket closes on its own event loop. While this many wait for that, none is accepted. */
    private static final int MAX_CLOSING_COUNT = 64;

    private static final UnixOperatingSystemMXBean OPERATING_SYSTEM =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private final LongSupplier maxCount;
    private final LongSupplier maxAnonymousCount;

    // Guarded by this.
    private final SequencedSet<Channel> anonymous = new LinkedHashSet<>();
    private final Set<Channel> authenticated = new HashSet<>();
    private final Set<Channel> servers = new HashSet<>();
    private final Set<Channel> closing = new HashSet<>();

    SocketLimiter(LongSupplier maxCount, LongSupplier maxAnonymousCount) {
        this.maxCount = maxCount;
        this.maxAnonymousCount = maxAnonymousCount;
    }

    /** Returns a handler for the API's server channel. */
    public static SocketLimiter createForClients() {
        return new SocketLimiter(
                () -> {
                    long limit = getDescriptorLimit();
                    return Math.max(limit / 2, limit - RESERVED_DESCRIPTOR_COUNT);
                },
                () -> MAX_ANONYMOUS_CLIENT_COUNT);
    }

    /** Returns a handler for the server channel of other replicas, whose handshake authenticates them. */
    public static SocketLimiter createForPeers() {
        return new SocketLimiter(
                () -> Long.MAX_VALUE, () -> Math.min(MAX_PEER_HANDSHAKE_COUNT, getDescriptorLimit() / 8));
    }

    /** Closes the socket itself. Every handler above it would first wait for the queued writes. */
    public static void closeSocket(Channel socket) {
        ChannelHandlerContext first = socket.pipeline().firstContext();
        var _ = first == null ? socket.close() : first.close();
    }

    /** Exempts {@code socket} from being closed in favor of a newer one. */
    public synchronized void markAuthenticated(Channel socket) {
        if (anonymous.remove(socket)) {
            authenticated.add(socket);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel socket = (Channel) message;
        Channel evicted = addSocket(context.channel(), socket);
        // This registers the socket with its event loop, which the calls below need.
        context.fireChannelRead(socket);
        socket.closeFuture().addListener(_ -> removeSocket(socket));
        if (evicted != null) {
            evicted.eventLoop().execute(() -> closeSocket(evicted));
        }
    }

    /** Returns the socket to close, or null. */
    private synchronized @Nullable Channel addSocket(Channel server, Channel socket) {
        servers.add(server);
        anonymous.add(socket);
        if (anonymous.size() <= maxAnonymousCount.getAsLong()
                && anonymous.size() + authenticated.size() <= maxCount.getAsLong()) {
            return null;
        }
        Channel evicted = anonymous.removeFirst();
        closing.add(evicted);
        updateAccepting();
        return evicted;
    }

    private synchronized void removeSocket(Channel socket) {
        anonymous.remove(socket);
        authenticated.remove(socket);
        if (closing.remove(socket)) {
            updateAccepting();
        }
    }

    /** A port has one server channel for each of its IP addresses. */
    private void updateAccepting() {
        servers.forEach(server -> server.config().setAutoRead(closing.size() < MAX_CLOSING_COUNT));
    }

    /** It is read for each socket, because {@code prlimit} can change it. */
    private static long getDescriptorLimit() {
        return OPERATING_SYSTEM.getMaxFileDescriptorCount();
    }
}
