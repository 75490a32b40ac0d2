package dev.troth.node.api.server;

import com.google.protobuf.Message;
import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One unary RPC: its route, and the method of the service that answers it. */
record Endpoint<T extends Message>(Route route, T requestPrototype, Operation<T> operation) {
    @FunctionalInterface
    interface Operation<T> {
        CompletableFuture<? extends Message> call(TrothService service, Caller caller, T request);
    }

    /** {@code request} is of the prototype's type. What it throws fails the future, and is timed like any refusal. */
    CompletableFuture<Message> call(
            TrothService service, PrometheusMetrics metrics, Caller caller, Supplier<Message> request) {
        return metrics.time(route.rpc().getName(), () -> {
            @SuppressWarnings("unchecked")
            T typedRequest = (T) request.get();
            return operation.call(service, caller, typedRequest).thenApply(Message.class::cast);
        });
    }
}
