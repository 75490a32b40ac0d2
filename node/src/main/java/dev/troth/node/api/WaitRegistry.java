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
import java.util.function.Supplier;

/** Requests that wait for a certified event about some key. Except for {@link #waitUntil}, use it on its executor. */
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

        private void cancel() {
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

    void signal(String key) {
        Set<Waiter> waiters = waitersByKey.remove(key);
        if (waiters != null) {
            for (Waiter waiter : waiters) {
                waiter.cancel();
                waiter.onSignal.run();
            }
        }
    }

    /** Evaluates {@code condition} now and after each signal, until it holds or {@code timeout} elapses. */
    CompletableFuture<Boolean> waitUntil(
            Collection<String> keys, Duration timeout, Supplier<CompletableFuture<Boolean>> condition) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        long deadlineNanos = environment.getMonotonicNanos() + timeout.toNanos();
        executor.execute(() -> evaluate(keys, deadlineNanos, condition, result));
        return result;
    }

    private void evaluate(
            Collection<String> keys,
            long deadlineNanos,
            Supplier<CompletableFuture<Boolean>> condition,
            CompletableFuture<Boolean> result) {
        if (result.isDone()) {
            return;
        }
        // Registering first means that an event cannot fall between the evaluation and the wait.
        Waiter waiter = register(
                keys,
                deadlineNanos,
                () -> evaluate(keys, deadlineNanos, condition, result),
                () -> result.complete(false));
        Futures.runFinally(result, () -> executor.execute(waiter::cancel));
        Futures.onCompletion(
                Futures.call(condition),
                holds -> {
                    if (holds) {
                        result.complete(true);
                    }
                },
                error -> result.completeExceptionally(new ApiException(error)));
    }
}
