package dev.troth.node.api.server;

import com.google.protobuf.Message;
import dev.troth.node.api.Futures;
import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One unary RPC: its route, and the method of the service that answers it. */
record Endpoint<T extends Message>(Route route, T requestPrototype, Operation<T> operation) {
    @FunctionalInterface
    interface Operation<T> {
        CompletableFuture<? extends Message> call(TrothService service, Caller caller, T request);
    }

    /**
     * {@code request} is of the prototype's type. What it throws fails the future, and is timed like any refusal. The
     * operation is cancelled if the client closes the call. The caller must write or release the result.
     */
    CompletableFuture<ResponseQueue.Reserved<Message>> call(
            TrothService service,
            PrometheusMetrics metrics,
            Caller caller,
            ResponseQueue responses,
            Supplier<Message> request) {
        return metrics.time(route.rpc().getName(), () -> {
            @SuppressWarnings("unchecked")
            T typedRequest = (T) request.get();
            CompletableFuture<? extends Message> response = operation.call(service, caller, typedRequest);
            Futures.runFinally(responses.getClosed(), () -> {
                if (!response.isDone()) {
                    response.completeExceptionally(new ApiException(Futures.CANCELLED));
                }
            });
            return response.thenApply(responses::<Message>reserve);
        });
    }

    Function<String, CompletableFuture<Caller>> getAuthenticator(TrothService service) {
        return requestPrototype instanceof DeclareDiskIntactRequest
                ? service::authenticateDeclaration
                : service::authenticate;
    }
}
