package dev.troth.node.api.server;

import dev.troth.node.api.Futures;
import dev.troth.node.api.TrothService;
import dev.troth.node.api.login.SingleSignOn;
import dev.troth.node.console.ConsoleRoutes;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetLoginOptionsRequest;
import dev.troth.proto.LoginRequest;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.InputErrors;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.Comparator;

/** Routes the HTTP requests that are not gRPC calls. Every error, the router's own included, is an ApiError. */
final class HttpRoutes {
    private static final String TEXT_TYPE = "text/plain; charset=utf-8";

    private HttpRoutes() {}

    static Router createRouter(Vertx vertx, TrothService service, SingleSignOn login, PrometheusMetrics metrics) {
        Router router = Router.router(vertx);
        // The router tries one regular expression after another, so the pledges come first.
        for (Endpoint<?> endpoint : Endpoints.UNARY.stream()
                .sorted(Comparator.comparing(unary -> !unary.route().waitsForHome()))
                .toList()) {
            addRoute(router, endpoint.route(), routing -> new HttpCall(service, routing).serve(endpoint, metrics));
        }
        addRoute(router, Endpoints.EXPORT_ROUND, routing -> new HttpCall(service, routing).serveBundle());
        addRoute(
                router,
                Endpoints.PROVE_MEMBERSHIP,
                routing -> new HttpCall(service, routing)
                        .serveWithoutToken(
                                Endpoints.PROVE_MEMBERSHIP,
                                ProveMembershipRequest.newBuilder(),
                                request -> service.proveMembership(request.build())));
        addRoute(
                router,
                Endpoints.GET_LOGIN_OPTIONS,
                routing -> new HttpCall(service, routing)
                        .serveWithoutToken(
                                Endpoints.GET_LOGIN_OPTIONS,
                                GetLoginOptionsRequest.newBuilder(),
                                _ -> login.getOptions()));
        addRoute(
                router,
                Endpoints.LOGIN,
                routing -> new HttpCall(service, routing)
                        .serveWithoutToken(
                                Endpoints.LOGIN, LoginRequest.newBuilder(), request -> login.logIn(request.build())));
        router.get("/metrics").handler(routing -> new HttpCall(service, routing).serveMetrics(metrics));
        router.get("/openapi.json")
                .handler(routing -> new HttpCall(service, routing)
                        .send(200, HttpCall.JSON_TYPE, Buffer.buffer(OpenApiDocument.TEXT)));
        addHealthRoute(router, "/health/live")
                .handler(routing -> new HttpCall(service, routing).send(200, TEXT_TYPE, Buffer.buffer("live\n")));
        addHealthRoute(router, "/health/ready").handler(routing -> {
            boolean ready = routing.request().headers().contains("troth-readiness-only")
                    ? service.isPreferable()
                    : service.isServing();
            new HttpCall(service, routing)
                    .send(ready ? 200 : 503, TEXT_TYPE, Buffer.buffer(ready ? "ready\n" : "not ready\n"));
        });
        ConsoleRoutes.addRoutes(router);
        addErrorHandler(router, service, 400, ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "the URL is malformed");
        addErrorHandler(router, service, 404, ErrorCode.ERROR_CODE_NOT_FOUND, "no route has this path");
        addErrorHandler(router, service, 405, ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "this path has no such method");
        router.errorHandler(
                500, routing -> new HttpCall(service, routing).sendError(Futures.toApiError(routing.failure())));
        return router;
    }

    /** Answers a request that the HTTP/1 decoder refused. The rest of its connection cannot be decoded. */
    static void rejectInvalidRequest(HttpServerRequest request) {
        int status = 400;
        ApiError error = ApiErrors.create(
                ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "the request line or a header is not valid HTTP");
        Throwable cause = request.decoderResult().cause();
        if (cause instanceof TooLongHttpLineException) {
            status = 414;
            error = ApiErrors.create(
                    ErrorCode.ERROR_CODE_TOO_LARGE,
                    "the request line with the URL exceeds " + HttpServerOptions.DEFAULT_MAX_INITIAL_LINE_LENGTH
                            + " bytes");
        } else if (cause instanceof TooLongHttpHeaderException) {
            status = 431;
            error = ApiErrors.create(
                    ErrorCode.ERROR_CODE_TOO_LARGE,
                    "the headers exceed " + HttpServerOptions.DEFAULT_MAX_HEADER_SIZE + " bytes");
        }
        request.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, HttpCall.JSON_TYPE)
                .putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
                .end(HttpCall.toJson(error))
                .onComplete(_ -> request.connection().close());
    }

    /** HAProxy's checks default to OPTIONS. */
    private static io.vertx.ext.web.Route addHealthRoute(Router router, String path) {
        return router.get(path).method(HttpMethod.HEAD).method(HttpMethod.OPTIONS);
    }

    private static void addErrorHandler(Router router, TrothService service, int status, ErrorCode code, String cause) {
        router.errorHandler(status, routing -> {
            String target = InputErrors.quote(
                    routing.request().method() + " " + routing.request().uri());
            new HttpCall(service, routing).sendError(status, ApiErrors.create(code, target + ": " + cause));
        });
    }

    private static void addRoute(Router router, Route route, Handler<RoutingContext> handler) {
        router.route(route.httpMethod(), route.path().replace('{', ':').replace("}", ""))
                .handler(handler);
    }
}
