package dev.troth.node.api;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.OutcomeBatch;
import dev.troth.protocol.ApiErrors;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Sends each block's applied outcomes to the WatchOutcomes streams. Use it on the API executor. */
final class OutcomeSubscriptions {
    /** A subscriber that falls this far behind is disconnected. */
    static final int MAX_UNSENT_BYTES = 2 << 20;

    private final Executor executor;
    private final Map<ResponseStream<OutcomeBatch>, AtomicLong> unsentBytesByStream = new LinkedHashMap<>();

    OutcomeSubscriptions(Executor executor) {
        this.executor = executor;
    }

    void subscribe(ResponseStream<OutcomeBatch> stream) {
        unsentBytesByStream.put(stream, new AtomicLong());
        Futures.runFinally(stream.getClosed(), () -> executor.execute(() -> unsentBytesByStream.remove(stream)));
        stream.write(OutcomeBatch.getDefaultInstance());
    }

    void publish(OutcomeBatch batch) {
        int bytes = batch.getSerializedSize();
        unsentBytesByStream.forEach((stream, unsentBytes) -> {
            if (unsentBytes.getAndAdd(bytes) > MAX_UNSENT_BYTES) {
                stream.end(ApiErrors.create(
                        ErrorCode.ERROR_CODE_OVERLOADED,
                        "the subscriber is more than " + MAX_UNSENT_BYTES + " bytes behind"));
            } else {
                Futures.runFinally(stream.write(batch), () -> unsentBytes.addAndGet(-bytes));
            }
        });
    }
}
