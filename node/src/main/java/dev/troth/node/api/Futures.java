package dev.troth.node.api;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small helpers for futures that fail with {@link ApiException}. */
public final class Futures {
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    /** No client receives it. */
    public static final ApiError CANCELLED = ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, "the call has ended");

    private Futures() {}

    /** Calls one of the two callbacks, on the thread that completes {@code future}. */
    public static <T> void onCompletion(
            CompletionStage<T> future, Consumer<? super T> onSuccess, Consumer<ApiError> onFailure) {
        future.handle((value, failure) -> {
                    if (failure == null) {
                        onSuccess.accept(value);
                    } else {
                        onFailure.accept(toApiError(failure));
                    }
                    return true;
                })
                .exceptionally(failure -> {
                    LOG.error("A completion callback failed", failure);
                    return false;
                });
    }

    /** Runs {@code action} when {@code future} succeeds or fails. */
    public static void runFinally(CompletionStage<?> future, Runnable action) {
        onCompletion(future, _ -> action.run(), _ -> action.run());
    }

    /** Turns an exception that {@code action} throws into a failed future. */
    public static <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> action) {
        try {
            return action.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * Any failure other than an {@link ApiException} or a cancellation is a defect: it is logged, and the client gets no
     * details. A defect says nothing about whether the request took effect, so its error is retryable.
     */
    public static ApiError toApiError(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof ApiException exception) {
            return exception.getError();
        }
        if (cause instanceof CancellationException) {
            return CANCELLED;
        }
        LOG.error("A request failed unexpectedly", failure);
        return makeRetryable(
                ApiErrors.create(ErrorCode.ERROR_CODE_INTERNAL, "internal error"), "the replica's log has the cause");
    }

    /** For an error whose code is usually definite, but that leaves the result of this request unknown. */
    public static ApiError makeRetryable(ApiError error, String explanation) {
        return error.toBuilder()
                .setMessage(error.getMessage() + "; " + explanation)
                .setRetryable(true)
                .build();
    }
}
