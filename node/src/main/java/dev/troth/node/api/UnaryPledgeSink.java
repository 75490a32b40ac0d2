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

    private final PledgeDecoder decoder;

    UnaryPledgeSink(PledgeDecoder decoder) {
        this.decoder = decoder;
    }

    CompletableFuture<Pledge> getResult() {
        return result;
    }

    @Override
    public void addResult(PledgeCall call, PledgeView pledge, @Nullable Receipt receipt) {
        ApiError refusal = call.getRefusal(pledge);
        if (refusal != null) {
            addError(call, refusal);
        } else {
            Futures.onCompletion(
                    decoder.decodePledge(pledge),
                    decoded -> result.complete(
                            receipt == null
                                    ? decoded
                                    : decoded.toBuilder().setReceipt(receipt).build()),
                    error -> addError(call, error));
        }
    }

    @Override
    public void addError(PledgeCall call, ApiError error) {
        result.completeExceptionally(new ApiException(error));
    }
}
