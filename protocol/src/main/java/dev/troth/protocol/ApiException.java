package dev.troth.protocol;

import dev.troth.proto.ApiError;

/** Carries an {@link ApiError} through a future or across the SDK's boundary. */
public class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ApiError error;

    public ApiException(ApiError error) {
        // Refusals are routine under overload, so they skip the cost of a stack trace.
        super(error.getMessage(), null, false, false);
        this.error = error;
    }

    public ApiError getError() {
        return error;
    }
}
