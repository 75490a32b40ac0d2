package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request, one attempt at a time, until it has a definite result or its timeout elapses. A read whose response has
 * begun by then continues while its bytes arrive, because on a narrow link every repetition would time out too.
 */
final class RetryingCall<Q, R> {
    /**
     * @param finalRefusals null for a read
     * @param awaitsAnnouncement whether to retry while the organization does not know the round
     * @param isProvisional true for a response that is worth asking again for; the timeout returns the last of them
     * @param endsRetries true for a retryable error that is not worth another attempt
     * @param hasFallback whether the first replica that lacks the method ends the call with {@link UnimplementedMethodException}
     */
    record Policy<R>(
            @Nullable FinalRefusals finalRefusals,
            boolean awaitsAnnouncement,
            Duration timeout,
            Predicate<R> isProvisional,
            Predicate<ApiError> endsRetries,
            boolean hasFallback) {
        static <R> Policy<R> forWrite(
                FinalRefusals finalRefusals,
                Duration timeout,
                Predicate<R> isProvisional,
                Predicate<ApiError> endsRetries) {
            return new Policy<>(finalRefusals, true, timeout, isProvisional, endsRetries, false);
        }

        static <R> Policy<R> forBatch(boolean isWrite, Duration timeout) {
            return new Policy<>(
                    isWrite ? FinalRefusals.NONE : null, false, timeout, ignored -> false, ignored -> false, true);
        }

        static <R> Policy<R> forRead(Duration timeout, long waitMillis) {
            return new Policy<>(
                    null, waitMillis > 0, timeout.plusMillis(waitMillis), ignored -> false, ignored -> false, false);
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

    // Attempts are sequential, so only the fields that the timeout reads need to be volatile.
    private final Set<ReplicaChannel> unusableReplicas = new HashSet<>();
    private final Set<ReplicaChannel> unimplementedReplicas = ConcurrentHashMap.newKeySet();
    private int failureCount;
    private volatile boolean earlierCopyMayExecute;
    private volatile ReplicaChannel.@Nullable Call<Q, R> openCall;
    private volatile @Nullable ApiError lastError;
    /** When the open attempt last received a part of its response, or null if it has received none. */
    private volatile @Nullable Long lastBytesNanos;

    private volatile boolean timeoutElapsed;
    private volatile @Nullable List<R> provisionalResponses;

    RetryingCall(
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
        return new RetryingCall<>(pool, token, method, requestSupplier, policy).start();
    }

    /** Returns whether an attempt before the last may execute. Call it once the call has completed. */
    boolean mayEarlierCopyExecute() {
        return earlierCopyMayExecute;
    }

    CompletableFuture<List<R>> start() {
        CompletableFuture<List<R>> completion = scheduleTimeoutCheck(policy.timeout());
        startAttempt();
        return completion;
    }

    private CompletableFuture<List<R>> scheduleTimeoutCheck(Duration delay) {
        Future<?> check = pool.getScheduler().scheduleTask(this::checkTimeout, delay);
        return result.whenComplete((response, failure) -> check.cancel(false));
    }

    private void checkTimeout() {
        timeoutElapsed = true;
        Long bytesNanos = lastBytesNanos;
        Duration remaining = bytesNanos == null || policy.isWrite()
                ? Duration.ZERO
                : policy.timeout().minusNanos(pool.getScheduler().getNanos() - bytesNanos);
        if (remaining.isPositive()) {
            var unused = scheduleTimeoutCheck(remaining);
        } else {
            expire();
        }
    }

    private void startAttempt() {
        if (pool.isClosed()) {
            fail(CallErrors.createClosedError());
        } else if (!result.isDone()) {
            ReplicaChannel channel = pool.getCurrent();
            var call = channel.startCall(method, token, new Attempt(channel));
            openCall = call;
            call.sendLast(requestSupplier.get());
            if (result.isDone()) {
                call.cancel("the call is complete");
            }
        }
    }

    private void retry() {
        lastBytesNanos = null;
        if (timeoutElapsed) {
            expire();
            return;
        }
        pool.getScheduler().runLater(this::startAttempt, Duration.ofMillis(Backoff.drawDelayMillis(++failureCount)));
    }

    private void expire() {
        List<R> responses = provisionalResponses;
        if (responses != null) {
            result.complete(responses);
        } else if (!policy.isWrite() && 2 * unimplementedReplicas.size() >= pool.getReplicaCount()) {
            result.completeExceptionally(new UnimplementedMethodException(ApiErrors.create(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    unimplementedReplicas.size() + " of " + pool.getReplicaCount() + " replicas do not implement "
                            + method.getFullMethodName() + ", and no other gave a result within timeout="
                            + policy.timeout().toMillis() + " ms")));
        } else {
            fail(pool.createTimeoutError(policy.timeout(), lastError));
        }
        var call = openCall;
        if (call != null) {
            call.cancel("the timeout elapsed");
        }
    }

    private void fail(ApiError error) {
        FinalRefusals finalRefusals = policy.finalRefusals();
        result.completeExceptionally(
                finalRefusals == null || finalRefusals.isDefinite(error, earlierCopyMayExecute)
                        ? new ApiException(error)
                        : new UnknownResultException(error));
    }

    private final class Attempt implements ReplicaChannel.Listener<R> {
        private final ReplicaChannel channel;
        private final List<R> responses = new ArrayList<>(1);

        Attempt(ReplicaChannel channel) {
            this.channel = channel;
        }

        @Override
        public void onBytesReceived() {
            lastBytesNanos = channel.getNanos();
        }

        @Override
        public void onMessage(R response) {
            channel.recordProgress();
            responses.add(response);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (!status.isOk()) {
                handleFailure(status, CallErrors.toApiError(channel.getUrl(), status, trailers));
            } else if (responses.isEmpty()) {
                onClose(Status.INTERNAL.withDescription("the call ended without a response"), new Metadata());
            } else if (responses.stream().anyMatch(policy.isProvisional())) {
                provisionalResponses = responses;
                earlierCopyMayExecute = policy.isWrite();
                retry();
            } else {
                result.complete(responses);
            }
        }

        private void handleFailure(Status status, ApiError error) {
            if (policy.hasFallback() && status.getCode() == Status.Code.UNIMPLEMENTED) {
                channel.recordProgress();
                result.completeExceptionally(new UnimplementedMethodException(error));
                return;
            }
            boolean unknownRound = error.getCode() == ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
            if (!CallErrors.shouldRetry(error, earlierCopyMayExecute)
                    || policy.endsRetries().test(error)
                    || (unknownRound && !policy.awaitsAnnouncement())) {
                channel.recordProgress();
                fail(error);
                return;
            }
            boolean untrusted = CallErrors.isUntrustedServer(status);
            if (status.getCode() == Status.Code.UNIMPLEMENTED) {
                unimplementedReplicas.add(channel);
            }
            if (untrusted || status.getCode() == Status.Code.UNIMPLEMENTED) {
                unusableReplicas.add(channel);
            }
            if (unusableReplicas.size() == pool.getReplicaCount()) {
                String problem = untrusted
                        ? "no replica's certificate matches the CA, the URL and a member"
                        : "no replica implements " + method.getFullMethodName();
                ApiError finalError = error.toBuilder()
                        .setMessage(problem + ": " + error.getMessage())
                        .build();
                if (untrusted || policy.isWrite()) {
                    fail(finalError);
                } else {
                    result.completeExceptionally(new UnimplementedMethodException(finalError));
                }
                return;
            }
            lastError = error;
            earlierCopyMayExecute |= policy.isWrite() && !unknownRound && CallErrors.mayHaveBeenSent(status);
            if (!unknownRound && error.getCode() != ErrorCode.ERROR_CODE_OVERLOADED) {
                pool.reportFailure(channel);
            }
            retry();
        }
    }
}
