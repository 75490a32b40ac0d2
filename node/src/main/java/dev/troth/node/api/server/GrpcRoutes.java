package dev.troth.node.api.server;

import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.node.api.ApiLimits;
import dev.troth.node.api.TrothService;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.WatchOutcomesRequest;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.grpc.common.GrpcMessageDecoder;
import io.vertx.grpc.common.GrpcMessageEncoder;
import io.vertx.grpc.common.ServiceMethod;
import io.vertx.grpc.common.ServiceName;
import io.vertx.grpc.common.WireFormat;
import io.vertx.grpc.server.GrpcProtocol;
import io.vertx.grpc.server.GrpcServer;
import io.vertx.grpc.server.GrpcServerOptions;
import java.util.function.Consumer;

/** Registers the gRPC methods. They take raw buffers, so that a malformed message gets an ApiError too. */
final class GrpcRoutes {
    private final GrpcServer server;
    private final TrothService service;

    private GrpcRoutes(GrpcServer server, TrothService service) {
        this.server = server;
        this.service = service;
    }

    static GrpcServer createServer(Vertx vertx, TrothService service) {
        GrpcServerOptions options = new GrpcServerOptions()
                .setMaxMessageSize(ApiLimits.MAX_REQUEST_BYTES)
                .removeEnabledProtocol(GrpcProtocol.WEB)
                .removeEnabledProtocol(GrpcProtocol.WEB_TEXT)
                .removeEnabledProtocol(GrpcProtocol.TRANSCODING)
                .removeEnabledFormat(WireFormat.JSON);
        GrpcRoutes routes = new GrpcRoutes(GrpcServer.server(vertx, options), service);
        Endpoints.UNARY.forEach(routes::addUnary);
        routes.addStreams();
        return routes.server;
    }

    private void addUnary(Endpoint<?> endpoint) {
        Parser<? extends Message> parser = endpoint.requestPrototype().getParserForType();
        add(
                endpoint.rpc(),
                (GrpcCall<Message> call) -> call.authenticate(caller ->
                        call.readSingle(parser, request -> call.reply(endpoint.call(service, caller, request)))));
    }

    private void addStreams() {
        add(
                Endpoint.SERVICE.findMethodByName("StreamPledges"),
                (GrpcCall<PledgeResultBatch> call) -> PledgeStreamCall.serve(service, call));
        add(
                Endpoint.SERVICE.findMethodByName("WatchOutcomes"),
                (GrpcCall<OutcomeBatch> call) -> call.authenticate(caller ->
                        call.readSingle(WatchOutcomesRequest.parser(), _ -> service.watchOutcomes(caller, call))));
    }

    private <R extends Message> void add(MethodDescriptor rpc, Consumer<GrpcCall<R>> handler) {
        ServiceMethod<Buffer, Buffer> method = ServiceMethod.server(
                ServiceName.create(rpc.getService().getFullName()),
                rpc.getName(),
                GrpcMessageEncoder.IDENTITY,
                GrpcMessageDecoder.IDENTITY);
        server.callHandler(method, request -> handler.accept(new GrpcCall<>(service, request)));
    }
}
