package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.Condition;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Receipt;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.TrothGrpc;
import dev.troth.protocol.ApiErrors;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Submits pledges in batches over one streaming call, and resends the unanswered ones after a failover. Thread-safe.
 *
 * <p>Pledges execute in no guaranteed order, so wait for a pledge's response before sending its replacement. The
 * stream's own thread owns all retry state and completes the futures: a callback must not block it.
 */
public final class PledgeStream implements AutoCloseable {
    private static final int MAX_BATCH_PLEDGES = 1000;
    private static final int MAX_BATCH_BYTES = 256 << 10;
    /** Each level is two nested messages, and protobuf refuses a whole batch that nests more than 100. */
    private static final int MAX_PARSABLE_CONDITION_DEPTH = 48;

    private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_PENDING_BYTES = 512L << 20;

    private final ReplicaPool pool;
    private final String token;
    private final Duration timeout;
    private final TrothClient client;
    private final Thread thread;

    private final Queue<PendingPledge> submitted = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> callEvents = new ConcurrentLinkedQueue<>();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final AtomicLong resendCount = new AtomicLong();
    private volatile boolean idle;
    private volatile boolean closed;

    private final SendQueue unsent = new SendQueue();
    private final Queue<PendingPledge> backingOff =
            new PriorityQueue<>(Comparator.comparingLong(pledge -> pledge.resendAtNanos));
    private final BatchPacer pacer = new BatchPacer(System.nanoTime());
    private @Nullable Session session;
    private int sessionFailureCount;
    private long reconnectAtNanos = System.nanoTime();

    PledgeStream(TrothClient client, ReplicaPool pool, String token, Duration timeout) {
        this.pool = pool;
        this.token = token;
        this.timeout = timeout;
        this.client = client;
        this.thread = Thread.ofPlatform().name("troth-pledge-stream").daemon().unstarted(this::runLoop);
        thread.start();
    }

    /**
     * Queues a pledge without blocking. The future always completes normally: refusals and timeouts are values.
     * Beyond about a million unanswered pledges, the response is OVERLOADED and the pledge is not sent.
     */
    public CompletableFuture<PledgeResponse> submit(SubmitPledgeRequest request) {
        return client.checkVerifiable(request.getRoundId()) == null
                ? enqueuePledge(request)
                : client.fetchHomeKeys(request.getRoundId())
                        .thenCompose(ignored -> submitIfVerifiable(request))
                        .exceptionally(failure -> PledgeResponse.ofError(CallErrors.extractError(failure)));
    }

    private CompletableFuture<PledgeResponse> submitIfVerifiable(SubmitPledgeRequest request) {
        ApiError unverifiable = client.checkVerifiable(request.getRoundId());
        if (unverifiable != null) {
            return CompletableFuture.completedFuture(PledgeResponse.ofError(unverifiable));
        }
        return enqueuePledge(request);
    }

    private CompletableFuture<PledgeResponse> enqueuePledge(SubmitPledgeRequest request) {
        if (exceedsDepth(request.getTerms().getCondition(), MAX_PARSABLE_CONDITION_DEPTH)) {
            return CompletableFuture.completedFuture(PledgeResponse.ofError(ApiErrors.create(
                    ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                    "terms.condition is nested too deeply: it has more than " + MAX_PARSABLE_CONDITION_DEPTH
                            + " levels; the request was not sent")));
        }
        var pledge = new PendingPledge(request, System.nanoTime() + timeout.toNanos());
        if (pendingBytes.addAndGet(pledge.getHeapBytes()) > MAX_PENDING_BYTES) {
            completeAsUnknown(
                    pledge,
                    ApiErrors.create(
                            ErrorCode.ERROR_CODE_OVERLOADED,
                            "unanswered pledges exceed the stream's limit of " + MAX_PENDING_BYTES + " bytes"));
            return pledge.response;
        }
        submitted.add(pledge);
        if (closed) {
            failAll(submitted);
        } else if (idle) {
            idle = false;
            LockSupport.unpark(thread);
        }
        return pledge.response;
    }

