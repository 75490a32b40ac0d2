package dev.troth.node.api.server;

import dev.troth.node.api.Futures;
import dev.troth.node.api.ResponseStream;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.json.Times;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.impl.ConnectionBase;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** What both protocols do for every request. */
final class Requests {
    static final String BLOCK_TIME_HEADER = "troth-block-time";

    private static final String BEARER_PREFIX = "Bearer ";

    private static final AsciiString BLOCK_TIME_NAME = AsciiString.cached(BLOCK_TIME_HEADER);

    private record FormattedTime(long millis, AsciiString text) {}

    private static volatile FormattedTime lastBlockTime = new FormattedTime(0, AsciiString.EMPTY_STRING);

    private Requests() {}

    static CompletableFuture<Caller> authenticate(
            Function<String, CompletableFuture<Caller>> authenticator, HttpConnection connection, MultiMap headers) {
        String value = headers.get(HttpHeaders.AUTHORIZATION);
        if (value == null || !value.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return CompletableFuture.failedFuture(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAUTHENTICATED, "the Authorization header must be \"Bearer TOKEN\""));
        }
        return authenticator
                .apply(value.substring(BEARER_PREFIX.length()).strip())
                .thenApply(caller -> {
                    ConnectionAccount.markAuthenticated(((ConnectionBase) connection).channel());
                    return caller;
                });
    }

    static void addBlockTime(TrothService service, MultiMap headers) {
        long timeMillis = service.getBlockTimeMillis();
        if (timeMillis > 0) {
            FormattedTime time = lastBlockTime;
            if (time.millis() != timeMillis) {
                time = new FormattedTime(timeMillis, AsciiString.cached(Times.formatTime(timeMillis)));
                lastBlockTime = time;
            }
            headers.set(BLOCK_TIME_NAME, time.text());
        }
    }

    /** Unlike {@link Buffer#buffer(byte[])}, this does not copy {@code bytes}. */
    static Buffer wrapBytes(ByteBuffer bytes) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
    }

    static ApiError createTooLargeError(int maxBytes) {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_TOO_LARGE, "the request body exceeds the limit of " + maxBytes + " bytes");
    }

    /** Runs {@code write} on the event loop, unless the stream is closed by then. See {@link ResponseStream#write}. */
    static CompletionStage<?> writeOn(Context context, CompletableFuture<?> closed, Supplier<Future<?>> write) {
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        Runnable fail = () -> written.completeExceptionally(
                ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the stream is closed"));
        context.runOnContext(_ -> {
            if (closed.isDone()) {
                fail.run();
            } else {
                try {
                    write.get().onSuccess(_ -> written.complete(true)).onFailure(_ -> fail.run());
                } catch (RuntimeException e) {
                    written.completeExceptionally(e);
                }
            }
        });
        return written;
    }

    /** Continues in a later task of the event loop {@code context}. */
    static <T> void continueOn(
            Context context, CompletionStage<T> future, Consumer<? super T> onSuccess, Consumer<ApiError> onFailure) {
        Futures.onCompletion(
                future,
                value -> {
                    if (value instanceof ResponseQueue.Reserved<?> reserved
                            && (reserved.message() instanceof ListEffectsResponse
                                    || reserved.message() instanceof ListRoundUpdatesResponse)) {
                        FeedWriter.runWrite(context, () -> onSuccess.accept(value));
                    } else {
                        context.runOnContext(_ -> onSuccess.accept(value));
                    }
                },
                error -> context.runOnContext(_ -> onFailure.accept(error)));
    }
}
