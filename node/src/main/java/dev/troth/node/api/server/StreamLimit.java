package dev.troth.node.api.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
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

    /**
     * Netty's limit until the client acknowledges the first settings, which replace it. Netty forgets a stream that it refuses, and
     * closes the connection when that stream's data arrives, so {@link #admitRequest} refuses those instead.
     */
    private static final int UNACKNOWLEDGED_STREAM_COUNT = 2 * MAX_STREAM_COUNT;

    /** The granularity of the limit, half of the smallest share, and the open pledges that make a connection busy. */
    private static final int STEP_STREAM_COUNT = 128;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(125);

    /** A pledge that stays open for this many checks is stalled, and a connection stays busy for as many. */
    private static final int STALL_CHECK_COUNT = 12;

    /** If no pledge has ended for this many checks, all are stalled, and the client may have queued more in front of other calls. */
    private static final int SILENT_CHECK_COUNT = 2;

    /** The streams for each stalled pledge of such a connection. */
    private static final int SILENT_GROWTH_FACTOR = 4;

    private static final AttributeKey<StreamLimit> KEY = AttributeKey.valueOf(StreamLimit.class.getName());

    private final ChannelHandlerContext context;
    private final Http2ConnectionHandler handler;
    private final Set<StreamLimit> busyConnections;
    private final Set<Integer> otherStreamIds = new HashSet<>();
    private final Set<Integer> pledgeStreamIds = new HashSet<>();
    /** The last stream at each recent check, oldest first. */
    private final Deque<Integer> checkedStreamIds = new ArrayDeque<>();

    private int lastStalledStreamId;
    private int stalledCount;
    private long answersSinceBusy;
    private int checksSinceAnswer;
    private int checksSinceBusy;
    private boolean isSilent;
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
        handler.connection().remote().maxActiveStreams(UNACKNOWLEDGED_STREAM_COUNT);
    }

    /** Returns false, after refusing the stream, if its client has exceeded a limit that it could not know yet. */
    static boolean admitRequest(HttpServerRequest request) {
        StreamLimit streamLimit =
                ((ConnectionBase) request.connection()).channel().attr(KEY).get();
        if (streamLimit == null) {
            return true;
        }
        if (streamLimit.isExceededBeforeAcknowledgement()) {
            var _ = request.response().reset(Http2Error.REFUSED_STREAM.code());
            return false;
        }
        streamLimit.addStream((int) request.streamId(), isPledge(request.path()));
        return true;
    }

    private boolean isExceededBeforeAcknowledgement() {
        return handler.connection().remote().maxActiveStreams() == UNACKNOWLEDGED_STREAM_COUNT
                && otherStreamIds.size() + pledgeStreamIds.size() >= Math.max(limit, PLEDGE_STREAM_COUNT);
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        otherStreamIds.remove(stream.id());
        if (pledgeStreamIds.remove(stream.id())) {
            checksSinceAnswer = 0;
            answersSinceBusy++;
        }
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
            if (pledgeStreamIds.size() >= STEP_STREAM_COUNT) {
                checksSinceBusy = 0;
                if (busyConnections.add(this)) {
                    checksSinceAnswer = 0;
                    answersSinceBusy = 0;
                    checkBusy();
                }
            }
        }
        sendLimit();
    }

    private void checkBusy() {
        countStalledPledges();
        checksSinceBusy = pledgeStreamIds.size() >= STEP_STREAM_COUNT ? 0 : checksSinceBusy + 1;
        if (checksSinceBusy < STALL_CHECK_COUNT) {
            var _ = context.executor().schedule(this::checkBusy, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } else {
            busyConnections.remove(this);
            checkedStreamIds.clear();
            stalledCount = 0;
        }
        sendLimit();
    }

    /** The pledges that a silent connection has sent stay stalled when it gets an answer, so that it keeps free streams. */
    private void countStalledPledges() {
        checkedStreamIds.addLast(handler.connection().remote().lastStreamCreated());
        if (checkedStreamIds.size() > STALL_CHECK_COUNT) {
            lastStalledStreamId = Math.max(lastStalledStreamId, checkedStreamIds.removeFirst());
        }
        boolean wasSilent = isSilent;
        // An overloaded replica has gaps between its answers too, and more streams would make it collapse.
        boolean isLoneBurst = busyConnections.size() == 1 && answersSinceBusy < PLEDGE_STREAM_COUNT;
        isSilent = checksSinceAnswer++ >= SILENT_CHECK_COUNT && isLoneBurst;
        if (isSilent || wasSilent) {
            lastStalledStreamId = checkedStreamIds.getLast();
        }
        stalledCount = (int)
                pledgeStreamIds.stream().filter(id -> id <= lastStalledStreamId).count();
    }

    /** A lower limit applies once the client has acknowledged it, so it refuses no stream. */
    private void sendLimit() {
        int shareCount = busyConnections.contains(this) ? Math.max(1, busyConnections.size()) : 1;
        int stepCount = Math.max(2, Math.ceilDiv(PLEDGE_STREAM_COUNT / STEP_STREAM_COUNT, shareCount))
                + (peakOtherCount + stalledCount * (isSilent ? SILENT_GROWTH_FACTOR : 1)) / STEP_STREAM_COUNT;
        int newLimit = Math.min(MAX_STREAM_COUNT, stepCount * STEP_STREAM_COUNT);
        if (newLimit != limit && context.channel().isActive()) {
            limit = newLimit;
            var _ = handler.encoder()
                    .writeSettings(context, new Http2Settings().maxConcurrentStreams(limit), context.newPromise());
            context.flush();
        }
    }
}
