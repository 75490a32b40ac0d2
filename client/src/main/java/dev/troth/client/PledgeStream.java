package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Submits pledges in batches over one streaming call, and resends the unanswered ones if its replica fails or is slow. Thread-safe.
 *
 * <p>Pledges execute in no guaranteed order, so wait for a pledge's response before sending its replacement. The
 * stream's own thread owns all retry state and completes the futures: a callback must not block it.
 */
public final class PledgeStream implements AutoCloseable {
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long CLOSE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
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

    private final ArrayDeque<PendingPledge> unsent = new ArrayDeque<>();
    private final Queue<PendingPledge> backingOff =
            new PriorityQueue<>(Comparator.comparingLong(pledge -> pledge.resendAtNanos));
    private final BatchPacer pacer = new BatchPacer(System.nanoTime());
    private final SessionEvents sessionEvents = new SessionEvents();
    /** The current session, and earlier ones that still await results. */
    private final List<PledgeSession> openSessions = new ArrayList<>();

    private @Nullable PledgeSession session;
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
        ApiError unverifiable = client.checkVerifiable(request.getRoundId());
        if (unverifiable != null) {
            return CompletableFuture.completedFuture(PledgeResponse.ofError(unverifiable));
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
                collectUnsent(nowNanos);
                expirePledges(nowNanos);
                retireSessions();
                sendBatches(nowNanos);
                awaitWork();
            }
        } finally {
            closed = true;
            openSessions.forEach(open -> open.cancel(unsent::add));
            failAll(unsent);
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
            LockSupport.parkNanos(pendingBytes.get() == 0 ? CLOSE_CHECK_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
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
        while (!unsent.isEmpty() && unsent.getFirst().isExpired(nowNanos)) {
            expire(unsent.removeFirst());
        }
        openSessions.forEach(open -> open.removeExpiredPledges(nowNanos, this::expire));
    }

    /** New pledges follow the pool's choice of replica. An earlier session ends when it has nothing left to answer. */
    private void retireSessions() {
        if (session != null && !session.channel.equals(pool.getCurrent())) {
            session = null;
        }
        for (var iterator = openSessions.iterator(); iterator.hasNext(); ) {
            PledgeSession open = iterator.next();
            if (!open.equals(session) && open.isDrained()) {
                open.cancel(unsent::add);
                iterator.remove();
            }
        }
    }

    private void sendBatches(long nowNanos) {
        boolean partialBatchAllowed = pacer.getRemainingNanos(nowNanos) == 0;
        while (hasSendablePledges(nowNanos)
                && (partialBatchAllowed || unsent.size() >= PledgeSession.MAX_BATCH_PLEDGES)) {
            if (session == null) {
                session = findOrOpenSession();
            } else {
                pacer.addBatch(nowNanos, session.sendBatch(unsent));
            }
        }
    }

    /** A second call to one replica would bypass its limit on a stream's unanswered pledges. */
    private PledgeSession findOrOpenSession() {
        for (PledgeSession open : openSessions) {
            if (open.channel.equals(pool.getCurrent())) {
                return open;
            }
        }
        openSessions.add(new PledgeSession(pool, token, sessionEvents));
        return openSessions.getLast();
    }

    private boolean hasSendablePledges(long nowNanos) {
        return !unsent.isEmpty() && nowNanos - reconnectAtNanos >= 0 && (session == null || session.isReady());
    }

    private void expire(PendingPledge pledge) {
        PledgeResponse provisional = pledge.provisionalResponse;
        if (provisional != null) {
            complete(pledge, provisional);
        } else {
            completeAsUnknown(pledge, CallErrors.createTimeoutError(timeout, pledge.lastError));
        }
    }

    private void resendLater(PendingPledge pledge) {
        long nowNanos = System.nanoTime();
        if (pledge.isExpired(nowNanos)) {
            expire(pledge);
            return;
        }
        resendCount.incrementAndGet();
        pledge.resendAtNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Backoff.drawDelayMillis(pledge.sendCount));
        backingOff.add(pledge);
    }

    private void failAll(Queue<PendingPledge> pledges) {
        for (PendingPledge pledge = pledges.poll(); pledge != null; pledge = pledges.poll()) {
            completeAsUnknown(pledge, CallErrors.createClosedError());
        }
    }

    /** Completes or resends {@code pledge}, or holds {@code error} until its other copies have results. */
    private void handleError(PendingPledge pledge, ApiError error) {
        pledge.lastError = error;
        pledge.heldRefusal = null;
        if (CallErrors.shouldRetry(error, pledge.earlierCopyMayExecute)) {
            resendLater(pledge);
        } else if (FinalRefusals.PLEDGE.isDefinite(error, pledge.earlierCopyMayExecute || pledge.openCopyCount > 0)) {
            complete(pledge, PledgeResponse.ofError(error));
        } else if (pledge.openCopyCount > 0) {
            pledge.heldRefusal = error;
        } else {
            completeAsUnknown(pledge, error);
        }
    }

    private void completeAsUnknown(PendingPledge pledge, ApiError cause) {
        complete(pledge, PledgeResponse.ofError(CallErrors.toUnknownResult(cause)));
    }

    private void complete(PendingPledge pledge, PledgeResponse response) {
        if (!pledge.decided) {
            pledge.decided = true;
            deliverResponse(pledge, response);
        }
    }

    private void completeAfterVerification(PendingPledge pledge, PledgeResponse response) {
        pledge.decided = true;
        var unused = client.verifyAcceptance(pledge.request, response.receipt())
                .whenComplete((verified, failure) -> deliverResponse(
                        pledge,
                        failure == null
                                ? response
                                : PledgeResponse.ofError(
                                        CallErrors.toUnknownResult(CallErrors.extractError(failure)))));
    }

    private void deliverResponse(PendingPledge pledge, PledgeResponse response) {
        pendingBytes.addAndGet(-pledge.getHeapBytes());
        pledge.response.complete(response);
    }

    private final class SessionEvents implements PledgeSession.Owner {
        @Override
        public void execute(Runnable event) {
            callEvents.add(event);
            LockSupport.unpark(thread);
        }

        @Override
        public void onResult(PendingPledge pledge, PledgeResponse response, boolean superseded) {
            sessionFailureCount = 0;
            pledge.openCopyCount--;
            if (pledge.decided) {
                return;
            }
            ApiError error = response.error();
            if (error == null ? response.status() == PledgeStatus.PLEDGE_STATUS_PENDING : !isFinal(error, response)) {
                handleInconclusiveResult(pledge, response, superseded);
            } else if (error != null || response.status() == PledgeStatus.PLEDGE_STATUS_WITHDRAWN) {
                complete(pledge, response);
            } else if (response.isAccepted()) {
                completeAfterVerification(pledge, response);
            } else {
                completeAsUnknown(
                        pledge,
                        ApiErrors.create(ErrorCode.ERROR_CODE_INTERNAL, "the result has status=" + response.status()));
            }
        }

        private static boolean isFinal(ApiError error, PledgeResponse response) {
            return FinalRefusals.PLEDGE.isDefinite(error, true)
                    || (!error.getRetryable() && response.receipt() != null);
        }

        /** Only the newest copy's result leads to a retry, so that a hedge does not double the retries. */
        private void handleInconclusiveResult(PendingPledge pledge, PledgeResponse response, boolean superseded) {
            ApiError error = response.error();
            pledge.earlierCopyMayExecute |= error == null || !FinalRefusals.isRefusal(error);
            if (error == null) {
                pledge.provisionalResponse = response;
            }
            ApiError newestError = superseded ? pledge.heldRefusal : error;
            if (newestError != null) {
                handleError(pledge, newestError);
            } else if (!superseded) {
                resendLater(pledge);
            }
        }

        @Override
        public void onHedge(List<PendingPledge> pledges) {
            resendFirst(pledges);
        }

        private void resendFirst(List<PendingPledge> pledges) {
            resendCount.addAndGet(pledges.size());
            pledges.reversed().forEach(unsent::addFirst);
        }

        @Override
        public void onClose(PledgeSession closedSession, ApiError error, List<PendingPledge> unanswered) {
            openSessions.remove(closedSession);
            for (PendingPledge pledge : unanswered) {
                pledge.openCopyCount--;
                pledge.earlierCopyMayExecute = true;
            }
            if (error.getRetryable()) {
                resendFirst(unanswered);
            } else {
                // The call as a whole was refused, so its unanswered pledges may or may not have executed.
                unanswered.forEach(pledge -> completeAsUnknown(pledge, error));
            }
            if (closedSession.equals(session)) {
                session = null;
                handleCurrentSessionFailure(closedSession.channel, error);
            }
        }

        private void handleCurrentSessionFailure(ReplicaChannel channel, ApiError error) {
            if (error.getRetryable()) {
                pool.reportFailure(channel);
                unsent.forEach(pledge -> pledge.lastError = error);
            } else {
                while (error.getCode() != ErrorCode.ERROR_CODE_TOO_LARGE && !unsent.isEmpty()) {
                    handleError(unsent.removeFirst(), error);
                }
            }
            reconnectAtNanos =
                    System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Backoff.drawDelayMillis(++sessionFailureCount));
        }
    }
}
