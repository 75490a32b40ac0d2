package dev.troth.node.api.server;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.node.api.ApiLimits;
import dev.troth.node.api.EncodedResults;
import dev.troth.node.api.TrothService;
import dev.troth.proto.BundleChunk;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.InputErrors;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.grpc.common.GrpcMessageDecoder;
import io.vertx.grpc.common.GrpcMessageEncoder;
import io.vertx.grpc.common.ServiceMethod;
import io.vertx.grpc.common.ServiceName;
import io.vertx.grpc.common.WireFormat;
import io.vertx.grpc.server.GrpcProtocol;
import io.vertx.grpc.server.GrpcServer;
import io.vertx.grpc.server.GrpcServerOptions;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Registers the gRPC methods. They take raw buffers, so that a malformed message gets an ApiError too. */
final class GrpcRoutes {
    /** The standard services and Membership need no token, so they must not buffer a large request. */
    private static final int MAX_STANDARD_REQUEST_BYTES = 4 << 10;

    private final GrpcServer server;
    private final TrothService service;
    private final int maxRequestBytes;

    private GrpcRoutes(Vertx vertx, TrothService service, int maxRequestBytes) {
        GrpcServerOptions options = new GrpcServerOptions()
                .setMaxMessageSize(maxRequestBytes)
                .removeEnabledProtocol(GrpcProtocol.WEB)
                .removeEnabledProtocol(GrpcProtocol.WEB_TEXT)
                .removeEnabledProtocol(GrpcProtocol.TRANSCODING)
                .removeEnabledFormat(WireFormat.JSON);
        this.server = GrpcServer.server(vertx, options);
        this.service = service;
        this.maxRequestBytes = maxRequestBytes;
    }

    static Handler<HttpServerRequest> createHandler(Vertx vertx, TrothService service, PrometheusMetrics metrics) {
        GrpcRoutes troth = new GrpcRoutes(vertx, service, ApiLimits.MAX_REQUEST_BYTES);
        Endpoints.UNARY.forEach(endpoint -> troth.addUnary(endpoint, metrics));
        troth.addStreams();
        GrpcRoutes standard = new GrpcRoutes(vertx, service, MAX_STANDARD_REQUEST_BYTES);
        standard.add("grpc.health.v1.Health", "Check", GrpcRoutes::encodeMessage, standard::checkHealth);
        // The two versions have the same wire format.
        standard.add(
                "grpc.reflection.v1.ServerReflection",
                "ServerReflectionInfo",
                GrpcRoutes::encodeMessage,
                GrpcRoutes::reflect);
        standard.add(
                "grpc.reflection.v1alpha.ServerReflection",
                "ServerReflectionInfo",
                GrpcRoutes::encodeMessage,
                GrpcRoutes::reflect);
        standard.add("troth.v1.Membership", "ProveMembership", GrpcRoutes::encodeMessage, standard::proveMembership);
        String trothPrefix = "/" + Route.SERVICE.getFullName() + "/";
        return request -> (request.path().startsWith(trothPrefix) ? troth : standard).handleRequest(request);
    }

    private void handleRequest(HttpServerRequest request) {
        server.handle(new MeteredRequest(request, service.getMemory().createBodyAccount(), maxRequestBytes));
    }

    private void addUnary(Endpoint<?> endpoint, PrometheusMetrics metrics) {
        Parser<? extends Message> parser = endpoint.requestPrototype().getParserForType();
        addAuthenticated(
                endpoint.route().rpc().getName(),
                endpoint.getAuthenticator(service),
                GrpcRoutes::encodeMessage,
                (GrpcCall<Message> call, Caller caller) ->
                        call.readSingleBytes(bytes -> call.reply(selectEndpoint(endpoint, call)
                                .call(
                                        service,
                                        metrics,
                                        caller,
                                        call.getResponses(),
                                        () -> GrpcPayloads.parseRequest(parser, bytes)))));
    }

