package dev.troth.node.process;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens one connection through whichever IP address of a host authenticates first. As in RFC 8305, each attempt starts when
 * the previous one fails or is slow. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel, which is reported.
final class Dialer {
    private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
    private static final Duration ATTEMPT_DELAY = Duration.ofMillis(250);

    private final TlsConnection connection;
    private final EventLoopExecutor executor;
    private final ConnectTimeouts timeouts;
    private final Queue<InetSocketAddress> untriedAddresses = new ArrayDeque<>();
    private final Set<Channel> pendingChannels = new HashSet<>();

    Dialer(TlsConnection connection, EventLoopExecutor executor, ConnectTimeouts timeouts) {
        this.connection = connection;
        this.executor = executor;
        this.timeouts = timeouts;
    }

    /** The channels of {@code bootstrap} must call {@link #onAuthenticated}. */
    void start(Bootstrap bootstrap, List<InetSocketAddress> addresses) {
        untriedAddresses.addAll(addresses);
        startNextAttempt(bootstrap);
    }

    void onAuthenticated(Channel channel) {
        if (!pendingChannels.remove(channel)) {
            channel.close();
            return;
        }
        List<Channel> others = List.copyOf(pendingChannels);
        pendingChannels.clear();
        untriedAddresses.clear();
        others.forEach(Channel::close);
        connection.open(channel);
    }

    private void startNextAttempt(Bootstrap bootstrap) {
        InetSocketAddress next = untriedAddresses.poll();
        if (next == null) {
            return;
        }
        String address = next.toString();
        long startNanos = System.nanoTime();
        long timeoutMillis = timeouts.getTimeoutMillis(address);
        ChannelFuture attempt = bootstrap.connect(next);
        Channel channel = attempt.channel();
        pendingChannels.add(channel);
        if (!untriedAddresses.isEmpty()) {
            executor.schedule(ATTEMPT_DELAY, () -> startNextAttempt(bootstrap));
        }
        executor.schedule(Duration.ofMillis(timeoutMillis), () -> {
            if (!attempt.isSuccess()) {
                timeouts.onTimeout(address, timeoutMillis);
                onFailed(bootstrap, channel);
                attempt.addListener(ChannelFutureListener.CLOSE);
            }
        });
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                timeouts.onConnected(
                        address,
                        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
                channel.closeFuture().addListener(_ -> onFailed(bootstrap, channel));
            } else {
                LOG.debug("cannot connect to address={}", address, attempt.cause());
                // If no socket could be created, Netty calls this listener on another thread.
                executor.execute(() -> onFailed(bootstrap, channel));
            }
        });
    }

    private void onFailed(Bootstrap bootstrap, Channel channel) {
        if (pendingChannels.remove(channel)) {
            startNextAttempt(bootstrap);
            if (pendingChannels.isEmpty()) {
                connection.close();
            }
        }
    }
}
