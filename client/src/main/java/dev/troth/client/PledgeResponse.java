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
 * @param error a refusal or, if it is retryable, an unknown result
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
}
