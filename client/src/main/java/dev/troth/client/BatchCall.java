package dev.troth.client;

import com.google.protobuf.Message;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends any number of items in batches, until each has a definite result, or none has got one for the client's timeout.
 * Python's {@code _batch.py} is the same.
 */
final class BatchCall<I extends Message, T, Q, R> {
    private static final int MAX_BATCH_SIZE = 1_000;
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_CONCURRENT_BATCHES = 4;
    private static final int MAX_CONCURRENT_SINGLES = 256;

    /** These refusals of a whole batch may concern only one item. */
    private static final Set<ErrorCode> FALLBACK_CODES =
            Set.of(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, ErrorCode.ERROR_CODE_TOO_LARGE);

    /** One thread at a time uses it. */
    private final class Item {
        final I request;

        @Nullable
        BatchResult<T> result;

        @Nullable
        ApiError lastError;

        boolean mayHaveExecuted;
        boolean needsSingleCall;

        Item(I request) {
            this.request = request;
        }
    }

    private final ReplicaPool pool;
    private final String token;
    private final Duration timeout;
    private final BatchMethod<I, T, Q, R> method;
    private volatile long deadlineNanos;

    BatchCall(ReplicaPool pool, String token, Duration timeout, BatchMethod<I, T, Q, R> method) {
        this.pool = pool;
        this.token = token;
        this.timeout = timeout;
        this.method = method;
    }

    /** Blocks, and returns the results in the order of {@code requests}. */
    List<BatchResult<T>> sendItems(List<I> requests) {
        List<Item> items = requests.stream().map(request -> new Item(request)).toList();
        extendDeadline();
        List<Item> unfinished = items;
        for (int passCount = 0; !unfinished.isEmpty() && !hasEnded(); passCount++) {
            if (passCount > 0) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Backoff.drawDelayMillis(passCount)));
            }
            runConcurrently(this::sendBatch, splitItems(unfinished), MAX_CONCURRENT_BATCHES);
            runConcurrently(
                    this::sendSingle,
                    unfinished.stream().filter(item -> item.needsSingleCall).toList(),
                    MAX_CONCURRENT_SINGLES);
            unfinished = unfinished.stream().filter(item -> item.result == null).toList();
        }
        for (Item item : unfinished) {
            failItem(
                    item,
                    new ApiException(
                            pool.isClosed()
                                    ? CallErrors.createClosedError()
                                    : CallErrors.createTimeoutError(timeout, item.lastError)));
        }
        return items.stream().map(item -> Objects.requireNonNull(item.result)).toList();
    }

    private void extendDeadline() {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    private boolean hasEnded() {
        return pool.isClosed() || System.nanoTime() - deadlineNanos >= 0;
    }

    private List<List<Item>> splitItems(List<Item> items) {
        List<List<Item>> batches = new ArrayList<>();
        int batchBytes = 0;
        for (Item item : items) {
            if (!item.needsSingleCall) {
                int itemBytes = item.request.getSerializedSize();
                if (batches.isEmpty()
                        || batches.getLast().size() == MAX_BATCH_SIZE
                        || batchBytes + itemBytes > MAX_BATCH_BYTES) {
                    batches.add(new ArrayList<>());
                    batchBytes = 0;
                }
                batches.getLast().add(item);
                batchBytes += itemBytes;
            }
        }
        return batches;
    }

    private void sendBatch(List<Item> items) {
        List<I> requests = items.stream().map(item -> item.request).toList();
        Q request = method.createRequest().apply(requests);
        var call = new RetryingCall<>(
                pool,
                token,
                method.descriptor(),
                () -> request,
                RetryingCall.Policy.<R>forBatch(method.isWrite(), Duration.ofNanos(deadlineNanos - System.nanoTime())));
        List<BatchResult<T>> results;
        try {
            results = method.listResults()
                    .apply(requests, TrothClient.await(call.start()).getFirst());
        } catch (ApiException failure) {
            // Release 0.5.0 has no batches.
            boolean needsSingleCalls = failure instanceof UnimplementedMethodException
                    || FALLBACK_CODES.contains(failure.getError().getCode());
            for (Item item : items) {
                item.mayHaveExecuted |= call.mayEarlierCopyExecute();
                item.needsSingleCall = needsSingleCalls;
                if (!needsSingleCalls) {
                    applyFailure(item, failure);
                }
            }
            return;
        }
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            item.mayHaveExecuted |= call.mayEarlierCopyExecute();
            ApiException failure = results.get(index).failure();
            if (failure == null) {
                item.result = results.get(index);
            } else {
                applyFailure(item, failure);
            }
        }
        if (items.stream().anyMatch(item -> item.result != null)) {
            extendDeadline();
        }
    }

    private void sendSingle(Item item) {
        try {
            item.result = BatchResult.ofValue(method.sendSingle().apply(item.request));
        } catch (ApiException failure) {
            failItem(item, failure);
            if (failure.getError().getRetryable()) {
                return;
            }
        }
        extendDeadline();
    }

    private void applyFailure(Item item, ApiException failure) {
        if (failure.getError().getRetryable() && !(failure instanceof InvalidReceiptException)) {
            item.lastError = failure.getError();
            item.mayHaveExecuted = method.isWrite();
        } else {
            failItem(item, failure);
        }
    }

    private void failItem(Item item, ApiException failure) {
        boolean isUnknown = method.isWrite()
                && !(failure instanceof UnknownResultException)
                && !FinalRefusals.NONE.isDefinite(failure.getError(), item.mayHaveExecuted);
        item.result = BatchResult.ofFailure(isUnknown ? new UnknownResultException(failure.getError()) : failure);
    }

    /** The calling thread takes part. No task begins after the call has ended. */
    private <A> void runConcurrently(Consumer<A> task, List<A> arguments, int threadCount) {
        Queue<A> queue = new ConcurrentLinkedQueue<>(arguments);
        Runnable drainQueue = () -> {
            for (A argument = queue.poll(); argument != null && !hasEnded(); argument = queue.poll()) {
                task.accept(argument);
            }
        };
        List<CompletableFuture<Void>> others = IntStream.range(1, Math.min(threadCount, arguments.size()))
                .mapToObj(ignored -> CompletableFuture.runAsync(drainQueue, Thread::startVirtualThread))
                .toList();
        drainQueue.run();
        others.forEach(CompletableFuture::join);
    }
}
