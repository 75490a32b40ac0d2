package dev.troth.node.api.server;

import dev.troth.node.api.Futures;
import dev.troth.node.api.ResponseStream;
import dev.troth.proto.ApiError;
import dev.troth.proto.BundleChunk;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Sends the chunks of a bundle as one HTTP response body. */
final class HttpBundleStream implements ResponseStream<BundleChunk> {
    static final String CONTENT_TYPE = "application/octet-stream";

    private static final long HTTP2_INTERNAL_ERROR = 2;

    private final HttpCall call;
    private final HttpServerResponse response;
    private final ResponseQueue responses;
    private final Context context = Vertx.currentContext();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    HttpBundleStream(HttpCall call, HttpServerResponse response, ResponseQueue responses) {
        this.call = call;
        this.response = response;
        this.responses = responses;
        Futures.runFinally(responses.getClosed(), () -> closed.complete(true));
    }

    @Override
    public CompletionStage<?> write(BundleChunk chunk) {
        return Requests.writeOn(context, closed, () -> {
            if (!response.headWritten()) {
                call.setHead(200, CONTENT_TYPE).setChunked(true);
            }
            return responses.write(
                    chunk.getData().size(),
                    null,
                    () -> response.write(Buffer.buffer(chunk.getData().toByteArray())));
        });
    }

    @Override
    public void end(@Nullable ApiError error) {
        context.runOnContext(_ -> {
            if (!closed.complete(true)) {
                return;
            }
            if (error == null) {
                response.end();
            } else if (response.headWritten()) {
                // After a reset with the default code, NO_ERROR, curl reports a truncated body as a success.
                response.reset(HTTP2_INTERNAL_ERROR);
            } else {
                call.sendError(error);
            }
        });
    }

    @Override
    public CompletionStage<?> getClosed() {
        return closed;
    }
}
