package dev.troth.node.api;

import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of one StreamPledges call. Call it serially. The transport applies flow control: it stops reading
 * while too many pledges lack a written result.
 */
public final class PledgeIntake {
    private final Caller caller;
    private final SerialExecutor executor;
    private final AdmissionControl admission;
    private final PledgeDispatcher dispatcher;
    private final StreamingPledgeSink sink;
    private long receivedCount;

    PledgeIntake(
            Caller caller,
            ResponseStream<EncodedResults> output,
            SerialExecutor executor,
            AdmissionControl admission,
            PledgeDispatcher dispatcher) {
        this.caller = caller;
        this.executor = executor;
        this.admission = admission;
        this.dispatcher = dispatcher;
        this.sink = new StreamingPledgeSink(output, bytes -> admission.release(caller.getTokenName(), bytes));
    }

    /** The batch must cost less than one token's share, as each slice of {@code PledgeBatchSlices} does. */
    public void submit(PledgeBatch batch) {
        if (batch.getPledgesCount() == 0) {
            return;
        }
        PledgeCall.Group group = new PledgeCall.Group(caller, sink);
        long firstIndex = receivedCount;
        long costBytes = 0;
        List<PledgeCall.Submission> submissions = new ArrayList<>(batch.getPledgesCount());
        for (SubmitPledgeRequest request : batch.getPledgesList()) {
            Command command = Command.newBuilder().setSubmitPledge(request).build();
            long pledgeCostBytes = RequestCosts.estimatePledge(command);
            submissions.add(group.add(command, receivedCount++, pledgeCostBytes));
            costBytes += pledgeCostBytes;
        }
        try {
            admission.acquire(caller.getTokenName(), costBytes);
        } catch (ApiException e) {
            refuse(firstIndex, receivedCount, e.getError());
            return;
        }
        dispatcher.dispatch(group, submissions);
    }

    /** Gives the stream's next pledge, which was not parsed, the result {@code error}. */
    public void refusePledge(ApiError error) {
        receivedCount++;
        refuse(receivedCount - 1, receivedCount, error);
    }

    /** Says that no batch follows. The stream ends after its last result. */
    public void finish() {
        finish(null);
    }

    /** As {@link #finish()}. {@code error} follows the results, so that it applies only to pledges that lack one. */
    public void finish(@Nullable ApiError error) {
        long resultCount = receivedCount;
        executor.execute(() -> sink.endAfter(resultCount, error));
    }

    private void refuse(long firstIndex, long endIndex, ApiError error) {
        executor.execute(() -> {
            LongStream.range(firstIndex, endIndex).forEach(index -> sink.addUnadmitted(index, error));
            sink.flush();
        });
    }
}
