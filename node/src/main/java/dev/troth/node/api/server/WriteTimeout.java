package dev.troth.node.api.server;

import dev.troth.node.tls.SocketLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Closes a connection whose client has stopped reading one write. Use it on the connection's event loop. */
final class WriteTimeout {
    /** A client that reads this much within one timeout gets another. */
    private static final int MIN_PROGRESS_BYTES = 64 << 10;

    private final Channel channel;
    private final Supplier<BooleanSupplier> streamWatcher;
    private final Duration timeout;
    private Future<?> timer;

    /** {@code streamWatcher} returns the result of {@link StreamWindowMonitor#watchStream} for the write's stream. */
    WriteTimeout(Channel channel, Supplier<BooleanSupplier> streamWatcher, Duration timeout) {
        this.channel = channel;
        this.streamWatcher = streamWatcher;
        this.timeout = timeout;
        // Most writes end before this delay, so their connections never need a ByteCounter.
        Duration delay = timeout.dividedBy(10);
        timer = scheduleTask(delay, () -> measureProgress(timeout.minus(delay)));
    }

    void cancel() {
        timer.cancel(false);
    }

    private void measureProgress(Duration duration) {
        long startBytes = countSentBytes();
        BooleanSupplier isBlocked = streamWatcher.get();
        timer = scheduleTask(duration, () -> {
            // The connection's other streams must not extend the timeout of one that the client has blocked.
            if (isBlocked.getAsBoolean() || countSentBytes() - startBytes < MIN_PROGRESS_BYTES) {
                SocketLimiter.closeSocket(channel);
            } else {
                measureProgress(timeout);
            }
        });
    }

    private Future<?> scheduleTask(Duration delay, Runnable task) {
        return channel.eventLoop().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns the bytes that the kernel has taken, plus a constant. */
    private long countSentBytes() {
        ByteCounter counter = channel.pipeline().get(ByteCounter.class);
        if (counter == null) {
            counter = new ByteCounter();
            channel.pipeline().addFirst(counter);
        }
        // Netty's IdleStateHandler observes a partial write in the same way. A closed channel has no buffer.
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? 0 : counter.byteCount - buffer.totalPendingWriteBytes() + buffer.currentProgress();
    }

    private static final class ByteCounter extends ChannelOutboundHandlerAdapter {
        long byteCount;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (message instanceof ByteBuf bytes) {
                byteCount += bytes.readableBytes();
            }
            var _ = context.write(message, promise);
        }
    }
}
