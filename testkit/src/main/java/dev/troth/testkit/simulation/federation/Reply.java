package dev.troth.testkit.simulation.federation;

import dev.troth.proto.ApiError;
import java.util.function.Consumer;

/** What a client learns from one request. */
sealed interface Reply<T> {
    record Success<T>(T value) implements Reply<T> {}

    /** A lost connection appears as {@code UNAVAILABLE}, as it does in the SDK. */
    record Failure<T>(ApiError error) implements Reply<T> {}

    default boolean isRetryable() {
        return this instanceof Failure<T> failure && failure.error().getRetryable();
    }

    default void ifSuccess(Consumer<T> action) {
        if (this instanceof Success<T> success) {
            action.accept(success.value());
        }
    }
}
