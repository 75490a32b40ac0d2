package dev.troth.node.api;

import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the unary pledges that await each home's answer to what that home has answered in the last {@link
 * #TARGET_LATENCY}. Without a limit, an overload queues them in logs and streams until all are late. Thread-safe.
 *
 * <p>The excess waits here at no cost, and is refused only after {@link #MAX_WAIT}, because a client may retry a refusal
 * at once. Tokens take turns, and each token's newest pledge goes first. See journal/overload.md.
 */
final class PledgeLimiter {
    /** Covers a stampede's pledges during a failover, when nothing is answered. */
    static final int MIN_LIMIT = 1_024;

    static final Duration MAX_WAIT = Duration.ofSeconds(1);
    private static final Duration TARGET_LATENCY = Duration.ofMillis(250);
    private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(50);

    private record WaitingCall(long expiryNanos, BooleanSupplier start, Consumer<ApiError> onRefusal) {}

    private static final class Home {
        /** In the order of their turns. No queue is empty. */
        final SequencedMap<String, Deque<WaitingCall>> queuesByToken = new LinkedHashMap<>();

        int startedCount;

        /** Decays exponentially, with the time constant {@link #TARGET_LATENCY}. */
        double recentAnswerCount;

        long lastAnswerNanos;

        Home(long nowNanos) {
            lastAnswerNanos = nowNanos;
        }

        boolean hasCapacity() {
            return startedCount < Math.max(MIN_LIMIT, recentAnswerCount);
        }
    }

    private final LongSupplier nanoClock;
    private final SerialExecutor executor;

    // Guarded by this.
    /** Only those with a started call, because the ids are not validated. */
    private final Map<String, Home> homes = new LinkedHashMap<>();

    private boolean expiryScheduled;
    private long refusedCount;

    PledgeLimiter(LongSupplier nanoClock, SerialExecutor executor) {
        this.nanoClock = nanoClock;
        this.executor = executor;
    }

    /**
     * Calls one of the two callbacks, now or later.
     *
     * @param start returns false if the caller has gone; otherwise {@link #finishCall} must follow
     */
    void startCall(String homeId, String tokenName, BooleanSupplier start, Consumer<ApiError> onRefusal) {
        synchronized (this) {
            Home home = homes.computeIfAbsent(homeId, _ -> new Home(nanoClock.getAsLong()));
            if (!home.hasCapacity() || !home.queuesByToken.isEmpty()) {
                home.queuesByToken
                        .computeIfAbsent(tokenName, _ -> new ArrayDeque<>())
                        .addLast(new WaitingCall(nanoClock.getAsLong() + MAX_WAIT.toNanos(), start, onRefusal));
                scheduleExpiry();
                return;
            }
            home.startedCount++;
        }
        if (!start.getAsBoolean()) {
            finishCall(homeId);
        }
    }

    void finishCall(String homeId) {
        recordAnswer(homeId);
        WaitingCall next = takeNextCall(homeId, 1);
        while (next != null) {
            next = takeNextCall(homeId, next.start().getAsBoolean() ? 0 : 1);
        }
    }

    synchronized long getRefusedCount() {
        return refusedCount;
    }

    private synchronized void recordAnswer(String homeId) {
        Home home = Objects.requireNonNull(homes.get(homeId));
        long nowNanos = nanoClock.getAsLong();
        double elapsedNanos = (double) (nowNanos - home.lastAnswerNanos);
        home.recentAnswerCount = 1 + home.recentAnswerCount * StrictMath.exp(-elapsedNanos / TARGET_LATENCY.toNanos());
        home.lastAnswerNanos = nowNanos;
    }

    /** Ends {@code endedCount} calls, and counts the returned one as started. */
    private synchronized @Nullable WaitingCall takeNextCall(String homeId, int endedCount) {
        Home home = homes.get(homeId);
        if (home == null) {
            return null;
        }
        home.startedCount -= endedCount;
        if (home.queuesByToken.isEmpty() || !home.hasCapacity()) {
            if (home.startedCount == 0) {
                homes.remove(homeId);
            }
            return null;
        }
        Map.Entry<String, Deque<WaitingCall>> turn = home.queuesByToken.pollFirstEntry();
        WaitingCall call = turn.getValue().removeLast();
        if (!turn.getValue().isEmpty()) {
            home.queuesByToken.putLast(turn.getKey(), turn.getValue());
        }
        home.startedCount++;
        return call;
    }

    private void scheduleExpiry() {
        if (!expiryScheduled) {
            expiryScheduled = true;
            executor.schedule(EXPIRY_INTERVAL, () -> {
                ApiError error = ApiErrors.create(
                        ErrorCode.ERROR_CODE_OVERLOADED,
                        "pledges arrive faster than the round's home answers them; this request held nothing");
                takeExpiredCalls().forEach(call -> call.onRefusal().accept(error));
            });
        }
    }

    private synchronized List<WaitingCall> takeExpiredCalls() {
        expiryScheduled = false;
        long nowNanos = nanoClock.getAsLong();
        List<WaitingCall> expired = new ArrayList<>();
        for (Home home : homes.values()) {
            for (Deque<WaitingCall> queue : home.queuesByToken.values()) {
                while (!queue.isEmpty() && nowNanos - queue.getFirst().expiryNanos() >= 0) {
                    expired.add(queue.removeFirst());
                }
            }
            home.queuesByToken.values().removeIf(Deque::isEmpty);
            if (!home.queuesByToken.isEmpty()) {
                scheduleExpiry();
            }
        }
        refusedCount += expired.size();
        return expired;
    }
}
