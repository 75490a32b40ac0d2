package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamLimitTest {
    private final Set<StreamLimit> busyConnections = new HashSet<>();

    @Test
    void busyConnectionsDivideTheStreamsUntilTheyAreIdle() throws Http2Exception {
        EmbeddedChannel first = openPledges(200);
        EmbeddedChannel second = openPledges(200);
        EmbeddedChannel light = openPledges(100);
        assertThat(takeSentLimits(first)).isEmpty();
        assertThat(takeSentLimits(second)).containsExactly(512L);
        assertThat(takeSentLimits(light)).isEmpty();

        for (EmbeddedChannel channel : List.of(first, first, second, second)) {
            channel.pipeline().get(Http2ConnectionHandler.class).connection().forEachActiveStream(stream -> {
                stream.close();
                return true;
            });
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
        }

        assertThat(takeSentLimits(second)).containsExactly(1_024L);
        assertThat(busyConnections).isEmpty();
    }

    @Test
    void stalledPledgesDoNotCountTowardTheLimit() throws Http2Exception {
        EmbeddedChannel channel = openPledges(1_024);

        for (int second = 0; second < 2; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
        }

        assertThat(takeSentLimits(channel)).endsWith(2_048L);
    }

    private EmbeddedChannel openPledges(int pledgeCount) throws Http2Exception {
        Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
                .frameListener(new Http2FrameAdapter())
                .build();
        var channel = new EmbeddedChannel(handler);
        channel.freezeTime();
        handler.encoder().pollSentSettings();
        handler.connection().remote().maxActiveStreams(pledgeCount);
        var limit = new StreamLimit(channel.pipeline().context(handler), handler, busyConnections);
        handler.connection().addListener(limit);
        for (int streamId = 1; streamId < 2 * pledgeCount; streamId += 2) {
            handler.connection().remote().createStream(streamId, false);
            limit.addStream(streamId, /* isPledge= */ true);
        }
        return channel;
    }

    private static List<Long> takeSentLimits(EmbeddedChannel channel) {
        return Stream.generate(
                        channel.pipeline().get(Http2ConnectionHandler.class).encoder()::pollSentSettings)
                .takeWhile(Objects::nonNull)
                .map(Http2Settings::maxConcurrentStreams)
                .toList();
    }
}
