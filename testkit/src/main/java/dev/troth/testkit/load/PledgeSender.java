package dev.troth.testkit.load;

import dev.troth.client.PledgeResponse;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Submits pledges over one of the API's transports, with retries. */
interface PledgeSender extends AutoCloseable {
    /** Does not block. The future always completes normally. */
    CompletableFuture<PledgeResponse> submit(int organizationIndex, int resourceIndex, SubmitPledgeRequest request);

    /** Returns how many requests were sent again, if the transport can tell. */
    OptionalLong getResendCount();

    @Override
    void close();

    static ErrorCode getErrorCode(PledgeResponse response) {
        ApiError error = response.error();
        return error == null ? ErrorCode.ERROR_CODE_UNSPECIFIED : error.getCode();
    }

    static PledgeResponse toResponse(Pledge pledge) {
        return new PledgeResponse(
                pledge.getStatus(),
                pledge.getTerms().getEscrow(),
                null,
                pledge.hasReceipt() ? pledge.getReceipt() : null);
    }

    static PledgeResponse toResponse(ApiError error) {
        return new PledgeResponse(PledgeStatus.PLEDGE_STATUS_UNSPECIFIED, Escrow.ESCROW_UNSPECIFIED, error, null);
    }
}
