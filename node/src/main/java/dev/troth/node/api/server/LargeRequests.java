package dev.troth.node.api.server;

import dev.troth.node.api.ApiMemory;
import dev.troth.node.api.BodyAccount;
import dev.troth.node.api.Futures;
import dev.troth.proto.Caller;
import dev.troth.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Parses and validates large unary requests on one thread, so that they delay no event loop and use at most one core. */
final class LargeRequests {
    /** A few hundred nodes of a condition in JSON, or 2,000 in protobuf. */
    private static final int MAX_INLINE_BYTES = 8 << 10;

    private static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("troth-api-parse").daemon().factory());

    private LargeRequests() {}

    /** Runs {@code call}, which parses a body of {@code bodyBytes}, unless {@code closed} completes while it waits. */
    static <T> CompletableFuture<T> runCall(
            ApiMemory memory,
            Caller caller,
            int bodyBytes,
            CompletableFuture<?> closed,
            Supplier<CompletableFuture<T>> call) {
        if (bodyBytes <= MAX_INLINE_BYTES) {
            return call.get();
        }
        BodyAccount account = memory.createBodyAccount();
        account.setCaller(caller);
        account.addBytes(bodyBytes);
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        _ -> {
                            account.clear();
                            if (closed.isDone()) {
                                throw new ApiException(Futures.CANCELLED);
                            }
                            return call.get();
                        },
                        EXECUTOR);
    }
}
