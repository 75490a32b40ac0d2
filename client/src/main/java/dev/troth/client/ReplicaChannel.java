package dev.troth.client;

import com.google.protobuf.MessageLite;
import dev.troth.proto.TrothGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The connection to one replica, with the calls that are open on it. */
final class ReplicaChannel {
    private static final int MAX_PORT = 65_535;
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    /** Fixed, because auto-tuning sends a ping whenever data arrives. It holds the largest page. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
    /**
     * How many messages of a stream may wait for its listener. Demand passes from the listener's executor to the event
     * loop and back, so a stream delivers at most this many in each such round trip. See journal/outcome-stream.md.
     */
    private static final int PREFETCH_MESSAGE_COUNT = 128;

    /** gRPC tries a host's addresses in turn. With Netty's 30 s, one that drops packets would outlast the call. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2_500;

    /** Reduces a status to {@code ready}, which is then also false at a replica that its group suspects. It is no field of the request, which release 0.5.0 would refuse. */
    private static final Metadata.Key<String> READINESS_ONLY =
            Metadata.Key.of("troth-readiness-only", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final URI url;
    private final ManagedChannel channel;
    private final Guard guard;
    private final ChannelFactory factory;
    private final Scheduler scheduler;
    private final Set<Call<?, ?>> openCalls = ConcurrentHashMap.newKeySet();
    private final Set<Call<?, ?>> unwatchedCalls = ConcurrentHashMap.newKeySet();
    private volatile long lastProgressNanos;
    private volatile long lastResponseNanos;
    private volatile Duration probeLatency = Duration.ZERO;
    private volatile boolean wasLastProgressAProbe;

    ReplicaChannel(URI url, ManagedChannel channel, Guard guard, ChannelFactory factory) {
        this.url = url;
        this.channel = channel;
        this.guard = guard;
        this.factory = factory;
        this.scheduler = factory.getScheduler();
        this.lastProgressNanos = scheduler.getNanos();
        this.lastResponseNanos = lastProgressNanos;
    }

    /** {@code uri} is a result of {@link #parseUrl}. */
    static ManagedChannel createConnection(URI uri, SslContext sslContext, EventLoop eventLoop) {
        return NettyChannelBuilder.forAddress(uri.getHost(), uri.getPort())
                .sslContext(sslContext)
                .eventLoopGroup(eventLoop)
                .channelType(NioSocketChannel.class)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_RESPONSE_BYTES)
                .disableRetry()
                .disableServiceConfigLookUp()
                .build();
    }

    static URI parseUrl(String url) {
        URI uri = url.startsWith("https://") ? URI.create(url) : null;
        if (uri == null || uri.getHost() == null || uri.getPort() < 0 || uri.getPort() > MAX_PORT) {
            throw new IllegalArgumentException("url=" + url + " must have the form https://host:port");
        }
        return uri;
    }

    static boolean isValidUrl(String url) {
        try {
            parseUrl(url);
            return true;
        } catch (IllegalArgumentException ignored) {
            return false;
        }
    }

    /** Returns a channel to the same URL that has a connection of its own. */
    ReplicaChannel createCopy() {
        return factory.createChannel(url, guard);
    }

    long getNanos() {
        return scheduler.getNanos();
    }

    String getUrl() {
        return url.toString();
    }

    /** Starts a call that the failure detector watches and may cancel. */
    <Q, R> Call<Q, R> startCall(MethodDescriptor<Q, R> method, String token, Listener<R> listener) {
        // A page of blocks holds at least one, whatever its size.
        CallOptions options = method.equals(TrothGrpc.getListBlocksMethod())
                ? CallOptions.DEFAULT.withMaxInboundMessageSize(Integer.MAX_VALUE)
                : CallOptions.DEFAULT;
        return startWatchedCall(method, options, token, listener);
    }

    /** Like {@link #startCall}, but saves a thread hand-off: {@code listener} runs on the event loop, and must not block. */
    <Q, R> Call<Q, R> startDirectCall(MethodDescriptor<Q, R> method, String token, Listener<R> listener) {
        return startWatchedCall(method, CallOptions.DEFAULT.withExecutor(Runnable::run), token, listener);
    }

    private <Q, R> Call<Q, R> startWatchedCall(
            MethodDescriptor<Q, R> method, CallOptions options, String token, Listener<R> listener) {
        if (openCalls.isEmpty()) {
            lastProgressNanos = getNanos();
            wasLastProgressAProbe = false;
        }
        CallOptions traced = options.withStreamTracerFactory(new ProgressTracers(listener));
        return new Call<>(createCall(method, guard.guardCall(this, traced)), token, listener, openCalls).start();
    }

    /** Starts a call that does not count as outstanding work. */
    <Q, R> Call<Q, R> startProbe(
            MethodDescriptor<Q, R> method, CallOptions options, String token, Listener<R> listener) {
        return new Call<>(createCall(method, guard.guardCall(this, options)), token, listener, unwatchedCalls)
                .start(/* isProbe= */ true);
    }

    /** Like {@link #startProbe}, without a token. */
    <Q, R> Call<Q, R> startAnonymousCall(MethodDescriptor<Q, R> method, CallOptions options, Listener<R> listener) {
        return new Call<>(createCall(method, options), "", listener, unwatchedCalls).start();
    }

    /** gRPC starts to connect, on another thread, as soon as a call is created. */
    private <Q, R> ClientCall<Q, R> createCall(MethodDescriptor<Q, R> method, CallOptions options) {
        FrameLogFilter.install();
        return channel.newCall(method, options);
    }

