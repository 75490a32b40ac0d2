package dev.troth.node.api.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;

/**
 * Restores a notification that Netty's HTTP/2 flow controller loses, and without which Vert.x never writes the rest of a
 * response.
 *
 * <p>A stream is writable only while its channel is. Bytes that wait for TLS make the channel unwritable at once, but
 * that event is delivered later. If the controller evaluates a stream in between, and the channel has drained by the
 * time of the event, the controller sees no change and leaves the stream marked unwritable. A client causes this when
 * it enlarges its window during a large response. See journal/http2-writability.md.
 */
final class WritabilityRecheck extends ChannelInboundHandlerAdapter {
    private final Http2Connection connection;

    WritabilityRecheck(Http2Connection connection) {
        this.connection = connection;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) throws Http2Exception {
        context.fireChannelWritabilityChanged();
        if (context.channel().isWritable()) {
            Http2RemoteFlowController controller = connection.remote().flowController();
            // An increment of 0 changes no window, and makes the controller evaluate the stream again.
            connection.forEachActiveStream(stream -> {
                controller.incrementWindowSize(stream, 0);
                return true;
            });
        }
    }
}
