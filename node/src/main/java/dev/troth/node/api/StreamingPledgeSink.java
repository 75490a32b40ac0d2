package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.ApiError;
import dev.troth.proto.BatchProof;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.Receipt;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends pledge results in batches, in which the receipts of one message batch share its proof. Each result is serialized
 * at once, while its receipt is in this core's cache, so the event loop gets one array and no objects.
 */
final class StreamingPledgeSink implements PledgeSink {
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private final ResponseStream<EncodedResults> output;
    private final LongConsumer releaseCost;
    private final IdentityHashMap<BatchProof, Integer> indexesByProof = new IdentityHashMap<>();
    private @Nullable WireWriter batch;
    private int batchResultCount;
    private long batchCostBytes;

    /** The next buffer's capacity: a decaying maximum of the sizes of batches, so that it rarely has to grow. */
    private int expectedBatchBytes;

    private long sentCount;
    private long finalCount = Long.MAX_VALUE;
    private @Nullable ApiError finalError;

    /** {@code releaseCost} runs once results have left the process, so a client that does not read gets 429s. */
    StreamingPledgeSink(ResponseStream<EncodedResults> output, LongConsumer releaseCost) {
        this.output = output;
        this.releaseCost = releaseCost;
    }

    @Override
    public void addResult(PledgeCall call, PledgeView pledge, @Nullable Receipt receipt) {
        WireWriter writer = getWriter();
        int proofIndex = receipt == null ? 0 : addProof(writer, receipt.getBatch());
        int mark = beginResult(writer, call.index);
        ApiError refusal = call.getRefusal(pledge);
        if (refusal != null) {
            writer.writeMessage(PledgeResult.ERROR_FIELD_NUMBER, refusal);
        } else {
            writer.writeLong(
                    PledgeResult.STATUS_FIELD_NUMBER, pledge.getStatus().getNumber());
            writer.writeLong(
                    PledgeResult.ESCROW_FIELD_NUMBER, pledge.getEscrow().getNumber());
        }
        if (receipt != null) {
            writer.writeMessage(PledgeResult.MESSAGE_PROOF_FIELD_NUMBER, receipt.getMessage());
            writer.writeLong(PledgeResult.BATCH_PROOF_INDEX_FIELD_NUMBER, proofIndex);
        }
        batchCostBytes += call.costBytes;
        endResult(writer, mark);
    }

    @Override
    public void addError(PledgeCall call, ApiError error) {
        batchCostBytes += call.costBytes;
        addUnadmitted(call.index, error);
    }

    /** Adds an error for which there is no admission cost to release. */
    void addUnadmitted(long index, ApiError error) {
        WireWriter writer = getWriter();
        int mark = beginResult(writer, index);
        writer.writeMessage(PledgeResult.ERROR_FIELD_NUMBER, error);
        endResult(writer, mark);
    }

    /** Ends the stream once it has sent {@code resultCount} results. */
    void endAfter(long resultCount, @Nullable ApiError error) {
        finalError = error;
        finalCount = resultCount;
        flush();
    }

    @Override
    public void flush() {
        if (batch != null) {
            long costBytes = batchCostBytes;
            expectedBatchBytes = Math.max(batch.getSize() * 5 / 4, expectedBatchBytes * 3 / 4);
            sentCount += batchResultCount;
            var results = new EncodedResults(
                    ByteBuffer.wrap(batch.getBuffer(), 0, batch.getSize()),
                    batchResultCount,
                    Math.max(0, batch.getBuffer().length - costBytes));
            Futures.runFinally(output.write(results), () -> releaseCost.accept(costBytes));
            batch = null;
            batchResultCount = 0;
            batchCostBytes = 0;
            indexesByProof.clear();
        }
        if (sentCount == finalCount) {
            output.end(finalError);
        }
    }

    private WireWriter getWriter() {
        if (batch == null) {
            batch = new WireWriter(expectedBatchBytes);
        }
        return batch;
    }

    /** Returns the proof's index in the batch. */
    private int addProof(WireWriter writer, BatchProof proof) {
        Integer index = indexesByProof.get(proof);
        if (index == null) {
            index = indexesByProof.size();
            indexesByProof.put(proof, index);
            writer.writeMessage(PledgeResultBatch.BATCH_PROOFS_FIELD_NUMBER, proof);
        }
        return index;
    }

    private static int beginResult(WireWriter writer, long index) {
        int mark = writer.beginMessage(PledgeResultBatch.RESULTS_FIELD_NUMBER);
        writer.writeLong(PledgeResult.INDEX_FIELD_NUMBER, index);
        return mark;
    }

    private void endResult(WireWriter writer, int mark) {
        writer.endMessage(mark);
        batchResultCount++;
        if (writer.getSize() >= MAX_BATCH_BYTES) {
            flush();
        }
    }
}
