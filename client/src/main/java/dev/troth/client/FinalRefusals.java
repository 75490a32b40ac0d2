package dev.troth.client;

import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INTERNAL;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import java.util.Set;

/**
 * For each kind of write, the refusals that also prove that no earlier copy of the request has executed or ever will:
 * the log has bound its name, or its round is closed. Every other refusal is about one attempt only.
 */
enum FinalRefusals {
    PLEDGE(
            ERROR_CODE_ID_CONFLICT,
            ERROR_CODE_DEADLINE_PASSED,
            ERROR_CODE_ROUND_DECIDED,
            ERROR_CODE_ROUND_FULL,
            ERROR_CODE_INSUFFICIENT_CAPACITY,
            ERROR_CODE_INVALID_STATE),
    ROUND_CHANGE(ERROR_CODE_DEADLINE_PASSED, ERROR_CODE_ROUND_DECIDED),
    CREATION(ERROR_CODE_ID_CONFLICT),
    NONE;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<ErrorCode> codes;

    FinalRefusals(ErrorCode... codes) {
        this.codes = Set.of(codes);
    }

    /** Returns whether {@code error}, the last of a write's attempts, proves that none of them has an effect. */
    boolean isDefinite(ApiError error, boolean earlierCopyMayExecute) {
        ErrorCode code = error.getCode();
        if (error.getRetryable()
                || code == ERROR_CODE_INTERNAL
                || code == ERROR_CODE_UNSPECIFIED
                || code == ErrorCode.UNRECOGNIZED) {
            return false;
        }
        return !earlierCopyMayExecute || codes.contains(code);
    }
}
