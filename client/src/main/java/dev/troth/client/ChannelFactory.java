package dev.troth.client;

import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Creates a client's channels, and keeps their event loop running until the last of them has terminated. Thread-safe. */
final class ChannelFactory implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    /** Not gRPC's shared one, which outlives the client: a JVM delays its exit while a thread waits in native code. */
    private final EventLoop eventLoop = new SingleThreadIoEventLoop(
            null, (ThreadFactory) FrameLogFilter::createIoThread, NioIoHandler.newFactory());

    private final BiFunction<URI, EventLoop, ManagedChannel> connector;
    private final Scheduler scheduler;
    private final List<ReplicaChannel> channels = new ArrayList<>();
    private boolean closed;

    ChannelFactory(BiFunction<URI, EventLoop, ManagedChannel> connector, Scheduler scheduler) {
        this.connector = connector;
        this.scheduler = scheduler;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    /** Returns a channel with a connection of its own. After {@link #close}, it is closed and fails every call. */
    synchronized ReplicaChannel createChannel(URI url, ReplicaChannel.Guard guard) {
        var channel = new ReplicaChannel(url, connector.apply(url, eventLoop), guard, this);
        if (closed) {
            channel.close();
        } else {
            channels.removeIf(ReplicaChannel::isTerminated);
            channels.add(channel);
        }
        return channel;
    }

    /** After {@link #CLOSE_TIMEOUT}, the termination continues in the background. */
    @Override
    public void close() {
        List<ReplicaChannel> remaining;
        synchronized (this) {
            closed = true;
            remaining = List.copyOf(channels);
        }
        remaining.forEach(ReplicaChannel::close);
        try {
            Thread.startVirtualThread(() -> stopEventLoopAfter(remaining)).join(CLOSE_TIMEOUT);
        } catch (InterruptedException ignored) {
            Thread.currentThread().interrupt();
        }
    }

    private void stopEventLoopAfter(List<ReplicaChannel> closedChannels) {
        try {
            for (ReplicaChannel channel : closedChannels) {
                channel.awaitTermination();
            }
            eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
        } catch (InterruptedException ignored) {
            Thread.currentThread().interrupt();
        }
    }
}
