package dev.troth.core.validation;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;

/** Ends a validation at its first error. Callers prepend their part of the field's path, so valid input builds none. */
final class InvalidFieldException extends Exception {
    private static final long serialVersionUID = 1L;

    private final ErrorCode code;
    private final String field;
    private final String problem;

    InvalidFieldException(String field, String problem) {
        this(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, field, problem);
    }

    InvalidFieldException(ErrorCode code, String field, String problem) {
        super(field + " " + problem, null, false, false);
        this.code = code;
        this.field = field;
        this.problem = problem;
    }

    InvalidFieldException prependPath(String parent) {
        return new InvalidFieldException(code, field.isEmpty() ? parent : parent + "." + field, problem);
    }

    ApiError toApiError() {
        return ApiErrors.create(code, field + " " + problem);
    }
}
