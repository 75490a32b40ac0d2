package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiException;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request until it has a definite result or its timeout elapses. A hedge is a further attempt that leaves the
 * earlier ones open, at most one for each connection. The result is completed outside the lock.
 */
final class RetryingCall<Q, R> {
    /**
     * @param finalRefusals null for a read
     * @param awaitsAnnouncement whether to retry while the organization does not know the round
     * @param isProvisional true for a response that is worth asking again for; the timeout returns the last of them
     */
    record Policy<R>(
            @Nullable FinalRefusals finalRefusals,
            boolean awaitsAnnouncement,
            Duration timeout,
            Predicate<R> isProvisional) {
        static <R> Policy<R> forRead(Duration timeout, long waitMillis) {
            return new Policy<>(null, waitMillis > 0, timeout.plusMillis(waitMillis), response -> false);
        }

        boolean isLongPoll() {
            return !isWrite() && awaitsAnnouncement;
        }

        boolean isWrite() {
            return finalRefusals != null;
        }
    }

    private final ReplicaPool pool;
    private final String token;
    private final MethodDescriptor<Q, R> method;
    private final Supplier<Q> requestSupplier;
    private final Policy<R> policy;
    private final CompletableFuture<List<R>> result = new CompletableFuture<>();

    private final Map<ReplicaChannel, ReplicaChannel.Call<Q, R>> openAttempts = new HashMap<>();
    private final Set<String> unusableUrls = new HashSet<>();
    private int failureCount;
    private boolean retryScheduled;
    private boolean earlierCopyMayExecute;
    private @Nullable ApiError lastError;
    private @Nullable List<R> provisionalResponses;
    /** A refusal of one attempt that says nothing about the open ones. */
    private @Nullable ApiError heldRefusal;
    /** Completes {@link #result}. Once it is set, no attempt starts. */
    private @Nullable Runnable completion;

    private RetryingCall(
            ReplicaPool pool,
            String token,
            MethodDescriptor<Q, R> method,
            Supplier<Q> requestSupplier,
            Policy<R> policy) {
        this.pool = pool;
        this.token = token;
        this.method = method;
        this.requestSupplier = requestSupplier;
        this.policy = policy;
    }

    /** Returns the responses of the attempt that succeeded: exactly one, unless the method streams them. */
    static <Q, R> CompletableFuture<List<R>> start(
            ReplicaPool pool,
            String token,
            MethodDescriptor<Q, R> method,
            Supplier<Q> requestSupplier,
            Policy<R> policy) {
        var call = new RetryingCall<>(pool, token, method, requestSupplier, policy);
        Future<?> timeout = ReplicaPool.schedule(call::expire, policy.timeout().toMillis());
        pool.getHedgeBudget().recordRequests(1);
        call.startAttemptAtCurrentReplica();
        return call.result.whenComplete((responses, failure) -> timeout.cancel(false));
    }

    /** Runs {@code transition} under the lock unless the call is complete, and completes it if that has decided so. */
    private void updateState(Runnable transition) {
        Runnable decided;
        synchronized (this) {
            if (completion != null) {
                return;
            }
            transition.run();
            decided = completion;
            if (decided == null) {
                return;
            }
            openAttempts.values().forEach(call -> call.cancel("the call is complete"));
        }
        decided.run();
    }

    private void startAttemptAtCurrentReplica() {
        updateState(() -> {
            retryScheduled = false;
            if (pool.isClosed()) {
                fail(CallErrors.createClosedError());
            } else {
                startAttempt(pool.getCurrent());
            }
        });
    }

    /** Returns false if no attempt is needed. */
    private boolean startAttempt(ReplicaChannel channel) {
        if (heldRefusal != null || openAttempts.containsKey(channel)) {
            return false;
        }
        var call = channel.startCall(method, token, new Attempt(channel));
        openAttempts.put(channel, call);
        call.sendLast(requestSupplier.get());
        return true;
    }

