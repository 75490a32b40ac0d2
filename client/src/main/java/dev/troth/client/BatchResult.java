package dev.troth.client;

import dev.troth.protocol.ApiException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of one item of a batch. Exactly one component is null.
 *
 * @param failure what the item's single call would throw, such as {@link UnknownResultException}
 */
public record BatchResult<T>(@Nullable T value, @Nullable ApiException failure) {
    static <T> BatchResult<T> ofValue(T value) {
        return new BatchResult<>(value, null);
    }

    static <T> BatchResult<T> ofFailure(ApiException failure) {
        return new BatchResult<>(null, failure);
    }

    public boolean isSuccess() {
        return failure == null;
    }

    public T getOrThrow() {
        if (failure != null) {
            throw failure;
        }
        return Objects.requireNonNull(value);
    }
}
