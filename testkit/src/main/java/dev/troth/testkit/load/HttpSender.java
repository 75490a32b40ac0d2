package dev.troth.testkit.load;

import dev.troth.client.PledgeResponse;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.Json;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends each pledge as JSON, on one HTTP/2 connection to each replica. A retry goes to the next replica.
 *
 * <p>Under open-loop load, HTTP/1.1 opens a connection for each outstanding request, so one slow moment becomes
 * thousands of TLS handshakes.
 */
final class HttpSender implements PledgeSender {
    private static final int EVENT_LOOP_COUNT = 6;
    /** The default of 64 KiB holds 40 responses. */
    private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

    private static final int MAX_DEFERRED_FLUSH_COUNT = 256;
    private static final long RETRY_DELAY_MILLIS = 50;
    private static final PledgeResponse QUEUE_TIMEOUT = PledgeSender.toResponse(
            ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, "the connection has no free stream"));

    /**
     * Limits on one pledge.
     *
     * @param queue for a stream of the connection
     * @param attempt for an answer, after which the request is cancelled
     * @param retry from the first attempt until the last one is scheduled
     */
    record Timeouts(Duration queue, Duration attempt, Duration retry) {
        /** An attempt outlasts the time for which the server holds a request before it answers PENDING. */
        static final Timeouts DEFAULT =
                new Timeouts(ClusterClients.REQUEST_TIMEOUT, Duration.ofSeconds(7), ClusterClients.REQUEST_TIMEOUT);
    }

    /** A connection belongs to the event loop that first asks for it, so each replica's requests start on their own. */
    private record Target(URI url, Context context, AttemptQueue queue) {}

    private final List<List<Target>> targetsByOrganization;
    private final List<String> tokensByResource;
    private final Timeouts timeouts;
    private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(EVENT_LOOP_COUNT));
    private final HttpClient client;
    private final LongAdder resendCount = new LongAdder();

    HttpSender(Cluster cluster, List<String> tokensByResource) {
        this(cluster, tokensByResource, Timeouts.DEFAULT);
    }

    HttpSender(Cluster cluster, List<String> tokensByResource, Timeouts timeouts) {
        this.timeouts = timeouts;
        this.targetsByOrganization = cluster.getOrganizations().stream()
                .map(organization -> organization.getUrls().stream()
                        .map(url -> new Target(
                                URI.create(url),
                                ((VertxInternal) vertx).createEventLoopContext(),
                                new AttemptQueue(timeouts.queue())))
                        .toList())
                .toList();
        this.tokensByResource = tokensByResource;
        this.client = vertx.httpClientBuilder()
                .with(new HttpClientOptions()
                        .setSsl(true)
                        .setUseAlpn(true)
                        .setProtocolVersion(HttpVersion.HTTP_2)
                        .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
                        .setSslEngineOptions(new OpenSSLEngineOptions())
                        .setTrustOptions(new PemTrustOptions()
                                .addCertPath(cluster.getCaFile().toString())))
                .withConnectHandler(HttpSender::consolidateFlushes)
                .build();
    }

    @Override
    public CompletableFuture<PledgeResponse> submit(
            int organizationIndex, int resourceIndex, SubmitPledgeRequest request) {
        Submission submission = new Submission(organizationIndex, resourceIndex, request);
        submission.sendAttempt(resourceIndex);
        return submission.result;
    }

    /**
     * Sends one GET request, which must succeed, and reads its body to the end. It keeps nothing, because Vert.x
     * allocates ten times the size of a large body to aggregate it.
     */
    void drainBody(String url, String token) {
        RequestOptions options = new RequestOptions().setAbsoluteURI(url).putHeader("Authorization", "Bearer " + token);
        client.request(options)
                .compose(call -> call.send()
                        .expecting(HttpResponseExpectation.SC_OK)
                        .compose(response -> response.handler(_ -> {}).end()))
                .await();
    }

    /** Sends one PUT request, which must be refused with a status from 400 to 499. */
    void putInvalidBody(String url, String token, Buffer body) {
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.PUT)
                .setAbsoluteURI(url)
                .putHeader("Authorization", "Bearer " + token);
        client.request(options)
                .compose(call -> Future.all(
                        call.end(body),
                        call.response()
                                .expecting(HttpResponseExpectation.SC_CLIENT_ERRORS)
                                .compose(HttpClientResponse::body)))
                .await();
    }

    @Override
    public OptionalLong getResendCount() {
        return OptionalLong.of(resendCount.sum());
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    /** Vert.x flushes each frame. gRPC's client combines them. */
    private static void consolidateFlushes(HttpConnection connection) {
        ChannelHandlerContext context = ((ConnectionBase) connection).channelHandlerContext();
        context.pipeline()
                .addBefore(context.name(), null, new FlushConsolidationHandler(MAX_DEFERRED_FLUSH_COUNT, true));
    }

    private static Future<PledgeResponse> readResponse(HttpClientResponse response) {
        return response.body()
                .map(body -> response.statusCode() / 100 == 2
                        ? PledgeSender.toResponse(
                                Json.parse(body.getBytes(), Pledge.newBuilder()).build())
                        : PledgeSender.toResponse(Json.parse(body.getBytes(), ApiError.newBuilder())
                                .build()));
    }

    private final class Submission {
        final CompletableFuture<PledgeResponse> result = new CompletableFuture<>();
        private final List<Target> targets;
        private final String token;
        private final SubmitPledgeRequest request;
        private final long startNanos = System.nanoTime();

        Submission(int organizationIndex, int resourceIndex, SubmitPledgeRequest request) {
            this.targets = targetsByOrganization.get(organizationIndex);
            this.token = tokensByResource.get(resourceIndex);
            this.request = request;
        }

        void sendAttempt(int urlIndex) {
            Target target = targets.get(urlIndex % targets.size());
            target.context()
                    .runOnContext(_ -> target.queue()
                            .addAttempt(
                                    () -> sendRequest(target, urlIndex),
                                    () -> handleResponse(QUEUE_TIMEOUT, urlIndex)));
        }

        private void sendRequest(Target target, int urlIndex) {
            URI url = target.url();
            RequestOptions options = new RequestOptions()
                    .setMethod(HttpMethod.PUT)
                    .setHost(url.getHost())
                    .setPort(url.getPort())
                    .setURI("/v1/rounds/" + request.getRoundId() + "/pledges/" + request.getName())
                    .setIdleTimeout(timeouts.attempt().toMillis())
                    .putHeader("Authorization", "Bearer " + token)
                    .putHeader("Content-Type", "application/json");
            client.request(options)
                    .onSuccess(call -> target.queue()
                            .setStreamLimit(
                                    ((Http2Settings) call.connection().remoteSettings()).getMaxConcurrentStreams()))
                    .compose(call -> call.send(Buffer.buffer(Json.printUtf8(request.getTerms())))
                            .compose(HttpSender::readResponse))
                    // A request that races with the close of its connection would never complete.
                    .timeout(2 * timeouts.attempt().toMillis(), TimeUnit.MILLISECONDS)
                    .otherwise(failure -> PledgeSender.toResponse(
                            ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, failure.toString())))
                    .onSuccess(response -> {
                        target.queue().finishAttempt();
                        handleResponse(response, urlIndex);
                    });
        }

        private void handleResponse(PledgeResponse response, int urlIndex) {
            ApiError error = response.error();
            boolean unknown =
                    error == null ? response.status() == PledgeStatus.PLEDGE_STATUS_PENDING : error.getRetryable();
            if (unknown && System.nanoTime() - startNanos < timeouts.retry().toNanos()) {
                resendCount.increment();
                vertx.setTimer(RETRY_DELAY_MILLIS, _ -> sendAttempt(urlIndex + 1));
            } else {
                result.complete(response);
            }
        }
    }
}
