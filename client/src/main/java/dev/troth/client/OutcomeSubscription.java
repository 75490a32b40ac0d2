package dev.troth.client;

import dev.troth.proto.ApiError;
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

/** A live view of the outcomes that an organization applies. It is not durable; the {@link EffectFeed} is. */
public final class OutcomeSubscription implements AutoCloseable {
    /** Callbacks run one at a time. */
    public interface Listener {
        void onOutcome(RoundOutcome outcome);

        /** Called after each failover. Outcomes may have been missed or may repeat: read the rounds that matter. */
        default void onResubscribed() {}

        /** Called once if the subscription is refused, for example because its token was revoked. */
        default void onFailure(ApiError error) {}
    }

    private final ReplicaPool pool;
    private final String token;
    private final Listener listener;
    private final CompletableFuture<OutcomeSubscription> confirmation = new CompletableFuture<>();
    private ReplicaChannel.@Nullable Call<WatchOutcomesRequest, OutcomeBatch> call;
    private int failureCount;
    private boolean closed;

    private OutcomeSubscription(ReplicaPool pool, String token, Listener listener) {
        this.pool = pool;
        this.token = token;
        this.listener = listener;
    }

    static CompletableFuture<OutcomeSubscription> start(
            ReplicaPool pool, String token, Duration timeout, Listener listener) {
        var subscription = new OutcomeSubscription(pool, token, listener);
        ReplicaPool.runLater(
                () -> {
                    var error = new ApiException(pool.createTimeoutError(timeout, null));
                    if (subscription.confirmation.completeExceptionally(error)) {
                        subscription.close();
                    }
                },
                timeout.toMillis());
        subscription.subscribe();
        return subscription.confirmation;
    }

    private synchronized void subscribe() {
        if (!closed && !pool.isClosed()) {
            ReplicaChannel channel = pool.getCurrent();
            call = channel.startCall(TrothGrpc.getWatchOutcomesMethod(), token, new Session(channel));
            call.sendLast(WatchOutcomesRequest.getDefaultInstance());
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
        private boolean confirmed;

        Session(ReplicaChannel channel) {
            this.channel = channel;
        }

        @Override
        public void onMessage(OutcomeBatch batch) {
            channel.recordProgress();
            if (!confirmed) {
                confirmed = true;
                failureCount = 0;
                if (!confirmation.complete(OutcomeSubscription.this)) {
                    listener.onResubscribed();
                }
            }
            batch.getOutcomesList().forEach(listener::onOutcome);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (isClosed()) {
                return;
            }
            ApiError error = CallErrors.toApiError(channel.getUrl(), status, trailers);
            if (error.getRetryable()) {
                pool.reportFailure(channel);
                ReplicaPool.runLater(OutcomeSubscription.this::subscribe, Backoff.drawDelayMillis(++failureCount));
            } else if (!confirmation.completeExceptionally(new ApiException(error))) {
                listener.onFailure(error);
            }
        }
    }
}
