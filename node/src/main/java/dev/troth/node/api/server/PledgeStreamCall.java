package dev.troth.node.api.server;

import dev.troth.node.api.EncodedResults;
import dev.troth.node.api.PledgeIntake;
import dev.troth.proto.PledgeBatch;

/** Connects a StreamPledges call to the service, and stops reading while too many pledges lack a written result. */
final class PledgeStreamCall {
    /** At 30,000 pledges a second, half a second of work. It fits in one token's admission share. */
    private static final int MAX_OUTSTANDING_PLEDGES = 16_384;

    private final GrpcCall<EncodedResults> call;
    private long outstandingCount;

    PledgeStreamCall(GrpcCall<EncodedResults> call) {
        this.call = call;
    }

    void start(PledgeIntake intake) {
        call.setWriteListener(results -> addOutstanding(-results.resultCount()));
        call.readStream(
                PledgeBatch.parser(),
                batch -> {
                    intake.submit(batch);
                    addOutstanding(batch.getPledgesCount());
                },
                intake::finish);
    }

    private void addOutstanding(int count) {
        boolean wasReading = outstandingCount < MAX_OUTSTANDING_PLEDGES;
        outstandingCount += count;
        boolean reading = outstandingCount < MAX_OUTSTANDING_PLEDGES;
        if (reading != wasReading) {
            call.setReading(reading);
        }
    }
}
