package dev.troth.node.api.server;

import dev.troth.node.api.ClientProbe;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Reads a connection up to the present, and then checks whether the request was reset or the connection closed.
 *
 * @param isAbandoned called on the event loop {@code context}
 */
record ConnectionProbe(Context context, HttpServerRequest request, BooleanSupplier isAbandoned) implements ClientProbe {
    private static final long PING_TIMEOUT_SECONDS = 3;

    @Override
    public CompletableFuture<Boolean> isWaiting() {
        CompletableFuture<Boolean> waiting = new CompletableFuture<>();
        context.runOnContext(_ -> drainConnection()
                .onComplete(drained -> waiting.complete(drained.succeeded() && !isAbandoned.getAsBoolean())));
        return waiting;
    }

    /**
     * The acknowledgement of a ping follows everything that the client sent before. HTTP/1.1 has no ping, but the event
     * loop reads its sockets before it fires a new timer, and so finds a close that has reached this host.
     */
    private Future<?> drainConnection() {
        return request.version() == HttpVersion.HTTP_2
                ? request.connection()
                        .ping(Buffer.buffer(new byte[Long.BYTES]))
                        .timeout(PING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                : context.owner().timer(1, TimeUnit.MILLISECONDS);
    }
}
