package dev.troth.client;

import dev.troth.client.failover.FailoverPolicy;
import dev.troth.client.failover.HedgeBudget;
import dev.troth.proto.ApiError;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.TrothGrpc;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connections to an organization's replicas. It runs a {@link FailoverPolicy} over them on their event loop. */
final class ReplicaPool implements AutoCloseable {
    private static final GetStatusRequest PROBE_REQUEST =
            GetStatusRequest.newBuilder().setProbe(true).build();
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
    /** Covers a TCP and a TLS handshake and the probe itself on a link with a round trip of 300 ms. */
    private static final Duration MIN_PROBE_TIMEOUT = Duration.ofSeconds(1);

    private static final ScheduledThreadPoolExecutor TIMER = createTimer();

    /** Not gRPC's shared one, which outlives the client: a JVM delays its exit while a thread waits in native code. */
    private final EventLoop eventLoop = new SingleThreadIoEventLoop(
            null, (ThreadFactory) FrameLogFilter::createIoThread, NioIoHandler.newFactory());

    private final int urlCount;
    private final List<ReplicaChannel> channels;
    private final FailoverPolicy policy;
    private final String token;
    private final Duration failoverTimeout;
    private final Duration probeTimeout;
    private @Nullable Future<?> nextPoll;
    private volatile boolean closed;

    ReplicaPool(List<URI> urls, SslContext sslContext, String token, Duration failoverTimeout) {
        this.urlCount = (int) urls.stream().map(URI::toString).distinct().count();
        // A single URL may be a load balancer's, where a second connection can reach another replica.
        List<URI> targets = urls.size() == 1 ? List.of(urls.getFirst(), urls.getFirst()) : urls;
        this.channels = targets.stream()
                .map(url -> new ReplicaChannel(url, sslContext, eventLoop))
                .toList();
        this.token = token;
        this.failoverTimeout = failoverTimeout;
        this.probeTimeout = failoverTimeout.compareTo(MIN_PROBE_TIMEOUT) > 0 ? failoverTimeout : MIN_PROBE_TIMEOUT;
        this.policy = new FailoverPolicy(new Connections(), channels.size(), failoverTimeout, System.nanoTime());
        runOnEventLoop(this::pollPolicy);
    }

    private static ScheduledThreadPoolExecutor createTimer() {
        var timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("troth-client-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    /** Runs {@code task} on a thread of its own, because it may complete a future that runs the caller's code. */
    static Future<?> schedule(Runnable task, long delayMillis) {
        return TIMER.schedule(() -> Thread.startVirtualThread(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Starting a thread returns nothing to check.
    static void runLater(Runnable task, long delayMillis) {
        schedule(task, delayMillis);
    }

    ReplicaChannel getCurrent() {
        return channels.get(policy.getPreferredIndex());
    }

    HedgeBudget getHedgeBudget() {
        return policy.getHedgeBudget();
    }

    int getUrlCount() {
        return urlCount;
    }

    Duration getFailoverTimeout() {
        return failoverTimeout;
    }

    boolean isClosed() {
        return closed;
    }

    /** Moves new calls to another replica, unless an earlier failure has already moved them. */
    void reportFailure(ReplicaChannel failed) {
        runOnEventLoop(() -> policy.onCallFailed(channels.indexOf(failed), System.nanoTime()));
    }

    private void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            if (!closed) {
                throw e;
            }
        }
    }

    private void pollPolicy() {
        if (nextPoll != null) {
            nextPoll.cancel(false);
        }
        if (!closed) {
            nextPoll = eventLoop.schedule(this::pollPolicy, policy.poll(System.nanoTime()), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void close() {
        closed = true;
        channels.forEach(ReplicaChannel::close);
        try {
            for (ReplicaChannel channel : channels) {
                channel.awaitClosed(CLOSE_TIMEOUT);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    }

    private final class Connections implements FailoverPolicy.Replicas {
        @Override
        public boolean hasOpenCalls(int index) {
            return channels.get(index).hasOpenCalls();
        }

        @Override
        public boolean hasOnlyWaitingCalls(int index) {
            return channels.get(index).hasOnlyWaitingCalls();
        }

        @Override
        public long getLastProgressNanos(int index) {
            return channels.get(index).getLastProgressNanos();
        }

        @Override
        public long getLastBulkTransferNanos(int index) {
            return channels.get(index).getLastBulkTransferNanos();
        }

        @Override
        public void sendProbe(int index) {
            CallOptions options =
                    CallOptions.DEFAULT.withDeadlineAfter(probeTimeout).withExecutor(ReplicaPool.this::runOnEventLoop);
            channels.get(index)
                    .startProbe(TrothGrpc.getGetStatusMethod(), options, token, new Probe(index))
                    .sendLast(PROBE_REQUEST);
        }

        @Override
        public void leaveReplica(int index, int targetIndex, boolean mayHedge) {
            channels.get(index).reportSlow(channels.get(targetIndex), mayHedge);
        }

        @Override
        public void abandonReplica(int index) {
            channels.get(index).cancelOpenCalls("the replica failed a status probe");
            channels.get(index).dropConnection();
        }
    }

    private final class Probe implements ReplicaChannel.Listener<ReplicaStatus> {
        private final int index;
        private ReplicaStatus response = ReplicaStatus.getDefaultInstance();

        Probe(int index) {
            this.index = index;
        }

        @Override
        public void onMessage(ReplicaStatus status) {
            response = status;
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            // A definite refusal, such as that of a revoked token, also shows that the replica is serving.
            ApiError error = trailers.get(CallErrors.ERROR_TRAILER);
            if (response.getReady() || (error != null && !error.getRetryable())) {
                long readLatencyNanos = TimeUnit.MILLISECONDS.toNanos(response.getReadLatencyMillis());
                policy.onProbeAnswered(index, readLatencyNanos, System.nanoTime());
            } else {
                policy.onProbeFailed(index);
                ReplicaChannel channel = channels.get(index);
                // Behind a load balancer, only a new connection can reach another replica.
                boolean reconnects = status.getCode() == Status.Code.DEADLINE_EXCEEDED || urlCount == 1;
                if (reconnects && !channel.hasOpenCalls()) {
                    channel.dropConnection();
                }
            }
            pollPolicy();
        }
    }
}
