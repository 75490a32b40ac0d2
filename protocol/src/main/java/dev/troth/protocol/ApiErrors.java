package dev.troth.protocol;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;

/** Builds errors whose {@code retryable} flag follows from their code. */
public final class ApiErrors {
    /** Starts the message of the retryable error for a declaration that is applied and stored, but not logged yet. */
    public static final String UNLOGGED_DECLARATION = "the declaration has taken effect at replica ";

    private ApiErrors() {}

    public static ApiError create(ErrorCode code, String message) {
        return ApiError.newBuilder()
                .setCode(code)
                .setMessage(message)
                .setRetryable(code == ErrorCode.ERROR_CODE_OVERLOADED || code == ErrorCode.ERROR_CODE_UNAVAILABLE)
                .build();
    }

    public static ApiException createException(ErrorCode code, String message) {
        return new ApiException(create(code, message));
    }
}
