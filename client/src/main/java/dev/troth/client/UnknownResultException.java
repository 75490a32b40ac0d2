package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.protocol.ApiException;

/**
 * A write that may have taken effect, or may still take effect. Send the same request again, under the same name. Its
 * error is always retryable. Any other {@link ApiException} of a write means that the call had no effect.
 */
public final class UnknownResultException extends ApiException {
    private static final long serialVersionUID = 1L;

    private final String reason;

    /** {@code cause} says why the client stopped. */
    UnknownResultException(ApiError cause) {
        super(CallErrors.toUnknownResult(cause));
        this.reason = CallErrors.describe(cause);
    }

    /** Returns why the client stopped trying. */
    public String getReason() {
        return reason;
    }
}
