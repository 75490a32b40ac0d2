package dev.troth.testkit.simulation.federation;

import dev.troth.node.api.ResponseStream;
import dev.troth.proto.ApiError;
import dev.troth.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's end of a streaming call. It reads every message at once. */
final class RecordingStream<T> implements ResponseStream<T> {
    private final Consumer<T> onMessage;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    RecordingStream(Consumer<T> onMessage) {
        this.onMessage = onMessage;
    }

    /** Passes this stream to {@code opener}, and returns a future that completes when the stream ends. */
    CompletableFuture<Boolean> open(Consumer<ResponseStream<T>> opener) {
        try {
            opener.accept(this);
        } catch (ApiException refusal) {
            end(refusal.getError());
        }
        return closed;
    }

    @Override
    public CompletionStage<?> write(T message) {
        if (closed.isDone()) {
            return CompletableFuture.failedFuture(new IllegalStateException("the stream has ended"));
        }
        onMessage.accept(message);
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public void end(@Nullable ApiError error) {
        if (error == null) {
            closed.complete(true);
        } else {
            closed.completeExceptionally(new ApiException(error));
        }
    }

    @Override
    public CompletionStage<?> getClosed() {
        return closed.handle((_, _) -> true);
    }
}
