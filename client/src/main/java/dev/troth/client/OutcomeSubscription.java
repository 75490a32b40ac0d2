package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.TrothGrpc;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiException;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The outcomes that an organization applies, in log order. After a failover it resumes from its last cursor. */
public final class OutcomeSubscription implements AutoCloseable {
    /** Callbacks run one at a time. */
    public interface Listener {
        void onOutcome(RoundOutcome outcome);

        /** Override it to store {@code next_cursor}, from which a later subscription resumes. */
        default void onBatch(OutcomeBatch batch) {
            batch.getOutcomesList().forEach(this::onOutcome);
        }

        /** Called when a stream has ended with {@code error}, before the subscription tries another. */
        default void onInterrupted(ApiError error) {}

        /**
         * Called after a failover that could not resume: at a replica of release 0.5.0, or after a site recovery. Outcomes
         * may have been missed or may repeat: read the rounds that matter.
         */
        default void onResubscribed() {}

        /** Called once if the subscription is refused, for example because its token was revoked. */
        default void onFailure(ApiError error) {}
    }

    private final ReplicaPool pool;
    private final String token;
    private final Listener listener;
    private final CompletableFuture<OutcomeSubscription> confirmation = new CompletableFuture<>();
    private ReplicaChannel.@Nullable Call<WatchOutcomesRequest, OutcomeBatch> call;
    /** With the cursor of the last batch. */
    private volatile WatchOutcomesRequest resumption;

    private int failureCount;
    private boolean closed;

    private OutcomeSubscription(ReplicaPool pool, String token, WatchOutcomesRequest request, Listener listener) {
        this.resumption = request;
        this.pool = pool;
        this.token = token;
        this.listener = listener;
    }

    static CompletableFuture<OutcomeSubscription> start(
            ReplicaPool pool, String token, Duration timeout, WatchOutcomesRequest request, Listener listener) {
        var subscription = new OutcomeSubscription(pool, token, request, listener);
        ReplicaPool.runLater(
                () -> {
                    var error = new ApiException(pool.createTimeoutError(timeout, null));
                    if (subscription.confirmation.completeExceptionally(error)) {
                        subscription.close();
                    }
                },
                timeout.toMillis());
        subscription.subscribe(request);
        return subscription.confirmation;
    }

    private synchronized void subscribe(WatchOutcomesRequest request) {
        if (!closed && !pool.isClosed()) {
            ReplicaChannel channel = pool.getCurrent();
            call = channel.startCall(TrothGrpc.getWatchOutcomesMethod(), token, new Session(channel, request));
            call.sendLast(request);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (call != null) {
            call.cancel("the subscription was closed");
        }
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    private final class Session implements ReplicaChannel.Listener<OutcomeBatch> {
        private final ReplicaChannel channel;
        private final WatchOutcomesRequest request;
        private boolean confirmed;

        Session(ReplicaChannel channel, WatchOutcomesRequest request) {
            this.channel = channel;
            this.request = request;
        }

        @Override
        public void onMessage(OutcomeBatch batch) {
            channel.recordProgress();
            if (!confirmed) {
                confirmed = true;
                failureCount = 0;
                setCursor(request.getAfter());
                if (!confirmation.complete(OutcomeSubscription.this)
                        && request.getAfter().isEmpty()) {
                    listener.onResubscribed();
                }
            }
            if (!batch.getNextCursor().isEmpty()) {
                setCursor(batch.getNextCursor());
            }
            listener.onBatch(batch);
        }

        private void setCursor(String cursor) {
            resumption = resumption.toBuilder().setAfter(cursor).build();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (isClosed()) {
                return;
            }
            ApiError error = CallErrors.toApiError(channel.getUrl(), status, trailers);
            boolean isInvalid = error.getCode() == ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
            if (error.getRetryable()) {
                pool.reportFailure(channel);
                listener.onInterrupted(error);
                ReplicaPool.runLater(() -> subscribe(resumption), Backoff.drawDelayMillis(++failureCount));
            } else if (isInvalid && !request.getAfter().isEmpty() && confirmation.isDone()) {
                // The cursor is from before a site recovery, or the replica runs release 0.5.0.
                subscribe(request.toBuilder().clearAfter().build());
            } else if (isInvalid && request.getAfter().isEmpty() && request.getOmitBystanders()) {
                // Release 0.5.0 can only send every outcome.
                subscribe(WatchOutcomesRequest.getDefaultInstance());
            } else if (!confirmation.completeExceptionally(new ApiException(error))) {
                listener.onFailure(error);
            }
        }
    }
}
