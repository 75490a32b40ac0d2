package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Translates failed gRPC calls into {@link ApiError}s, and says what each implies about the request. */
final class CallErrors {
    static final Metadata.Key<ApiError> ERROR_TRAILER =
            Metadata.Key.of("troth-error-bin", ProtoUtils.metadataMarshaller(ApiError.getDefaultInstance()));

    private CallErrors() {}

    static ApiError toApiError(String url, Status status, Metadata trailers) {
        ApiError serverError = trailers.get(ERROR_TRAILER);
        if (serverError != null) {
            return serverError;
        }
        ErrorCode code = switch (status.getCode()) {
            case RESOURCE_EXHAUSTED -> ErrorCode.ERROR_CODE_TOO_LARGE;
            case UNIMPLEMENTED -> ErrorCode.ERROR_CODE_INTERNAL;
            default -> ErrorCode.ERROR_CODE_UNAVAILABLE;
        };
        Throwable cause = status.getCause();
        while (cause != null && cause.getCause() != null) {
            cause = cause.getCause();
        }
        String detail = cause != null ? cause.getMessage() : status.getDescription();
        return ApiErrors.create(code, url + ": " + (detail != null ? detail : status.getCode()));
    }

    /** Returns false only if no connection was established, so that the request cannot have executed. */
    static boolean mayHaveBeenSent(Status status) {
        return !hasCause(status, ConnectException.class) && !isUntrustedServer(status);
    }

    static boolean isUntrustedServer(Status status) {
        return hasCause(status, CertificateException.class);
    }

    /**
     * Returns the error to report for a write of which an earlier copy may still execute. A refusal that depends on
     * current state and binds no name says nothing about that copy, so the result is unknown.
     */
    static ApiError weakenAfterResend(ApiError error) {
        return switch (error.getCode()) {
            case ERROR_CODE_UNAUTHENTICATED,
                    ERROR_CODE_PERMISSION_DENIED,
                    ERROR_CODE_NOT_FOUND,
                    ERROR_CODE_CAPACITY_IN_USE,
                    ERROR_CODE_UNKNOWN_ROUND ->
                ApiErrors.create(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        "an earlier attempt may still execute; the last attempt was refused: " + error.getMessage());
            default -> error;
        };
    }

    /**
     * Returns whether to send the request again. After an outage an organization may not have received a round's
     * announcement yet, so an unknown round is not final for a write whose result is already unknown.
     */
    static boolean shouldRetry(ApiError error, boolean earlierCopyMayExecute) {
        return error.getRetryable() || (earlierCopyMayExecute && error.getCode() == ErrorCode.ERROR_CODE_UNKNOWN_ROUND);
    }

    static ApiError createTimeoutError(Duration timeout, @Nullable ApiError lastError) {
        String message = "no result within timeout=" + timeout.toMillis() + " ms";
        return lastError == null
                ? ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, message)
                : ApiErrors.create(lastError.getCode(), message + "; last error: " + lastError.getMessage());
    }

    static ApiError createClosedError() {
        return ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, "the client was closed before a result arrived");
    }

    private static boolean hasCause(Status status, Class<? extends Throwable> type) {
        for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
            if (type.isInstance(cause)) {
                return true;
            }
        }
        return false;
    }
}
