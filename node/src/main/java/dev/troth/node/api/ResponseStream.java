package dev.troth.node.api;

import dev.troth.proto.ApiError;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The sending side of a streaming call. Any thread may use it; messages keep the order of the calls. */
public interface ResponseStream<T> {
    /** Returns a stage that completes once the message has left this process, and fails if the stream has ended. */
    CompletionStage<?> write(T message);

    /** Ends the stream, with an error if {@code error} is set. Later calls have no effect. */
    void end(@Nullable ApiError error);

    /** Returns a stage that completes once either side has ended the stream. */
    CompletionStage<?> getClosed();
}
