package dev.troth.node.api.server;

import dev.troth.node.api.ApiMemory;
import dev.troth.node.api.TrothService;
import dev.troth.node.api.login.SingleSignOn;
import dev.troth.node.replica.StageTimer;
import dev.troth.node.tls.HostAddresses;
import dev.troth.node.tls.SocketLimiter;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.protocol.HostPort;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.spi.context.storage.ContextLocal;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves gRPC and HTTP/JSON on one TLS port. */
public final class ApiServer implements AutoCloseable {
    /** Declared here because a context local must be registered before the {@link Vertx} instance is created. */
    static final ContextLocal<MeteredRequest> METERED_REQUEST = ContextLocal.registerLocal(MeteredRequest.class);

    private static final int MAX_EVENT_LOOP_COUNT = 4;
    private static final int WORKER_COUNT = 2;
    private static final int STREAM_WINDOW_BYTES = 1 << 20;
    private static final int CONNECTION_WINDOW_BYTES = 8 << 20;
    private static final int MAX_DEFERRED_FLUSH_COUNT = 256;
    private static final int IDLE_TIMEOUT_SECONDS = 600;

    private final Vertx vertx;

    private final List<HttpServer> servers;

    private ApiServer(Vertx vertx, List<HttpServer> servers) {
        this.servers = servers;
        this.vertx = vertx;
    }

    /** Returns once the port is bound. */
    public static ApiServer start(
            TrothService service,
            SingleSignOn login,
            StageTimer stageTimer,
            List<MeterBinder> meterBinders,
            TlsIdentity identity,
            String listenAddress) {
        HttpServerOptions options = createOptions(identity);
        List<InetSocketAddress> addresses;
        try {
            addresses = HostAddresses.resolveLocal(HostPort.parse(listenAddress));
        } catch (IOException e) {
            throw createListenError(listenAddress, e);
        }
        int eventLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOP_COUNT);
        SocketLimiter limiter = SocketLimiter.createForClients();
        VertxOptions vertxOptions = new VertxOptions()
                .setEventLoopPoolSize(eventLoopCount)
                .setWorkerPoolSize(WORKER_COUNT)

                // The default copies class path resources to a temporary directory, which a killed process leaks.
                .setFileSystemOptions(new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false));
        Vertx vertx = Vertx.builder()
                .with(vertxOptions)
                .withTransport(new LimitedTransport(limiter))
                .build();
        PrometheusMetrics metrics = new PrometheusMetrics();
        meterBinders.forEach(metrics::addMeters);
        stageTimer.setListener(metrics.createStageRecorder());
        Set<StreamLimit> busyConnections = ConcurrentHashMap.newKeySet();
        List<HttpServer> servers = new CopyOnWriteArrayList<>();
        Supplier<Deployable> listener = () -> _ -> Future.all(addresses.stream()
                .map(address -> vertx.createHttpServer(options)
                        .connectionHandler(connection ->
                                configureConnection(connection, service.getMemory(), limiter, busyConnections))
                        .invalidRequestHandler(HttpRoutes::rejectInvalidRequest)
                        .requestHandler(createHandler(vertx, service, login, metrics))
                        .listen(address.getPort(), address.getAddress().getHostAddress())
                        .onSuccess(servers::add))
                .toList());
        try {
            vertx.deployVerticle(listener, new DeploymentOptions().setInstances(eventLoopCount))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            vertx.close().await();
            throw createListenError(listenAddress, e.getCause());
        }
        return new ApiServer(vertx, servers);
    }

    /** New connections get {@code identity}. Open ones stay. */
    public void setIdentity(TlsIdentity identity) {
        ServerSSLOptions options = createOptions(identity).getSslOptions();
        servers.forEach(server -> server.updateSSLOptions(options).await());
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    /**
     * Vert.x flushes each frame: three TLS records and system calls for one gRPC response. A block answers many calls of
     * a connection at once, so the flushes wait until the event loop has run its queued tasks.
     */
    private static void configureConnection(
            HttpConnection connection, ApiMemory memory, SocketLimiter limiter, Set<StreamLimit> busyConnections) {
        ChannelHandlerContext context = ((ConnectionBase) connection).channelHandlerContext();
        ConnectionAccount account = ConnectionAccount.open(memory, limiter, context.channel());
        if (context.handler() instanceof Http2ConnectionHandler http2) {
            http2.connection().addListener(account);
            StreamLimit.attachTo(context, http2, busyConnections);
            context.pipeline()
                    .addBefore(context.name(), null, new FlushConsolidationHandler(MAX_DEFERRED_FLUSH_COUNT, true))
                    .addBefore(context.name(), null, new WritabilityRecheck(http2.connection()));
        }
    }

    private static Handler<HttpServerRequest> createHandler(
            Vertx vertx, TrothService service, SingleSignOn login, PrometheusMetrics metrics) {
        Handler<HttpServerRequest> grpc = GrpcRoutes.createHandler(vertx, service, metrics);
        Router http = HttpRoutes.createRouter(vertx, service, login, metrics);
        return request -> {
            if (!StreamLimit.admitRequest(request)) {
                return;
            }
            String contentType = request.getHeader(HttpHeaders.CONTENT_TYPE);
            if (contentType != null && contentType.startsWith("application/grpc")) {
                grpc.handle(request);
            } else {
                http.handle(request);
            }
        };
    }

    private static IllegalStateException createListenError(String listenAddress, @Nullable Throwable cause) {
        return new IllegalStateException("cannot serve api_listen_address=" + listenAddress + ": " + cause, cause);
    }

    static HttpServerOptions createOptions(TlsIdentity identity) {
        return new HttpServerOptions()
                .setSsl(true)
                .setUseAlpn(true)
                // Vert.x also applies this list without ALPN. HAProxy's checks and nginx's proxy default to HTTP/1.0.
                .setAlpnVersions(List.of(HttpVersion.HTTP_2, HttpVersion.HTTP_1_1, HttpVersion.HTTP_1_0))
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setKeyCertOptions(new PemKeyCertOptions()
                        .setCertValue(Buffer.buffer(identity.certificatePem()))
                        .setKeyValue(Buffer.buffer(identity.privateKeyPem())))
                .setInitialSettings(new Http2Settings()
                        .setMaxConcurrentStreams(StreamLimit.PLEDGE_STREAM_COUNT)
                        .setInitialWindowSize(STREAM_WINDOW_BYTES))
                .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
                // A client that times out cancels all of its calls at once.
                .setHttp2RstFloodMaxRstFramePerWindow(StreamLimit.MAX_STREAM_COUNT)
                .setHandle100ContinueAutomatically(true)
                .setTcpKeepAlive(true)
                .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
    }
}
