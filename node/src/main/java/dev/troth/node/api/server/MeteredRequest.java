package dev.troth.node.api.server;

import dev.troth.node.api.BodyAccount;
import dev.troth.proto.ApiError;
import dev.troth.protocol.ApiException;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.http.HttpServerRequestInternal;
import io.vertx.core.internal.http.HttpServerRequestWrapper;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP/2 request under a gRPC call. The gRPC library buffers a message until it is complete and reports nothing
 * before then, so this class charges and checks each chunk on its way there. Use it on its connection's event loop.
 */
final class MeteredRequest extends HttpServerRequestWrapper {
    private static final long HTTP2_NO_ERROR = 0;

    private final BodyAccount account;
    private final GrpcFrameChecker frames;
    private Consumer<ApiError> refusalHandler = _ -> {};
    private boolean discarding;
    private long receivedBytes;

    /** Attaches the new object to the request's context, which is all that the library passes on to a call. */
    MeteredRequest(HttpServerRequest request, BodyAccount account, int maxMessageBytes) {
        super((HttpServerRequestInternal) request);
        this.account = account;
        this.frames = new GrpcFrameChecker(request.getHeader("grpc-encoding"), maxMessageBytes);
        ApiServer.METERED_REQUEST.put(context(), this);
    }

    static MeteredRequest getFromContext(Context context) {
        return ApiServer.METERED_REQUEST.get(context);
    }

    @Override
    public HttpServerRequest handler(@Nullable Handler<Buffer> handler) {
        super.handler(handler == null ? null : chunk -> forwardChunk(chunk, handler));
        return this;
    }

    BodyAccount getAccount() {
        return account;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /** {@code handler} is called when a chunk exceeds the token's share or has an invalid prefix, and must end the call. */
    void setRefusalHandler(Consumer<ApiError> handler) {
        refusalHandler = handler;
    }

    /** Drops every later chunk. */
    void discardInput() {
        discarding = true;
    }

    /** Call it after the last response frame. A partial message stays in the library's buffer until the reset. */
    void releaseInput() {
        discardInput();
        if (account.isCharged()) {
            var _ = response().reset(HTTP2_NO_ERROR);
        }
        account.clear();
    }

    private void forwardChunk(Buffer chunk, Handler<Buffer> handler) {
        if (discarding) {
            return;
        }
        try {
            account.addBytes(chunk.length());
        } catch (ApiException refusal) {
            refusalHandler.accept(refusal.getError());
            return;
        }
        receivedBytes += chunk.length();
        int validBytes = frames.checkChunk(chunk);
        handler.handle(validBytes == chunk.length() ? chunk : chunk.getBuffer(0, validBytes));
        ApiError error = frames.getError();
        if (error != null) {
            refusalHandler.accept(error);
        }
    }
}
