package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.protocol.ApiException;

/**
 * A read that every URL answered with {@code UNIMPLEMENTED}, as replicas of an earlier release do, or that timed out after
 * at least half did. Its error stays retryable, because a proxy's 404 has the same status.
 */
public final class UnimplementedMethodException extends ApiException {
    private static final long serialVersionUID = 1L;

    public UnimplementedMethodException(ApiError error) {
        super(error);
    }
}
