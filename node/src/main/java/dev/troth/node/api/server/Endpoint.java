package dev.troth.node.api.server;

import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.Descriptors.ServiceDescriptor;
import com.google.protobuf.Message;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ApiProto;
import dev.troth.proto.Caller;
import io.vertx.core.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/**
 * One unary RPC with its HTTP route.
 *
 * @param path has a {@code {field}} segment for each request field that the URL carries
 */
record Endpoint<T extends Message>(
        MethodDescriptor rpc, HttpMethod httpMethod, String path, T requestPrototype, Operation<T> operation) {
    static final ServiceDescriptor SERVICE = ApiProto.getDescriptor().findServiceByName("Troth");

    @FunctionalInterface
    interface Operation<T> {
        CompletableFuture<? extends Message> call(TrothService service, Caller caller, T request);
    }

    CompletableFuture<? extends Message> call(TrothService service, Caller caller, Message request) {
        @SuppressWarnings("unchecked") // The request was parsed from the prototype.
        T typedRequest = (T) request;
        return operation.call(service, caller, typedRequest);
    }

    /** Without a body, the request's other fields are query parameters. */
    boolean hasBody() {
        return httpMethod.equals(HttpMethod.PUT) || httpMethod.equals(HttpMethod.POST);
    }
}
