package dev.troth.node.api.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Tells an HTTP/2 stream that its client reads slowly from one that it does not read. The window of both is 0 at almost
 * every instant, but only the first gets WINDOW_UPDATE frames. Use it on the connection's event loop.
 */
final class StreamWindowMonitor extends Http2FrameListenerDecorator {
    private static final AttributeKey<StreamWindowMonitor> ATTRIBUTE =
            AttributeKey.valueOf(StreamWindowMonitor.class.getName());

    private final Http2Connection connection;
    private final Http2Connection.PropertyKey updateCountKey;

    private StreamWindowMonitor(Http2ConnectionHandler handler) {
        super(handler.decoder().frameListener());
        connection = handler.connection();
        updateCountKey = connection.newKey();
    }

    /** Returns a test of whether flow control has blocked {@code streamId} ever since this call. It is false on HTTP/1. */
    static BooleanSupplier watchStream(Channel channel, int streamId) {
        Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
        Http2Stream stream = handler == null ? null : handler.connection().stream(streamId);
        if (handler == null || stream == null) {
            return () -> false;
        }
        Attribute<StreamWindowMonitor> attribute = channel.attr(ATTRIBUTE);
        if (attribute.get() == null) {
            attribute.set(new StreamWindowMonitor(handler));
            handler.decoder().frameListener(attribute.get());
        }
        StreamWindowMonitor monitor = attribute.get();
        long startCount = monitor.getUpdateCount(stream);
        return () -> monitor.getUpdateCount(stream) == startCount
                && handler.encoder().flowController().windowSize(stream) <= 0;
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) throws Http2Exception {
        Http2Stream stream = connection.stream(streamId);
        if (stream != null) {
            stream.setProperty(updateCountKey, getUpdateCount(stream) + 1);
        }
        super.onWindowUpdateRead(context, streamId, increment);
    }

    private long getUpdateCount(Http2Stream stream) {
        return Objects.requireNonNullElse(stream.<Long>getProperty(updateCountKey), 0L);
    }
}