    private static boolean exceedsDepth(Condition condition, int maxDepth) {
        if (maxDepth == 0) {
            return true;
        }
        List<Condition> children = switch (condition.getKindCase()) {
            case ALL_OF -> condition.getAllOf().getConditionsList();
            case ANY_OF -> condition.getAnyOf().getConditionsList();
            case AT_LEAST -> condition.getAtLeast().getConditionsList();
            default -> List.of();
        };
        return !children.isEmpty() && children.stream().anyMatch(child -> exceedsDepth(child, maxDepth - 1));
    }

    /** Returns how many times a pledge was queued again, after a failover or a retryable error. */
    public long getResendCount() {
        return resendCount.get();
    }

    /** Completes every unanswered pledge with an unknown result. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runLoop() {
        try {
            while (!closed && !pool.isClosed()) {
                for (Runnable event = callEvents.poll(); event != null; event = callEvents.poll()) {
                    event.run();
                }
                long nowNanos = System.nanoTime();
                unsent.setTime(nowNanos);
                collectUnsent(nowNanos);
                expirePledges(nowNanos);
                sendBatches(nowNanos);
                awaitWork();
            }
        } finally {
            closed = true;
            if (session != null) {
                session.call.cancel("the stream was closed");
                session.inFlight.values().forEach(unsent::addLast);
            }
            unsent.removeWhile(ignored -> true, pledge -> completeAsUnknown(pledge, CallErrors.createClosedError()));
            failAll(backingOff);
            failAll(submitted);
        }
    }

    private void awaitWork() {
        long remainingNanos = pacer.getRemainingNanos(System.nanoTime());
        if (remainingNanos > 0 || hasSendablePledges(System.nanoTime())) {
            LockSupport.parkNanos(remainingNanos);
            return;
        }
        // While pledges wait for flow control, a new one is no reason to wake up.
        idle = unsent.isEmpty();
        if (!idle || submitted.isEmpty()) {
            LockSupport.parkNanos(IDLE_INTERVAL_NANOS);
        }
        idle = false;
    }

    private void collectUnsent(long nowNanos) {
        while (!backingOff.isEmpty() && backingOff.element().resendAtNanos - nowNanos <= 0) {
            unsent.addFirst(backingOff.remove());
        }
        for (PendingPledge pledge = submitted.poll(); pledge != null; pledge = submitted.poll()) {
            unsent.addLast(pledge);
        }
    }

    /** Checks only the head of each queue. Their order is close enough to that of expiry. */
    private void expirePledges(long nowNanos) {
        unsent.removeWhile(pledge -> pledge.isExpired(nowNanos), this::expire);
        if (session != null) {
            var inFlight = session.inFlight.sequencedValues();
            while (!inFlight.isEmpty() && inFlight.getFirst().isExpired(nowNanos)) {
                var expired = session.inFlight.pollFirstEntry();
                session.expiredHomeIdsByIndex.put(expired.getKey(), expired.getValue().homeId);
                expire(expired.getValue());
            }
        }
    }

    private void sendBatches(long nowNanos) {
        boolean partialBatchAllowed = pacer.getRemainingNanos(nowNanos) == 0;
        while (hasSendablePledges(nowNanos) && (partialBatchAllowed || unsent.size() >= MAX_BATCH_PLEDGES)) {
            if (session == null) {
                session = new Session(pool.getCurrent());
            } else {
                pacer.addBatch(nowNanos, session.sendBatch());
            }
        }
    }

    private boolean hasSendablePledges(long nowNanos) {
        return unsent.findSendable() != null
                && nowNanos - reconnectAtNanos >= 0
                && (session == null || session.call.isReady());
    }

    private void expire(PendingPledge pledge) {
        PledgeResponse provisional = pledge.provisionalResponse;
        if (provisional != null) {
            complete(pledge, provisional);
        } else {
            completeAsUnknown(pledge, pool.createTimeoutError(timeout, pledge.lastError));
        }
    }

