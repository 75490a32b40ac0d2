package dev.troth.node.api.server;

import dev.troth.proto.ErrorCode;
import io.vertx.grpc.common.GrpcStatus;

/** The HTTP and gRPC status codes of an {@link ErrorCode}. */
record ErrorStatus(int http, GrpcStatus grpc) {
    static ErrorStatus of(ErrorCode code) {
        return switch (code) {
            case ERROR_CODE_INVALID_ARGUMENT -> new ErrorStatus(400, GrpcStatus.INVALID_ARGUMENT);
            case ERROR_CODE_UNAUTHENTICATED -> new ErrorStatus(401, GrpcStatus.UNAUTHENTICATED);
            case ERROR_CODE_PERMISSION_DENIED -> new ErrorStatus(403, GrpcStatus.PERMISSION_DENIED);
            case ERROR_CODE_NOT_FOUND, ERROR_CODE_UNKNOWN_ROUND -> new ErrorStatus(404, GrpcStatus.NOT_FOUND);
            case ERROR_CODE_ID_CONFLICT -> new ErrorStatus(409, GrpcStatus.ALREADY_EXISTS);
            case ERROR_CODE_DEADLINE_PASSED,
                    ERROR_CODE_INSUFFICIENT_CAPACITY,
                    ERROR_CODE_ROUND_DECIDED,
                    ERROR_CODE_ROUND_FULL,
                    ERROR_CODE_CAPACITY_IN_USE,
                    ERROR_CODE_INVALID_STATE -> new ErrorStatus(409, GrpcStatus.FAILED_PRECONDITION);
            // Not RESOURCE_EXHAUSTED, which clients retry.
            case ERROR_CODE_TOO_LARGE -> new ErrorStatus(413, GrpcStatus.INVALID_ARGUMENT);
            case ERROR_CODE_OVERLOADED -> new ErrorStatus(429, GrpcStatus.RESOURCE_EXHAUSTED);
            case ERROR_CODE_UNAVAILABLE -> new ErrorStatus(503, GrpcStatus.UNAVAILABLE);
            case ERROR_CODE_INTERNAL, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> new ErrorStatus(500, GrpcStatus.INTERNAL);
        };
    }
}
