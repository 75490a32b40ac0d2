package dev.troth.node.api;

import java.util.concurrent.CompletableFuture;

/** Asks a request's transport whether its client still waits for the response. Any thread may call it. */
@FunctionalInterface
public interface ClientProbe {
    /** For a caller in this process, which never abandons a request. */
    ClientProbe IN_PROCESS = () -> CompletableFuture.completedFuture(true);

    /** Completes with false if the client had abandoned the request before this call, or cannot be asked. */
    CompletableFuture<Boolean> isWaiting();
}