    private void scheduleRetry() {
        if (!retryScheduled) {
            retryScheduled = true;
            ReplicaPool.runLater(this::startAttemptAtCurrentReplica, Backoff.drawDelayMillis(++failureCount));
        }
    }

    private void expire() {
        updateState(() -> {
            if (provisionalResponses != null) {
                succeed(provisionalResponses);
            } else {
                fail(CallErrors.createTimeoutError(policy.timeout(), lastError));
            }
        });
    }

    private void succeed(List<R> responses) {
        completion = () -> result.complete(responses);
    }

    private void fail(ApiError error) {
        ApiException failure = isDefinite(error) ? new ApiException(error) : new UnknownResultException(error);
        completion = () -> result.completeExceptionally(failure);
    }

    private boolean isDefinite(ApiError error) {
        FinalRefusals finalRefusals = policy.finalRefusals();
        return finalRefusals == null
                || finalRefusals.isDefinite(error, earlierCopyMayExecute || !openAttempts.isEmpty());
    }

    private void handleResponses(List<R> responses) {
        if (responses.stream().anyMatch(policy.isProvisional())) {
            provisionalResponses = responses;
            earlierCopyMayExecute = policy.isWrite();
            scheduleRetry();
        } else {
            succeed(responses);
        }
    }

    private void handleFailure(ReplicaChannel channel, Status status, Metadata trailers) {
        ApiError error = CallErrors.toApiError(channel.getUrl(), status, trailers);
        lastError = error;
        boolean unknownRound = error.getCode() == ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
        earlierCopyMayExecute |= policy.isWrite()
                && !unknownRound
                && !FinalRefusals.isRefusal(error)
                && CallErrors.mayHaveBeenSent(status);
        if (!error.getRetryable()) {
            heldRefusal = error;
            return;
        }
        boolean untrusted = CallErrors.isUntrustedServer(status);
        if (untrusted || status.getCode() == Status.Code.UNIMPLEMENTED) {
            unusableUrls.add(channel.getUrl());
        }
        if (unknownRound && !policy.awaitsAnnouncement()) {
            fail(error);
        } else if (unusableUrls.size() == pool.getUrlCount()) {
            String problem = untrusted
                    ? "no replica's certificate matches the CA and the URL"
                    : "no replica implements " + method.getFullMethodName();
            fail(error.toBuilder()
                    .setMessage(problem + ": " + error.getMessage())
                    .build());
        } else {
            if (!unknownRound && error.getCode() != ErrorCode.ERROR_CODE_OVERLOADED) {
                pool.reportFailure(channel);
            }
            scheduleRetry();
        }
    }

    private void resolveRefusal(ApiError refusal) {
        if (CallErrors.shouldRetry(refusal, earlierCopyMayExecute)) {
            heldRefusal = null;
            scheduleRetry();
        } else if (openAttempts.isEmpty() || isDefinite(refusal)) {
            fail(refusal);
        }
    }

    private final class Attempt implements ReplicaChannel.Listener<R> {
        private final ReplicaChannel channel;
        private final List<R> responses = new ArrayList<>(1);

        Attempt(ReplicaChannel channel) {
            this.channel = channel;
        }

        @Override
        public void onMessage(R response) {
            responses.add(response);
        }

        @Override
        public boolean isWaitingForEvents() {
            return policy.isLongPoll();
        }

        @Override
        public void onSlowReplica(ReplicaChannel target, boolean mayHedge) {
            updateState(() -> {
                if (mayHedge && startAttempt(target)) {
                    pool.getHedgeBudget().recordHedges(1);
                }
            });
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            updateState(() -> {
                openAttempts.remove(channel);
                if (!status.isOk()) {
                    handleFailure(channel, status, trailers);
                } else if (responses.isEmpty()) {
                    handleFailure(
                            channel,
                            Status.INTERNAL.withDescription("the call ended without a response"),
                            new Metadata());
                } else {
                    handleResponses(responses);
                }
                if (completion == null && heldRefusal != null) {
                    resolveRefusal(heldRefusal);
                }
            });
        }
    }
}