    void recordProgress() {
        long nowNanos = getNanos();
        lastProgressNanos = nowNanos;
        lastResponseNanos = nowNanos;
        wasLastProgressAProbe = false;
    }

    boolean hasRespondedSince(long timeNanos) {
        return lastResponseNanos - timeNanos > 0;
    }

    /** One prompt answer lowers the latency only by a quarter, so recurring stalls do not each cause new connections. */
    void recordProbeLatency(Duration latency) {
        probeLatency = probeLatency.multipliedBy(3).dividedBy(4);
        raiseProbeLatency(latency);
        recordProgress();
        wasLastProgressAProbe = true;
    }

    void raiseProbeLatency(Duration latency) {
        if (latency.compareTo(probeLatency) > 0) {
            probeLatency = latency;
        }
    }

    boolean wasLastProgressAProbe() {
        return wasLastProgressAProbe;
    }

    Duration getProbeLatency() {
        return probeLatency;
    }

    /** Returns how many bytes the replica may have to receive before it has a whole request to answer. */
    long estimateUploadBytes() {
        return openCalls.stream().mapToLong(call -> call.maxRequestBytes).sum();
    }

    long getLastProgressNanos() {
        return lastProgressNanos;
    }

    boolean hasOpenCalls() {
        return !openCalls.isEmpty();
    }

    Optional<String> findOpenCallToken() {
        return openCalls.stream().map(call -> call.token).findAny();
    }

    void cancelOpenCalls(String reason) {
        openCalls.forEach(call -> call.cancel(reason));
    }

    void connect() {
        FrameLogFilter.install();
        channel.getState(true);
    }

    /** Drops a connection that may be half-open. The next call connects again. */
    void dropConnection() {
        if (channel.getState(false) != ConnectivityState.IDLE) {
            channel.enterIdle();
        }
    }

    /** Afterwards no call hands a task to the event loop, which may have stopped. */
    void close() {
        channel.shutdownNow();
        cancelOpenCalls("the channel is closed");
        unwatchedCalls.forEach(call -> call.cancel("the channel is closed"));
    }

    boolean isTerminated() {
        return channel.isTerminated();
    }

    void awaitTermination() throws InterruptedException {
        channel.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    }

    /** Decides whether a call may send its token to the server that it has reached. */
    interface Guard {
        Guard NONE = (channel, options) -> options;

        CallOptions guardCall(ReplicaChannel channel, CallOptions options);
    }

    /**
     * Counts each received part of a response as progress. A probe's answer queues behind a large response, so without
     * this a slow link would fail over, and start the response again, for ever.
     */
    private final class ProgressTracers extends ClientStreamTracer.Factory {
        private final Listener<?> listener;

        ProgressTracers(Listener<?> listener) {
            this.listener = listener;
        }

        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                @Override
                public void inboundWireSize(long byteCount) {
                    recordProgress();
                    listener.onBytesReceived();
                }
            };
        }
    }

    /** Callbacks of one call run one at a time. */
    interface Listener<R> {
        void onMessage(R message);

        void onClose(Status status, Metadata trailers);

        default void onReady() {}

        /** Reports a part of a response. Unlike the other callbacks, it runs on the event loop at any time. */
        default void onBytesReceived() {}
    }

    /** A thread-safe {@link ClientCall} that ignores every operation once it is cancelled or closed. */
    final class Call<Q, R> {
        private final ClientCall<Q, R> delegate;
        private final String token;
        private final Listener<R> listener;
        private final Set<Call<?, ?>> registry;
        private boolean ended;
        private volatile int maxRequestBytes;

        private Call(ClientCall<Q, R> delegate, String token, Listener<R> listener, Set<Call<?, ?>> registry) {
            this.delegate = delegate;
            this.token = token;
            this.listener = listener;
            this.registry = registry;
        }

        private Call<Q, R> start() {
            return start(/* isProbe= */ false);
        }

        private synchronized Call<Q, R> start(boolean isProbe) {
            registry.add(this);
            var headers = new Metadata();
            if (!token.isEmpty()) {
                headers.put(AUTHORIZATION, "Bearer " + token);
            }
            if (isProbe) {
                headers.put(READINESS_ONLY, "true");
            }
            delegate.start(new Adapter(), headers);
            requestMessages(PREFETCH_MESSAGE_COUNT);
            return this;
        }

        private synchronized void requestMessages(int messageCount) {
            if (!ended) {
                delegate.request(messageCount);
            }
        }

        private synchronized void markClosed() {
            ended = true;
            registry.remove(this);
        }

        synchronized void send(Q request) {
            if (!ended) {
                if (request instanceof MessageLite message && message.getSerializedSize() > maxRequestBytes) {
                    maxRequestBytes = message.getSerializedSize();
                }
                delegate.sendMessage(request);
            }
        }

        synchronized void sendLast(Q request) {
            if (!ended) {
                send(request);
                delegate.halfClose();
            }
        }

        synchronized boolean isReady() {
            return !ended && delegate.isReady();
        }

        synchronized void cancel(String reason) {
            if (!ended) {
                ended = true;
                delegate.cancel(reason, null);
            }
        }

        private final class Adapter extends ClientCall.Listener<R> {
            @Override
            public void onMessage(R message) {
                listener.onMessage(message);
                requestMessages(1);
            }

            @Override
            public void onReady() {
                listener.onReady();
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                markClosed();
                if (status.getCode() == Status.Code.UNAVAILABLE) {
                    // gRPC's own backoff grows to two minutes, which would hide a replica that has restarted.
                    channel.resetConnectBackoff();
                }
                listener.onClose(status, trailers);
            }
        }
    }
}
