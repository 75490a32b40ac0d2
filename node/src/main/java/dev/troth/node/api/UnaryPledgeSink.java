package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Pledge;
import dev.troth.proto.Receipt;
import dev.troth.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Completes a future with the result of one pledge call. A refusal fails the future. */
final class UnaryPledgeSink implements PledgeSink {
    private final CompletableFuture<Pledge> result = new CompletableFuture<>();

    CompletableFuture<Pledge> getResult() {
        return result;
    }

    @Override
    public void addResult(PledgeCall call, PledgeView pledge, @Nullable Receipt receipt) {
        ApiError refusal = call.getRefusal(pledge);
        if (refusal != null) {
            addError(call, refusal);
        } else if (receipt != null) {
            result.complete(pledge.toProto().toBuilder().setReceipt(receipt).build());
        } else {
            result.complete(pledge.toProto());
        }
    }

    @Override
    public void addError(PledgeCall call, ApiError error) {
        result.completeExceptionally(new ApiException(error));
    }
}
