package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.JsonLayout;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Translates failed gRPC calls into {@link ApiError}s, and says what each implies about the request. */
final class CallErrors {
    static final Metadata.Key<ApiError> ERROR_TRAILER =
            Metadata.Key.of("troth-error-bin", ProtoUtils.metadataMarshaller(ApiError.getDefaultInstance()));

    private CallErrors() {}

    /** Only the trailer is a replica's answer. A bare status may come from gRPC, HTTP/2 or a proxy, at any point. */
    static ApiError toApiError(String url, Status status, Metadata trailers) {
        ApiError serverError = trailers.get(ERROR_TRAILER);
        if (serverError != null) {
            return serverError;
        }
        if (status.getCause() instanceof ApiException localRefusal) {
            return localRefusal.getError();
        }
        Throwable cause = status.getCause();
        while (cause != null && cause.getCause() != null) {
            cause = cause.getCause();
        }
        String detail = cause != null ? cause.getMessage() : status.getDescription();
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_UNAVAILABLE, url + ": " + (detail != null ? detail : status.getCode()));
    }

    /** Returns false only if no connection was established, so that the request cannot have executed. */
    static boolean mayHaveBeenSent(Status status) {
        return !hasCause(status, ConnectException.class) && !hasCause(status, CertificateException.class);
    }

    static boolean isUntrustedServer(Status status) {
        return hasCause(status, CertificateException.class)
                && !hasCause(status, CertifiedCaTrustManager.PendingCaException.class);
    }

    /** Returns the error of a write that {@code cause} ended without a definite result. */
    static ApiError toUnknownResult(ApiError cause) {
        return toRetryable(cause, "the result is unknown; " + describe(cause));
    }

    /** A refusal's code is dropped, so that a caller who looks only at the code cannot read it as a refusal. */
    private static ApiError toRetryable(ApiError cause, String message) {
        boolean overloaded = cause.getCode() == ErrorCode.ERROR_CODE_OVERLOADED;
        return ApiErrors.create(overloaded ? cause.getCode() : ErrorCode.ERROR_CODE_UNAVAILABLE, message);
    }

    static String describe(ApiError error) {
        return error.getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE
                ? error.getMessage()
                : JsonLayout.formatEnum(error.getCode()) + ": " + error.getMessage();
    }

    /** Returns the error that failed a future. */
    static ApiError extractError(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return cause instanceof ApiException exception
                ? exception.getError()
                : ApiErrors.create(ErrorCode.ERROR_CODE_INTERNAL, String.valueOf(cause));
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
                : toRetryable(lastError, message + "; last error: " + describe(lastError));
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
