package dev.troth.node.process;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Length-prefixed frames over an authenticated channel. Other threads only enqueue. One event loop task copies everything
 * that is queued into shared buffers and flushes once, so concurrent frames share a TLS record and a system call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel, which is reported.
final class TlsConnection implements Connection {
    private static final int LENGTH_BYTES = Integer.BYTES;
    private static final int COALESCED_BYTES = 256 << 10;

    private final ReplicaName remote;
    private final EventLoopExecutor eventLoop;
    private final BooleanSupplier maySend;
    private final Queue<ByteString> queuedFrames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong receivedBytes = new AtomicLong();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private volatile boolean closed;

    // Confined to eventLoop. The listener is null again once onClosed has been called.
    private @Nullable Listener listener;
    private @Nullable Channel channel;

    /** {@code listener} is null for an inbound connection, which gets one in {@link #accept}. */
    TlsConnection(
            ReplicaName remote, EventLoopExecutor eventLoop, BooleanSupplier maySend, @Nullable Listener listener) {
        this.maySend = maySend;
        this.remote = remote;
        this.eventLoop = eventLoop;
        this.listener = listener;
    }

    @Override
    public String getRemoteOrganizationId() {
        return remote.organizationId();
    }

    @Override
    public String getRemoteReplicaId() {
        return remote.replicaId();
    }

    @Override
    public void send(ByteString frame) {
        if (closed || !maySend.getAsBoolean()) {
            return;
        }
        queuedBytes.addAndGet(LENGTH_BYTES + frame.size());
        queuedFrames.add(frame);
        if (eventLoop.isCurrentThread()) {
            // The caller's next task may sync a disk, and the frame should travel meanwhile.
            flushFrames();
        } else if (!flushScheduled.getAndSet(true)) {
            eventLoop.execute(() -> {
                flushScheduled.set(false);
                flushFrames();
            });
        }
    }

    @Override
    public long getQueuedBytes() {
        return closed ? 0 : queuedBytes.get();
    }

    @Override
    public long getReceivedBytes() {
        return receivedBytes.get();
    }

    @Override
    public void close() {
        closed = true;
        eventLoop.execute(() -> {
            flushFrames();
            queuedFrames.clear();
            if (channel != null) {
                channel.close();
            }
            notifyListener(current -> {
                listener = null;
                current.onClosed(this);
            });
        });
    }

    /** Completes an inbound connection. Runs on the event loop. */
    void accept(Channel authenticated, Function<Connection, Listener> acceptor) {
        eventLoop.runGuarded(() -> listener = acceptor.apply(this));
        attachChannel(authenticated);
    }

    /** Completes an outbound connection. Runs on the event loop. */
    void open(Channel authenticated) {
        if (closed) {
            authenticated.close();
            return;
        }
        attachChannel(authenticated);
        notifyListener(current -> current.onOpened(this));
    }

    private void attachChannel(Channel authenticated) {
        channel = authenticated;
        var decoder = new LengthFieldBasedFrameDecoder(
                LENGTH_BYTES + Network.MAX_FRAME_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
        authenticated.pipeline().addFirst(new ByteCounter());
        authenticated.pipeline().addBefore(TlsNetwork.HANDSHAKE_HANDLER, "decoder", decoder);
        authenticated.pipeline().addAfter("decoder", "frames", new FrameHandler());
        authenticated.closeFuture().addListener(_ -> close());
        eventLoop.execute(this::flushFrames);
    }

    /** Leaves frames queued while the socket is full, so that a slow peer holds heap references, not direct copies. */
    private void flushFrames() {
        Channel target = channel;
        if (target == null) {
            return;
        }
        while (target.isWritable() && !queuedFrames.isEmpty()) {
            ByteBuf buffer = coalesceFrames(target);
            int byteCount = buffer.readableBytes();
            target.writeAndFlush(buffer).addListener(result -> {
                queuedBytes.addAndGet(-byteCount);
                if (!result.isSuccess()) {
                    target.close();
                }
            });
        }
    }

    private ByteBuf coalesceFrames(Channel target) {
        List<ByteString> frames = new ArrayList<>();
        int byteCount = 0;
        for (ByteString frame; byteCount < COALESCED_BYTES && (frame = queuedFrames.poll()) != null; ) {
            frames.add(frame);
            byteCount += LENGTH_BYTES + frame.size();
        }
        ByteBuf buffer = target.alloc().directBuffer(byteCount);
        for (ByteString frame : frames) {
            buffer.writeInt(frame.size());
            frame.copyTo(buffer.nioBuffer(buffer.writerIndex(), frame.size()));
            buffer.writerIndex(buffer.writerIndex() + frame.size());
        }
        return buffer;
    }

    private void notifyListener(Consumer<Listener> notification) {
        Listener current = listener;
        if (current != null) {
            eventLoop.runGuarded(() -> notification.accept(current));
        }
    }

    /** Precedes decryption, because one TLS record takes half a second at 256 kbit/s. */
    private final class ByteCounter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            receivedBytes.addAndGet(((ByteBuf) message).readableBytes());
            context.fireChannelRead(message);
        }
    }

    private final class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            if (!closed) {
                ByteString bytes = UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(frame));
                notifyListener(current -> current.onFrame(TlsConnection.this, bytes));
            }
        }

        /** Netty raises this event from inside a flush, so the next flush must not be nested in it. */
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                eventLoop.execute(TlsConnection.this::flushFrames);
            }
        }
    }
}
