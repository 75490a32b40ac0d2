package dev.troth.node.api.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an HTTP/2 connection's excess pledges at its client, where they cost the replica nothing: receiving and refusing a
 * request takes a good part of the time of serving it. Busy connections divide {@link #PLEDGE_STREAM_COUNT} among them,
 * and each also gets a stream for each of its other calls, such as long polls. So does each stalled pledge, or one silent home
 * would block the connection. Use it on the connection's event loop. See journal/overload.md.
 */
final class StreamLimit extends Http2ConnectionAdapter {
    static final int PLEDGE_STREAM_COUNT = 1_024;
    static final int MAX_STREAM_COUNT = 10_000;

    /** The granularity of the limit, half of the smallest share, and the open pledges that make a connection busy. */
    private static final int STEP_STREAM_COUNT = 128;

    /** A pledge that stays open for a whole interval is stalled. */
    private static final Duration BUSY_INTERVAL = Duration.ofSeconds(1);

    private static final AttributeKey<StreamLimit> KEY = AttributeKey.valueOf(StreamLimit.class.getName());

    private final ChannelHandlerContext context;
    private final Http2ConnectionHandler handler;
    private final Set<StreamLimit> busyConnections;
    private final Set<Integer> otherStreamIds = new HashSet<>();
    private final Set<Integer> pledgeStreamIds = new HashSet<>();
    private int lastCheckedStreamId;
    private int stalledCount;
    private boolean recentlyBusy;
    private int peakOtherCount;
    private int limit = PLEDGE_STREAM_COUNT;

    StreamLimit(ChannelHandlerContext context, Http2ConnectionHandler handler, Set<StreamLimit> busyConnections) {
        this.context = context;
        this.handler = handler;
        this.busyConnections = busyConnections;
    }

    /** {@code busyConnections} is a thread-safe set that all connections of the server share. */
    static void attachTo(
            ChannelHandlerContext context, Http2ConnectionHandler handler, Set<StreamLimit> busyConnections) {
        var streamLimit = new StreamLimit(context, handler, busyConnections);
        context.channel().attr(KEY).set(streamLimit);
        handler.connection().addListener(streamLimit);
    }

    static void recordRequest(HttpServerRequest request) {
        StreamLimit streamLimit =
                ((ConnectionBase) request.connection()).channel().attr(KEY).get();
        if (streamLimit != null) {
            streamLimit.addStream((int) request.streamId(), isPledge(request.path()));
        }
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        otherStreamIds.remove(stream.id());
        pledgeStreamIds.remove(stream.id());
    }

    private static boolean isPledge(@Nullable String path) {
        return path != null && (path.endsWith("/SubmitPledge") || path.contains("/pledges/"));
    }

    void addStream(int streamId, boolean isPledge) {
        if (!isPledge) {
            otherStreamIds.add(streamId);
            peakOtherCount = Math.max(peakOtherCount, otherStreamIds.size());
        } else {
            pledgeStreamIds.add(streamId);
            recentlyBusy |= pledgeStreamIds.size() >= STEP_STREAM_COUNT;
            if (recentlyBusy && busyConnections.add(this)) {
                checkBusy();
            }
        }
        sendLimit();
    }

    private void checkBusy() {
        stalledCount = (int)
                pledgeStreamIds.stream().filter(id -> id <= lastCheckedStreamId).count();
        lastCheckedStreamId = handler.connection().remote().lastStreamCreated();
        if (recentlyBusy || pledgeStreamIds.size() >= STEP_STREAM_COUNT) {
            recentlyBusy = false;
            var _ = context.executor().schedule(this::checkBusy, BUSY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } else {
            busyConnections.remove(this);
        }
        sendLimit();
    }

    /** A lower limit applies once the client has acknowledged it, so it refuses no stream. */
    private void sendLimit() {
        int shareCount = busyConnections.contains(this) ? Math.max(1, busyConnections.size()) : 1;
        int stepCount = Math.max(2, Math.ceilDiv(PLEDGE_STREAM_COUNT / STEP_STREAM_COUNT, shareCount))
                + (peakOtherCount + stalledCount) / STEP_STREAM_COUNT;
        int newLimit = Math.min(MAX_STREAM_COUNT, stepCount * STEP_STREAM_COUNT);
        if (newLimit != limit && context.channel().isActive()) {
            limit = newLimit;
            var _ = handler.encoder()
                    .writeSettings(context, new Http2Settings().maxConcurrentStreams(limit), context.newPromise());
            context.flush();
        }
    }
}
