package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.node.runtime.Connection;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Here a server authenticates by sending one byte. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DialerTest {
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();

    @AfterEach
    void closeEventLoops() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void connectsAfterAnAddressThatRefusesOneThatIsSilentAndOneThatCloses() throws IOException {
        try (Socket refusing = bindWithoutListening();
                ServerSocket silent = openServer();
                ServerSocket closing = openServer();
                ServerSocket serving = openServer()) {
            dialPorts(refusing.getLocalPort(), silent.getLocalPort(), closing.getLocalPort(), serving.getLocalPort());
            closing.accept().close();

            try (Socket selected = serving.accept();
                    Socket abandoned = silent.accept()) {
                selected.getOutputStream().write(0);

                assertThat(opened.join()).isTrue();
                assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void failsOnceEveryAddressHasFailed() throws IOException {
        try (Socket refusing = bindWithoutListening();
                ServerSocket closing = openServer()) {
            dialPorts(refusing.getLocalPort(), closing.getLocalPort());
            closing.accept().close();

            assertThat(opened.join()).isFalse();
        }
    }

    private void dialPorts(int... ports) {
        var executor = new EventLoopExecutor(eventLoops.next(), opened::completeExceptionally);
        var listener = new Connection.Listener() {
            @Override
            public void onOpened(Connection connection) {
                opened.complete(true);
            }

            @Override
            public void onFrame(Connection connection, ByteString frame) {}

            @Override
            public void onClosed(Connection connection) {
                opened.complete(false);
            }
        };
        var connection = new TlsConnection(new ReplicaName("north", "replica-1"), executor, () -> true, listener);
        var dialer = new Dialer(connection, executor, new ConnectTimeouts());
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoops)
                .channel(EpollSocketChannel.class)
                .handler(new Authenticator(dialer));
        List<InetSocketAddress> addresses = Arrays.stream(ports)
                .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .toList();
        executor.execute(() -> dialer.start(bootstrap, addresses));
    }

    private static ServerSocket openServer() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    private static Socket bindWithoutListening() throws IOException {
        var socket = new Socket();
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return socket;
    }

    @ChannelHandler.Sharable
    private static final class Authenticator extends SimpleChannelInboundHandler<ByteBuf> {
        private final Dialer dialer;

        Authenticator(Dialer dialer) {
            this.dialer = dialer;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            context.pipeline().addLast(TlsNetwork.HANDSHAKE_HANDLER, new ChannelInboundHandlerAdapter());
            dialer.onAuthenticated(context.channel());
        }
    }
}
