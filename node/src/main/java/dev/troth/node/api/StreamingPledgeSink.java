package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.BatchProof;
import dev.troth.proto.Command;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.Receipt;
import java.util.IdentityHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends pledge results in batches, in which the receipts of one message batch share its proof. */
final class StreamingPledgeSink implements PledgeSink {
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private final ResponseStream<PledgeResultBatch> output;
    private final LongConsumer releaseCost;
    private final IdentityHashMap<BatchProof, Integer> indexesByProof = new IdentityHashMap<>();
    private PledgeResultBatch.Builder batch = PledgeResultBatch.newBuilder();
    private int batchBytes;
    private long batchCostBytes;
    private long sentCount;
    private long finalCount = Long.MAX_VALUE;

    /** {@code releaseCost} runs once results have left the process, so a client that does not read gets 429s. */
    StreamingPledgeSink(ResponseStream<PledgeResultBatch> output, LongConsumer releaseCost) {
        this.output = output;
        this.releaseCost = releaseCost;
    }

    static long getCostBytes(Command command) {
        return AdmissionControl.PLEDGE_COST + command.getSerializedSize();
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
            result.setMessageProof(receipt.getMessage()).setBatchProofIndex(getProofIndex(receipt.getBatch()));
        }
        batchCostBytes += getCostBytes(call.command);
        add(result.setIndex(call.index).build());
    }

    @Override
    public void addError(PledgeCall call, ApiError error) {
        batchCostBytes += getCostBytes(call.command);
        addUnadmitted(call.index, error);
    }

    /** Adds an error for which there is no admission cost to release. */
    void addUnadmitted(long index, ApiError error) {
        add(PledgeResult.newBuilder().setIndex(index).setError(error).build());
    }

    /** Ends the stream once it has sent {@code resultCount} results. */
    void endAfter(long resultCount) {
        finalCount = resultCount;
        flush();
    }

    @Override
    public void flush() {
        if (batch.getResultsCount() > 0) {
            long costBytes = batchCostBytes;
            sentCount += batch.getResultsCount();
            Futures.runFinally(output.write(batch.build()), () -> releaseCost.accept(costBytes));
            batch = PledgeResultBatch.newBuilder();
            batchBytes = 0;
            batchCostBytes = 0;
            indexesByProof.clear();
        }
        if (sentCount == finalCount) {
            output.end(null);
        }
    }

    private int getProofIndex(BatchProof proof) {
        Integer index = indexesByProof.get(proof);
        if (index == null) {
            index = batch.getBatchProofsCount();
            indexesByProof.put(proof, index);
            batch.addBatchProofs(proof);
            batchBytes += proof.getSerializedSize();
        }
        return index;
    }

    private void add(PledgeResult result) {
        batch.addResults(result);
        batchBytes += result.getSerializedSize();
        if (batchBytes >= MAX_BATCH_BYTES) {
            flush();
        }
    }
}
