package dev.troth.node.api.server;

import com.google.protobuf.Message;
import dev.troth.core.validation.Limits;
import dev.troth.node.api.ApiLimits;
import dev.troth.node.api.BodyAccount;
import dev.troth.node.api.Charge;
import dev.troth.node.api.Futures;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One HTTP/JSON request. It runs on its connection's event loop. */
final class HttpCall {
    static final String JSON_TYPE = "application/json";

    /** A larger response is printed on a worker thread, so that it does not delay the event loop's pledges. */
    private static final int MAX_INLINE_RESPONSE_BYTES = 32 << 10;

    /** A larger body is parsed on another thread, for the same reason. */
    private static final int MAX_INLINE_BODY_BYTES = 8 << 10;

    /** An ID token with 200 groups has about 12 KiB. */
    private static final int MAX_ANONYMOUS_BODY_BYTES = 32 << 10;

    private final TrothService service;
    private final RoutingContext routing;
    private final HttpServerRequest request;
    private final Context context;
    private final ResponseQueue responses;

    HttpCall(TrothService service, RoutingContext routing) {
        this.service = service;
        this.routing = routing;
        this.request = routing.request();
        this.context = routing.vertx().getOrCreateContext();
        this.responses = new ResponseQueue(service.getMemory(), request);
    }

    void serve(Endpoint<?> endpoint, PrometheusMetrics metrics) {
        authenticate(
                endpoint.getAuthenticator(service),
                caller -> readBody(caller, body -> parseAndCall(endpoint, metrics, caller, body)));
    }

    private void parseAndCall(Endpoint<?> endpoint, PrometheusMetrics metrics, Caller caller, Buffer body) {
        Route route = endpoint.route();
        Message.Builder builder = endpoint.requestPrototype().newBuilderForType();
        Consumer<Runnable> callAfter = parsing -> Requests.continueOn(
                context,
                endpoint.call(service, metrics, caller, responses, () -> {
                    parsing.run();
                    return parseParameters(route, builder).build();
                }),
                response -> sendMessage(route, response),
                this::sendError);
        if (body.length() <= MAX_INLINE_BODY_BYTES) {
            callAfter.accept(() -> parseBody(route, builder, body));
            return;
        }
        CompletableFuture<?> parsed =
                service.parseLargeBody(caller, body.length(), () -> parseBody(route, builder, body));
        Futures.runFinally(parsed, () -> context.runOnContext(_ -> callAfter.accept(parsed::join)));
    }

    void serveBundle() {
        // HTTP/1.0 has no chunked encoding, so an aborted response would look complete.
        if (request.version() == HttpVersion.HTTP_1_0) {
            sendError(ApiErrors.create(
                    ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                    "a bundle requires HTTP/1.1 or HTTP/2, but the client or its proxy uses HTTP/1.0"));
            return;
        }
        authenticate(
                service::authenticate,
                caller -> readBody(caller, body -> {
                    try {
                        ExportRoundRequest export = parseRequest(
                                        Endpoints.EXPORT_ROUND, ExportRoundRequest.newBuilder(), body)
                                .build();
                        BundleTransfer.start(
                                service, caller, export, new HttpBundleStream(this, routing.response(), responses));
                    } catch (RuntimeException e) {
                        sendError(Futures.toApiError(e));
                    }
                }));
    }

    <B extends Message.Builder> void serveWithoutToken(
            Route route, B builder, Function<B, CompletableFuture<? extends Message>> operation) {
        readBody(
                service.getMemory().createBodyAccount(),
                MAX_ANONYMOUS_BODY_BYTES,
                body -> Requests.continueOn(
                        context,
                        CompletableFuture.completedFuture(body)
                                .thenCompose(_ -> operation.apply(parseRequest(route, builder, body)))
                                .thenApply(responses::<Message>reserve),
                        response -> sendMessage(route, response),
                        this::sendError));
    }

    void serveMetrics(PrometheusMetrics metrics) {
        authenticate(
                service::authenticate,
                caller -> Requests.continueOn(
                        context,
                        service.readMetrics(caller),
                        snapshot -> sendFromWorker(
                                200,
                                PrometheusMetrics.CONTENT_TYPE,
                                null,
                                () -> Buffer.buffer(metrics.scrape(snapshot))),
                        this::sendError));
    }

    /** The body is not read before its sender is authenticated. */
    private void authenticate(
            Function<String, CompletableFuture<Caller>> authenticator, Consumer<Caller> continuation) {
        CompletableFuture<Caller> caller =
                Requests.authenticate(authenticator, request.connection(), request.headers());
        if (caller.state() == CompletableFuture.State.SUCCESS) {
            continueAs(caller.resultNow(), continuation);
        } else {
            request.pause();
            Requests.continueOn(
                    context, caller, authenticated -> continueAs(authenticated, continuation), this::sendError);
        }
    }

    private void continueAs(Caller caller, Consumer<Caller> continuation) {
        responses.setCaller(caller);
        if (!responses.getClosed().isDone()) {
            continuation.accept(caller);
        }
    }

    void sendError(ApiError error) {
        sendError(ErrorStatus.of(error.getCode()).http(), error);
    }

    void sendError(int status, ApiError error) {
        if (routing.response().ended()) {
            return;
        }
        if (error.getRetryable()) {
            routing.response().putHeader(HttpHeaders.RETRY_AFTER, "1");
        }
        if (error.getCode() == ErrorCode.ERROR_CODE_UNAUTHENTICATED) {
            routing.response().putHeader("www-authenticate", "Bearer");
        }
        send(status, JSON_TYPE, toJson(error));
    }

