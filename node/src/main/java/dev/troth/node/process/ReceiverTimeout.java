package dev.troth.node.process;

import dev.troth.node.tls.SocketLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection on which a peer receives streams, if its queue is full and its renewals have stopped. It replaces
 * TCP_USER_TIMEOUT, which also ends a transfer that progresses over a link with constant loss.
 */
final class ReceiverTimeout extends IdleStateHandler {
    private ReceiverTimeout(long timeoutMillis) {
        super(timeoutMillis, 0, 0, TimeUnit.MILLISECONDS);
    }

    static void replaceUserTimeout(Channel channel, long timeoutMillis) {
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 0);
        channel.pipeline().addFirst(new ReceiverTimeout(timeoutMillis));
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        if (!context.channel().isWritable()) {
            SocketLimiter.closeSocket(context.channel());
        }
    }
}
