package dev.troth.node.api;

import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.SerialExecutor.ScheduledTask;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests that wait for a certified event about some key. Except for the methods that return a future, use it on its executor. */
final class WaitRegistry {
    private final Environment environment;
    private final SerialExecutor executor;
    private final Map<String, Set<Waiter>> waitersByKey = new HashMap<>();

    /** Runs one of its callbacks, once. */
    final class Waiter {
        private final Collection<String> keys;
        private final Runnable onSignal;
        private final ScheduledTask timer;

        private Waiter(Collection<String> keys, Duration timeout, Runnable onSignal, Runnable onTimeout) {
            this.keys = keys;
            this.onSignal = onSignal;
            this.timer = executor.schedule(timeout, () -> {
                unregister();
                onTimeout.run();
            });
        }

        void cancel() {
            timer.cancel();
            unregister();
        }

        private void unregister() {
            for (String key : keys) {
                Set<Waiter> waiters = waitersByKey.get(key);
                if (waiters != null && waiters.remove(this) && waiters.isEmpty()) {
                    waitersByKey.remove(key);
                }
            }
        }
    }

    WaitRegistry(Environment environment, SerialExecutor executor) {
        this.environment = environment;
        this.executor = executor;
    }

    /** {@code deadlineNanos} is on the monotonic clock. */
    Waiter register(Collection<String> keys, long deadlineNanos, Runnable onSignal, Runnable onTimeout) {
        Duration timeout = Duration.ofNanos(Math.max(0, deadlineNanos - environment.getMonotonicNanos()));
        Waiter waiter = new Waiter(keys, timeout, onSignal, onTimeout);
        for (String key : keys) {
            waitersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(waiter);
        }
        return waiter;
    }

    boolean isEmpty() {
        return waitersByKey.isEmpty();
    }

    boolean hasWaiter(String key) {
        return waitersByKey.containsKey(key);
    }

    void signal(String key) {
        Set<Waiter> waiters = waitersByKey.remove(key);
        if (waiters != null) {
            for (Waiter waiter : waiters) {
                waiter.cancel();
                waiter.onSignal.run();
            }
        }
    }

    /**
     * Evaluates {@code condition} now and after each signal, until it holds or {@code timeout} elapses. The result
     * fails if {@code callEnded} completes first.
     */
    CompletableFuture<Boolean> waitUntil(
            Collection<String> keys,
            Duration timeout,
            CompletionStage<?> callEnded,
            Supplier<CompletableFuture<Boolean>> condition) {
        return startWait(new ConditionWait(keys, timeout, condition, /* isSignalConclusive= */ false), callEnded);
    }

    /**
     * As {@link #waitUntil}, for a condition that every signal implies. Only the race with an earlier event needs {@code
     * condition}, so waking thousands of waiters evaluates nothing.
     */
    CompletableFuture<Boolean> waitForSignal(
            Collection<String> keys,
            Duration timeout,
            CompletionStage<?> callEnded,
            Supplier<CompletableFuture<Boolean>> condition) {
        return startWait(new ConditionWait(keys, timeout, condition, /* isSignalConclusive= */ true), callEnded);
    }

    private CompletableFuture<Boolean> startWait(ConditionWait wait, CompletionStage<?> callEnded) {
        executor.execute(wait::evaluate);
        Futures.runFinally(wait.result, () -> executor.execute(wait::cancelWaiter));
        Futures.runFinally(callEnded, () -> wait.result.completeExceptionally(new ApiException(Futures.CANCELLED)));
        return wait.result;
    }

    private final class ConditionWait {
        private final CompletableFuture<Boolean> result = new CompletableFuture<>();
        private final Collection<String> keys;
        private final long deadlineNanos;
        private final Supplier<CompletableFuture<Boolean>> condition;
        private final boolean isSignalConclusive;
        private @Nullable Waiter waiter;

        ConditionWait(
                Collection<String> keys,
                Duration timeout,
                Supplier<CompletableFuture<Boolean>> condition,
                boolean isSignalConclusive) {
            this.keys = keys;
            this.deadlineNanos = environment.getMonotonicNanos() + timeout.toNanos();
            this.isSignalConclusive = isSignalConclusive;
            this.condition = condition;
        }

        void evaluate() {
            if (result.isDone()) {
                return;
            }
            // Registering first means that an event cannot fall between the evaluation and the wait.
            Runnable onSignal = isSignalConclusive ? () -> result.complete(true) : this::evaluate;
            waiter = register(keys, deadlineNanos, onSignal, () -> result.complete(false));
            Futures.onCompletion(
                    Futures.call(condition),
                    holds -> {
                        if (holds) {
                            result.complete(true);
                        }
                    },
                    error -> result.completeExceptionally(new ApiException(error)));
        }

        void cancelWaiter() {
            if (waiter != null) {
                waiter.cancel();
            }
        }
    }
}
