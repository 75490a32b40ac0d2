package dev.troth.node.api;

import dev.troth.core.view.RoundUpdates;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Event;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundOutcome;
import dev.troth.protocol.ApiErrors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Sends each block's applied outcomes to the WatchOutcomes streams. Use it on the API executor. */
final class OutcomeSubscriptions {
    /** A subscriber that falls this far behind is disconnected. */
    static final int MAX_UNSENT_BYTES = 2 << 20;

    private final SerialExecutor executor;
    private final Map<ResponseStream<OutcomeBatch>, AtomicLong> unsentBytesByStream = new LinkedHashMap<>();

    OutcomeSubscriptions(SerialExecutor executor) {
        this.executor = executor;
    }

    /** Requires that a linearizable read has just succeeded. */
    void subscribe(ResponseStream<OutcomeBatch> stream) {
        unsentBytesByStream.put(stream, new AtomicLong());
        Futures.runFinally(stream.getClosed(), () -> executor.execute(() -> unsentBytesByStream.remove(stream)));
        stream.write(OutcomeBatch.getDefaultInstance());
    }

    boolean hasSubscribers() {
        return !unsentBytesByStream.isEmpty();
    }

    /** Sends the outcomes among one block's participation events. */
    void publish(List<Event> events) {
        OutcomeBatch.Builder applied = OutcomeBatch.newBuilder();
        for (Event event : events) {
            OutcomeSummary outcome = RoundUpdates.findOutcome(event.getParticipation());
            if (outcome != null) {
                applied.addOutcomes(
                        RoundOutcome.newBuilder().setRoundId(event.getActorId()).setSummary(outcome));
            }
        }
        if (applied.getOutcomesCount() > 0) {
            send(applied.build());
        }
    }

    private void send(OutcomeBatch batch) {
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
