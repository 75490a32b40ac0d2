package dev.troth.node.api.server;

import dev.troth.node.api.EncodedResults;
import dev.troth.node.api.Futures;
import dev.troth.node.api.PledgeIntake;
import dev.troth.proto.ApiError;
import org.jspecify.annotations.Nullable;

/** Connects a StreamPledges call to the service, and stops reading while too many pledges lack a written result. */
final class PledgeStreamCall {
    /** At 30,000 pledges a second, half a second of work. It fits in one token's admission share. */
    private static final int MAX_OUTSTANDING_PLEDGES = 16_384;

    private final GrpcCall<EncodedResults> call;
    private long outstandingCount;
    private @Nullable ApiError inputError;

    PledgeStreamCall(GrpcCall<EncodedResults> call) {
        this.call = call;
    }

    void start(PledgeIntake intake) {
        call.setWriteListener(results -> addOutstanding(-results.resultCount()));
        call.setUnchargedBytes(EncodedResults::unchargedBytes);
        call.setErrorFilter(this::qualifyError);
        call.setInputErrorHandler(error -> {
            inputError = error;
            intake.finish(error);
        });
        call.readStream(
                bytes -> PledgeBatchSlices.parse(
                        bytes,
                        slice -> {
                            intake.submit(slice);
                            addOutstanding(slice.getPledgesCount());
                        },
                        error -> {
                            intake.refusePledge(error);
                            addOutstanding(1);
                        }),
                intake::finish);
    }

    /** An input error follows every result. Any other error is definite only if no submitted pledge lacks its result. */
    private ApiError qualifyError(ApiError error) {
        return outstandingCount == 0 || error.equals(inputError)
                ? error
                : Futures.makeRetryable(error, "a pledge without a result may still take effect");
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
