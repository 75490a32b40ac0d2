package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.Receipt;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Completes a future with the results of a batch of pledges, in the order of their indexes. */
final class BatchPledgeSink implements PledgeSink {
    private final CompletableFuture<PledgeResultBatch> response = new CompletableFuture<>();
    private final BatchProofTable proofs = new BatchProofTable();
    private final PledgeResult[] results;
    private int resultCount;

    BatchPledgeSink(int pledgeCount) {
        results = new PledgeResult[pledgeCount];
    }

    CompletableFuture<PledgeResultBatch> getResponse() {
        return response;
    }

    @Override
    public void addResult(PledgeCall call, PledgeView pledge, @Nullable Receipt receipt) {
        PledgeResult.Builder result = PledgeResult.newBuilder();
        ApiError refusal = call.getRefusal(pledge);
        if (refusal != null) {
            result.setError(refusal);
        } else {
            result.setStatus(pledge.getStatus()).setEscrow(pledge.getEscrow());
        }
        if (receipt != null) {
            result.setMessageProof(receipt.getMessage()).setBatchProofIndex(proofs.addProof(receipt.getBatch()));
        }
        storeResult(call, result);
    }

    @Override
    public void addError(PledgeCall call, ApiError error) {
        storeResult(call, PledgeResult.newBuilder().setError(error));
    }

    private void storeResult(PledgeCall call, PledgeResult.Builder result) {
        results[Math.toIntExact(call.index)] = result.setIndex(call.index).build();
        if (++resultCount == results.length) {
            response.complete(PledgeResultBatch.newBuilder()
                    .addAllResults(Arrays.asList(results))
                    .addAllBatchProofs(proofs.getProofs())
                    .build());
        }
    }
}