    private void resendLater(PendingPledge pledge, long nowNanos) {
        if (pledge.isExpired(nowNanos)) {
            expire(pledge);
            return;
        }
        resendCount.incrementAndGet();
        pledge.resendAtNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Backoff.drawDelayMillis(pledge.sendCount));
        backingOff.add(pledge);
    }

    private void requeuePledges(List<PendingPledge> pledges) {
        resendCount.addAndGet(pledges.size());
        pledges.reversed().forEach(unsent::addFirst);
    }

    private void failAll(Queue<PendingPledge> pledges) {
        for (PendingPledge pledge = pledges.poll(); pledge != null; pledge = pledges.poll()) {
            completeAsUnknown(pledge, CallErrors.createClosedError());
        }
    }

    /** {@code unansweredSendCount} counts the copies of the pledge that {@code error} is not about. */
    private void fail(PendingPledge pledge, ApiError error, int unansweredSendCount) {
        if (FinalRefusals.PLEDGE.isDefinite(error, unansweredSendCount > 0)) {
            complete(pledge, PledgeResponse.ofError(error));
        } else {
            completeAsUnknown(pledge, error);
        }
    }

    private void completeAsUnknown(PendingPledge pledge, ApiError cause) {
        complete(pledge, PledgeResponse.ofError(CallErrors.toUnknownResult(cause)));
    }

    private void complete(PendingPledge pledge, PledgeResponse response) {
        pendingBytes.addAndGet(-pledge.getHeapBytes());
        pledge.response.complete(response);
    }

    /** One streaming call to one replica. */
    private final class Session implements ReplicaChannel.Listener<PledgeResultBatch> {
        final ReplicaChannel channel;
        final ReplicaChannel.Call<PledgeBatch, PledgeResultBatch> call;
        final LinkedHashMap<Long, PendingPledge> inFlight = new LinkedHashMap<>();
        /** The pledges that have timed out here, but still count against the replica's limit. */
        final Map<Long, String> expiredHomeIdsByIndex = new HashMap<>();

        long nextIndex;
        /** When the replica began to answer nothing but UNAVAILABLE. */
        @Nullable
        Long unavailableSinceNanos;

        Session(ReplicaChannel channel) {
            this.channel = channel;
            this.call = channel.startDirectCall(TrothGrpc.getStreamPledgesMethod(), token, this);
        }

        /** Returns the number of pledges sent. */
        int sendBatch() {
            var batch = PledgeBatch.newBuilder();
            int batchBytes = 0;
            for (PendingPledge pledge = unsent.findSendable();
                    pledge != null && batch.getPledgesCount() < MAX_BATCH_PLEDGES;
                    pledge = unsent.findSendable()) {
                batchBytes += pledge.request.getSerializedSize();
                if (batchBytes > MAX_BATCH_BYTES && batch.getPledgesCount() > 0) {
                    break;
                }
                unsent.markSent();
                pledge.sendCount++;
                inFlight.put(nextIndex++, pledge);
                batch.addPledges(pledge.request);
            }
            call.send(batch.build());
            return batch.getPledgesCount();
        }

        @Override
        public void onMessage(PledgeResultBatch batch) {
            channel.recordProgress();
            post(() -> handleResults(batch));
        }

        @Override
        public void onReady() {
            LockSupport.unpark(thread);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            post(() -> handleClose(CallErrors.toApiError(channel.getUrl(), status, trailers)));
        }

        private void post(Runnable event) {
            callEvents.add(event);
            LockSupport.unpark(thread);
        }

        private void handleResults(PledgeResultBatch batch) {
            long nowNanos = System.nanoTime();
            sessionFailureCount = 0;
            boolean serving = false;
            for (PledgeResult result : batch.getResultsList()) {
                serving |= result.getError().getCode() != ErrorCode.ERROR_CODE_UNAVAILABLE;
                PendingPledge pledge = inFlight.remove(result.getIndex());
                String homeId = pledge != null ? pledge.homeId : expiredHomeIdsByIndex.remove(result.getIndex());
                // The answer to a repeat can come from the replica's archive.
                if (pledge != null && pledge.sendCount == 1 && result.hasMessageProof()) {
                    unsent.recordAnswer(pledge, nowNanos);
                }
                if (homeId != null) {
                    unsent.recordResult(homeId);
                }
                if (pledge != null) {
                    handleResult(pledge, toResponse(result, batch), nowNanos);
                }
            }
            if (serving) {
                unavailableSinceNanos = null;
            } else if (unavailableSinceNanos == null) {
                unavailableSinceNanos = nowNanos;
            } else if (nowNanos - unavailableSinceNanos
                    > pool.getFailoverTimeout().toNanos()) {
                call.cancel("the replica answers only UNAVAILABLE");
            }
        }

        private PledgeResponse toResponse(PledgeResult result, PledgeResultBatch batch) {
            Receipt receipt = null;
            int proofIndex = result.getBatchProofIndex();
            if (result.hasMessageProof() && proofIndex >= 0 && proofIndex < batch.getBatchProofsCount()) {
                receipt = Receipt.newBuilder()
                        .setMessage(result.getMessageProof())
                        .setBatch(batch.getBatchProofs(proofIndex))
                        .build();
            }
            return new PledgeResponse(
                    result.getStatus(), result.getEscrow(), result.hasError() ? result.getError() : null, receipt);
        }

        private void handleResult(PendingPledge pledge, PledgeResponse response, long nowNanos) {
            ApiError error = response.error();
            if (error != null && CallErrors.shouldRetry(error, pledge.sendCount > 1)) {
                pledge.lastError = error;
                resendLater(pledge, nowNanos);
            } else if (error != null && response.receipt() == null) {
                fail(pledge, error, pledge.sendCount - 1);
            } else if (error != null || response.status() == PledgeStatus.PLEDGE_STATUS_WITHDRAWN) {
                completeAfterVerification(pledge, response);
            } else if (response.status() == PledgeStatus.PLEDGE_STATUS_PENDING) {
                pledge.provisionalResponse = response;
                resendLater(pledge, nowNanos);
            } else if (response.isAccepted()) {
                completeAfterVerification(pledge, response);
            } else {
                completeAsUnknown(
                        pledge,
                        ApiErrors.create(ErrorCode.ERROR_CODE_INTERNAL, "the result has status=" + response.status()));
            }
        }

        private void completeAfterVerification(PendingPledge pledge, PledgeResponse response) {
            ApiError refusal = response.error();
            Receipt receipt = response.receipt();
            var verification = refusal != null && receipt != null
                    ? client.verifyRefusal(pledge.request, refusal, receipt)
                    : client.verifyAcceptance(pledge.request, receipt);
            var unused = verification.whenComplete((ignored, failure) -> {
                if (failure == null) {
                    complete(pledge, response);
                } else {
                    completeAsUnknown(pledge, CallErrors.extractError(failure));
                }
            });
        }

        private void handleClose(ApiError error) {
            session = null;
            List<PendingPledge> unanswered = new ArrayList<>(inFlight.values());
            unsent.resetInFlightCounts();
            if (error.getRetryable()) {
                pool.reportFailure(channel);
                requeuePledges(unanswered);
                unsent.forEach(pledge -> pledge.lastError = error);
            } else if (error.getCode() == ErrorCode.ERROR_CODE_TOO_LARGE) {
                // The error follows the results of all earlier batches, and an oversized pledge is alone in its batch.
                if (!unanswered.isEmpty()) {
                    completeAsUnknown(unanswered.removeFirst(), error);
                }
                requeuePledges(unanswered);
            } else {
                // The call as a whole was refused, so its unanswered pledges may or may not have executed.
                for (PendingPledge pledge : unanswered) {
                    completeAsUnknown(pledge, error);
                }
                unsent.removeWhile(ignored -> true, pledge -> {
                    if (pledge.sendCount == 0) {
                        fail(pledge, error, 0);
                    } else {
                        completeAsUnknown(pledge, error);
                    }
                });
            }
            reconnectAtNanos =
                    System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Backoff.drawDelayMillis(++sessionFailureCount));
        }
    }
}
