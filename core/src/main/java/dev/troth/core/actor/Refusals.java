package dev.troth.core.actor;

import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNKNOWN_ROUND;

import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.ApiErrors;
import java.time.Instant;

/** Refusals that more than one actor gives. */
public final class Refusals {
    private Refusals() {}

    public static ApiError createDeferredHoldsError(String resourceId) {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_OVERLOADED,
                "resource " + resourceId + " is still recording a burst of outcomes; retry after a backoff");
    }

    public static CommandResult refuse(ErrorCode code, String message) {
        return new CommandResult.Refused(ApiErrors.create(code, message));
    }

    public static CommandResult denyPermission(Caller caller, String action) {
        return new CommandResult.Refused(createPermissionError(caller, action));
    }

    public static ApiError createPermissionError(Caller caller, String action) {
        return ApiErrors.create(
                ERROR_CODE_PERMISSION_DENIED,
                "subject=" + caller.getSubject() + " with role="
                        + caller.getRole().name().substring("ROLE_".length()) + " may not " + action);
    }

    /** Returns the error for a change that reaches a round which is past its deadline or was cancelled before it. */
    public static ApiError createRoundClosedError(String roundId, RoundTerms terms, boolean pastDeadline) {
        return pastDeadline
                ? ApiErrors.create(
                        ERROR_CODE_DEADLINE_PASSED,
                        "round " + roundId + " closed at deadline=" + Instant.ofEpochMilli(terms.getDeadlineMillis()))
                : ApiErrors.create(ERROR_CODE_ROUND_DECIDED, "round " + roundId + " was cancelled");
    }

    public static ApiError createUnknownRoundError(String roundId) {
        return ApiErrors.create(ERROR_CODE_UNKNOWN_ROUND, "round_id=" + roundId + " is not known to this organization");
    }

    public static ApiError createLeavingError(String organizationId) {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_INVALID_STATE,
                organizationId + " is leaving the federation or has left it, and takes no new round or pledge");
    }
}