    private static Endpoint<?> selectEndpoint(Endpoint<?> endpoint, GrpcCall<?> call) {
        boolean isProbe =
                endpoint.route().equals(Endpoints.READINESS.route()) && call.hasRequestHeader("troth-readiness-only");
        return isProbe ? Endpoints.READINESS : endpoint;
    }

    private void addStreams() {
        addAuthenticated(
                "StreamPledges",
                EncodedResults::bytes,
                (GrpcCall<EncodedResults> call, Caller caller) ->
                        new PledgeStreamCall(call).start(service.streamPledges(caller, call)));
        addAuthenticated(
                "WatchOutcomes",
                GrpcRoutes::encodeMessage,
                (GrpcCall<OutcomeBatch> call, Caller caller) -> call.readSingle(
                        WatchOutcomesRequest.parser(), request -> service.watchOutcomes(caller, request, call)));
        addAuthenticated(
                "ExportRound",
                GrpcRoutes::encodeMessage,
                (GrpcCall<BundleChunk> call, Caller caller) -> call.readSingle(
                        ExportRoundRequest.parser(), request -> BundleTransfer.start(service, caller, request, call)));
    }

    private void checkHealth(GrpcCall<HealthCheckResponse> call) {
        call.readSingle(HealthCheckRequest.parser(), request -> {
            if (!request.getService().isEmpty() && !request.getService().equals(Route.SERVICE.getFullName())) {
                throw ApiErrors.createException(
                        ErrorCode.ERROR_CODE_NOT_FOUND, "unknown service " + InputErrors.quote(request.getService()));
            }
            ServingStatus status = service.isServing() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
            call.reply(CompletableFuture.completedFuture(call.getResponses()
                    .reserve(HealthCheckResponse.newBuilder().setStatus(status).build())));
        });
    }

    private void proveMembership(GrpcCall<MembershipProof> call) {
        call.readSingle(
                ProveMembershipRequest.parser(),
                request -> call.reply(service.proveMembership(request).thenApply(call.getResponses()::reserve)));
    }

    /** Reads the next request only once the last response has left. */
    private static void reflect(GrpcCall<ServerReflectionResponse> call) {
        call.setWriteListener(_ -> call.setReading(true));
        call.readStream(
                bytes -> {
                    call.setReading(false);
                    call.write(Reflection.answer(
                            GrpcPayloads.parse(ServerReflectionRequest.parser(), bytes, 0, bytes.length)));
                },
                () -> call.end(null));
    }

    private <R> void addAuthenticated(
            String methodName, Function<R, ByteBuffer> encoder, BiConsumer<GrpcCall<R>, Caller> handler) {
        addAuthenticated(methodName, service::authenticate, encoder, handler);
    }

    private <R> void addAuthenticated(
            String methodName,
            Function<String, CompletableFuture<Caller>> authenticator,
            Function<R, ByteBuffer> encoder,
            BiConsumer<GrpcCall<R>, Caller> handler) {
        add(
                Route.SERVICE.getFullName(),
                methodName,
                encoder,
                (GrpcCall<R> call) -> call.authenticate(authenticator, caller -> handler.accept(call, caller)));
    }

    private <R> void add(
            String serviceName, String methodName, Function<R, ByteBuffer> encoder, Consumer<GrpcCall<R>> handler) {
        ServiceMethod<Buffer, Buffer> method = ServiceMethod.server(
                ServiceName.create(serviceName), methodName, GrpcMessageEncoder.IDENTITY, GrpcMessageDecoder.IDENTITY);
        server.callHandler(method, request -> new GrpcCall<>(service, request, encoder).start(handler));
    }

    private static ByteBuffer encodeMessage(Message message) {
        return ByteBuffer.wrap(
                message instanceof ListRoundUpdatesResponse page
                        ? RoundPageEncoder.encodeProtobuf(page)
                        : message.toByteArray());
    }
}
