package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * The result of one pledge on a {@link PledgeStream}.
 *
 * @param status unspecified if {@code error} is set
 * @param error set if {@link #isRefused}; retryable if it reports an unknown result
 * @param receipt the home's certified answer, if it gave one
 */
public record PledgeResponse(
        PledgeStatus status,
        Escrow escrow,
        @Nullable ApiError error,
        @Nullable Receipt receipt) {

    static PledgeResponse ofError(ApiError error) {
        return new PledgeResponse(PledgeStatus.PLEDGE_STATUS_UNSPECIFIED, Escrow.ESCROW_UNSPECIFIED, error, null);
    }

    public boolean isAccepted() {
        return status == PledgeStatus.PLEDGE_STATUS_ACCEPTED;
    }

    /** Returns true only if the pledge has no effect and never will. */
    public boolean isRefused() {
        return error != null && !error.getRetryable();
    }

    /** Returns whether the pledge may count or not. Submit the same request again. */
    public boolean isUnknown() {
        return error == null ? status == PledgeStatus.PLEDGE_STATUS_PENDING : error.getRetryable();
    }
}
