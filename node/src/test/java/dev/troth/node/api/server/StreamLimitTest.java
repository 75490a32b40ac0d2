package dev.troth.node.api.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StreamLimitTest {
    private final Set<StreamLimit> busyConnections = new HashSet<>();
    private final Map<EmbeddedChannel, StreamLimit> limitsByChannel = new HashMap<>();

    @Test
    void busyConnectionsDivideTheStreamsUntilTheyAreIdle() throws Http2Exception {
        EmbeddedChannel first = openPledges(200);
        EmbeddedChannel second = openPledges(200);
        EmbeddedChannel light = openPledges(100);
        assertThat(takeSentLimits(first)).isEmpty();
        assertThat(takeSentLimits(second)).containsExactly(512L);
        assertThat(takeSentLimits(light)).isEmpty();

        for (EmbeddedChannel channel : List.of(first, second)) {
            getConnection(channel).forEachActiveStream(stream -> {
                stream.close();
                return true;
            });
            runChecks(channel, 12, () -> {});
        }

        assertThat(takeSentLimits(second)).containsExactly(1_024L);
        assertThat(busyConnections).isEmpty();
    }

    @Test
    void stalledPledgesDoNotCountTowardTheLimit() {
        EmbeddedChannel channel = openPledges(1_024);

        runChecks(channel, 11, () -> answerNewPledge(channel));
        assertThat(takeSentLimits(channel)).isEmpty();
        runChecks(channel, 2, () -> answerNewPledge(channel));

        assertThat(takeSentLimits(channel)).endsWith(2_048L);
    }

    @Test
    void burstForASilentHomeDelaysALaterCallForHalfASecond() {
        EmbeddedChannel channel = openPledges(1_024);

        runChecks(channel, 2, () -> {});
        assertThat(takeSentLimits(channel)).containsExactly(5_120L);
        addPledges(channel, 4_096);
        runChecks(channel, 1, () -> {});
        assertThat(takeSentLimits(channel)).containsExactly(10_000L);

        addPledges(channel, 1_024);
        runChecks(channel, 1, () -> answerNewPledge(channel));
        assertThat(takeSentLimits(channel)).containsExactly(6_144L + 1_024);
    }

    @Test
    void gapInSustainedLoadAddsNoStream() {
        EmbeddedChannel channel = openPledges(1_000);
        IntStream.range(0, 1_024).forEach(_ -> answerNewPledge(channel));

        runChecks(channel, 8, () -> {});

        assertThat(takeSentLimits(channel)).isEmpty();
    }

    @Test
    @Tag("known-issue")
    void burstsOfTwoConnectionsForASilentHomeDelayLaterCallsForOverASecond() {
        openPledges(512);
        EmbeddedChannel channel = openPledges(512);

        runChecks(channel, 11, () -> {});

        assertThat(takeSentLimits(channel)).containsExactly(512L);
    }

    private static void runChecks(EmbeddedChannel channel, int checkCount, Runnable beforeCheck) {
        for (int count = 0; count < checkCount; count++) {
            beforeCheck.run();
            channel.advanceTimeBy(125, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }

    private EmbeddedChannel openPledges(int pledgeCount) {
        Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
                .frameListener(new Http2FrameAdapter())
                .build();
        var channel = new EmbeddedChannel(handler);
        channel.freezeTime();
        handler.encoder().pollSentSettings();
        handler.connection().remote().maxActiveStreams(StreamLimit.MAX_STREAM_COUNT);
        var limit = new StreamLimit(channel.pipeline().context(handler), handler, busyConnections);
        handler.connection().addListener(limit);
        limitsByChannel.put(channel, limit);
        addPledges(channel, pledgeCount);
        return channel;
    }

    private void addPledges(EmbeddedChannel channel, int pledgeCount) {
        for (int count = 0; count < pledgeCount; count++) {
            int streamId = (getConnection(channel).remote().lastStreamCreated() + 1) | 1;
            assertThatNoException()
                    .isThrownBy(() -> getConnection(channel).remote().createStream(streamId, false));
            requireNonNull(limitsByChannel.get(channel)).addStream(streamId, /* isPledge= */ true);
        }
    }

    private void answerNewPledge(EmbeddedChannel channel) {
        addPledges(channel, 1);
        Http2Connection connection = getConnection(channel);
        connection.stream(connection.remote().lastStreamCreated()).close();
    }

    private static Http2Connection getConnection(EmbeddedChannel channel) {
        return channel.pipeline().get(Http2ConnectionHandler.class).connection();
    }

    private static List<Long> takeSentLimits(EmbeddedChannel channel) {
        return Stream.generate(
                        channel.pipeline().get(Http2ConnectionHandler.class).encoder()::pollSentSettings)
                .takeWhile(Objects::nonNull)
                .map(Http2Settings::maxConcurrentStreams)
                .toList();
    }
}
