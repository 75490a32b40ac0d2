package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SocketLimiterTest {
    private final SocketLimiter limiter = new SocketLimiter(() -> 3, () -> 2);
    private final EmbeddedChannel server = new EmbeddedChannel(limiter);
    private final List<EmbeddedChannel> sockets = new ArrayList<>();

    @Test
    void closesTheOldestSocketThatHasNotAuthenticated() {
        limiter.markAuthenticated(acceptSocket());
        for (int count = 0; count < 3; count++) {
            acceptSocket();
        }

        assertThat(listOpenStates()).containsExactly(true, false, true, true);
    }

    @Test
    void refusesANewSocketWhileAuthenticatedOnesFillTheLimit() {
        for (int count = 0; count < 4; count++) {
            limiter.markAuthenticated(acceptSocket());
        }
        assertThat(listOpenStates()).containsExactly(true, true, true, false);

        SocketLimiter.closeSocket(sockets.getFirst());
        acceptSocket();

        assertThat(listOpenStates()).containsExactly(false, true, true, false, true);
    }

    @Test
    void stopsAcceptingWhileTheEventLoopsHaveManySocketsToClose() {
        for (int count = 0; count < 100; count++) {
            acceptSocket();
        }
        assertThat(server.config().isAutoRead()).isFalse();

        assertThat(listOpenStates()).filteredOn(isOpen -> isOpen).hasSize(2);
        assertThat(server.config().isAutoRead()).isTrue();
    }

    /** Their handshakes then queue in front of other calls, which is the probable cause of the delay in journal/overload.md. */
    @Test
    @Tag("known-issue")
    void passesABurstOfClientsToTheEventLoopsAtOnce() {
        var clientServer = new EmbeddedChannel(SocketLimiter.createForClients());

        for (int count = 0; count < 900; count++) {
            clientServer.pipeline().fireChannelRead(new EmbeddedChannel(DefaultChannelId.newInstance()));
        }

        assertThat(clientServer.inboundMessages()).hasSize(900);
        assertThat(clientServer.config().isAutoRead()).isTrue();
    }

    private EmbeddedChannel acceptSocket() {
        var socket = new EmbeddedChannel(DefaultChannelId.newInstance());
        sockets.add(socket);
        server.pipeline().fireChannelRead(socket);
        return socket;
    }

    private List<Boolean> listOpenStates() {
        sockets.forEach(EmbeddedChannel::runPendingTasks);
        return sockets.stream().map(EmbeddedChannel::isOpen).toList();
    }
}