    void send(int status, String contentType, Buffer body) {
        send(status, contentType, null, body);
    }

    private void send(int status, String contentType, @Nullable Charge reservation, Buffer body) {
        // Discards an unread body, so that the connection can carry the next request.
        if (!request.isEnded()) {
            request.handler(null).resume();
        }
        // Vert.x omits the body of a HEAD response only on HTTP/1. On HTTP/2, a body is a protocol error.
        Buffer sent = request.method().equals(HttpMethod.HEAD) ? Buffer.buffer() : body;
        responses.write(
                sent.length(),
                reservation,
                () -> routing.response().closed()
                        ? Future.succeededFuture()
                        : setHead(status, contentType).end(sent));
    }

    HttpServerResponse setHead(int status, String contentType) {
        Requests.addBlockTime(service, routing.response().headers());
        return routing.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("x-content-type-options", "nosniff");
    }

    /** The body is JSON whatever its declared type, because {@code curl -d} declares a form. */
    private void readBody(Caller caller, Consumer<Buffer> continuation) {
        BodyAccount account = service.getMemory().createBodyAccount();
        account.setCaller(caller);
        readBody(account, ApiLimits.MAX_REQUEST_BYTES, continuation);
    }

    private void readBody(BodyAccount account, int maxBytes, Consumer<Buffer> continuation) {
        Buffer body = Buffer.buffer();
        request.exceptionHandler(_ -> discardBody(account));
        Futures.runFinally(responses.getClosed(), account::clear);
        request.handler(chunk -> {
            try {
                if (body.length() + chunk.length() > maxBytes) {
                    throw new ApiException(Requests.createTooLargeError(maxBytes));
                }
                account.addBytes(chunk.length());
                body.appendBuffer(chunk);
            } catch (ApiException refusal) {
                discardBody(account);
                sendError(refusal.getError());
            }
        });
        request.endHandler(_ -> {
            account.clear();
            continuation.accept(body);
        });
        request.resume();
    }

    /** Only the handlers refer to the partial body. */
    private void discardBody(BodyAccount account) {
        request.handler(null).endHandler(null);
        account.clear();
    }

    private <B extends Message.Builder> B parseRequest(Route route, B builder, Buffer body) {
        parseBody(route, builder, body);
        return parseParameters(route, builder);
    }

    private void parseBody(Route route, Message.Builder builder, Buffer body) {
        if (body.length() > 0) {
            if (!route.hasBody()) {
                throw InputErrors.create("a " + request.method() + " request has no body; use query parameters");
            }
            byte[] json = body.getBytes();
            requireFewValues(json);
            Json.parse(json, builder, Limits.MAX_CONDITION_NODES);
        }
    }

    private <B extends Message.Builder> B parseParameters(Route route, B builder) {
        MultiMap query = decodeQuery();
        if (route.hasBody() && !query.isEmpty()) {
            throw InputErrors.create("a " + request.method() + " request has no query parameters; use the JSON body");
        }
        routing.pathParams().forEach((name, value) -> Json.setParameter(builder, name, value));
        query.forEach((name, value) -> Json.setParameter(builder, name, value));
        return builder;
    }

    private static void requireFewValues(byte[] json) {
        int separatorCount = 0;
        for (byte value : json) {
            separatorCount += value == ',' || value == '{' ? 1 : 0;
        }
        if (separatorCount > ApiLimits.MAX_JSON_SEPARATOR_COUNT) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_TOO_LARGE,
                    "the request body has " + separatorCount + " commas and opening braces; the limit is "
                            + ApiLimits.MAX_JSON_SEPARATOR_COUNT);
        }
    }

    private MultiMap decodeQuery() {
        try {
            return routing.queryParams();
        } catch (HttpException e) {
            throw InputErrors.createMismatch("the query string", "percent-encoded", request.query());
        }
    }

    private void sendMessage(Route route, ResponseQueue.Reserved<Message> response) {
        Message message = response.message();
        int status = route.waitsForHome() && isUnanswered(route, (Pledge) message) ? 202 : 200;
        if (message.getSerializedSize() <= MAX_INLINE_RESPONSE_BYTES) {
            send(status, JSON_TYPE, response.charge(), toJson(message));
        } else {
            sendFromWorker(status, JSON_TYPE, response.charge(), () -> toJson(message));
        }
    }

    private void sendFromWorker(
            int status, String contentType, @Nullable Charge reservation, Supplier<Buffer> encoder) {
        context.executeBlocking(() -> responses.getClosed().isDone() ? Buffer.buffer() : encoder.get(), false)
                .onSuccess(body -> send(status, contentType, reservation, body))
                .onFailure(failure -> {
                    if (reservation != null) {
                        reservation.release();
                    }
                    sendError(Futures.toApiError(failure));
                });
    }

    private static boolean isUnanswered(Route route, Pledge pledge) {
        return route.httpMethod().equals(HttpMethod.DELETE)
                ? pledge.getChangePending()
                : pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING;
    }

    static Buffer toJson(Message message) {
        if (message instanceof ListRoundUpdatesResponse page) {
            return RoundPageEncoder.encodeJson(page);
        }
        byte[] json = Json.printUtf8(message);
        // Appending to a full buffer would grow it by more than the response is charged for.
        return Buffer.buffer(json.length + 1).appendBytes(json).appendByte((byte) '\n');
    }
}
