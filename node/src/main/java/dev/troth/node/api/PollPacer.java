package dev.troth.node.api;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Limits how many long polls of the round feed a replica answers each second. Unpaced, each update costs a response and a
 * request for every reader. A poll that waits here collects further updates, so the cost is bounded and only the delay grows
 * with the readers. Topics take turns, and so does each token that has several polls here. Use it on its executor.
 */
final class PollPacer {
    static final int POLLS_PER_SECOND = 2_000;
    static final int MAX_BURST_COUNT = 200;

    private static final long NANOS_PER_POLL = Duration.ofSeconds(1).toNanos() / POLLS_PER_SECOND;
    private static final Duration RELEASE_INTERVAL = Duration.ofMillis(10);

    /** A poll that times out or ends leaves its entry behind, which does not retain it. */
    private record Entry(String waitKey, String tokenName, boolean isFirstOfToken) {}

    private final LongSupplier nanoClock;
    private final SerialExecutor executor;
    private final WaitRegistry waiters;
    private final FairQueue<Entry> queue = new FairQueue<>();
    private final Set<String> queuedTokenNames = new HashSet<>();
    private long nextReleaseNanos;
    private long entryCount;

    PollPacer(LongSupplier nanoClock, SerialExecutor executor, WaitRegistry waiters) {
        this.nanoClock = nanoClock;
        this.executor = executor;
        this.waiters = waiters;
        nextReleaseNanos = nanoClock.getAsLong() - MAX_BURST_COUNT * NANOS_PER_POLL;
    }

    /** Returns whether a poll may be answered now, and then counts it. */
    boolean tryAcquirePermit() {
        return queue.isEmpty() && trySpendCredit();
    }

    /** Queues a poll that has no permit. Returns the key of {@code waiters} that is signalled when it gets one. */
    String enqueuePoll(String topicKey, String tokenName) {
        if (queue.isEmpty()) {
            executor.schedule(RELEASE_INTERVAL, this::releasePolls);
        }
        // Only a topic's key has a space.
        var entry = new Entry(Long.toString(entryCount++), tokenName, queuedTokenNames.add(tokenName));
        queue.addElement(entry.isFirstOfToken() ? topicKey : tokenName, entry);
        return entry.waitKey();
    }

    private void releasePolls() {
        while (!queue.isEmpty() && trySpendCredit()) {
            Entry entry = queue.removeNext(_ -> false);
            if (entry.isFirstOfToken()) {
                queuedTokenNames.remove(entry.tokenName());
            }
            if (waiters.hasWaiter(entry.waitKey())) {
                waiters.signal(entry.waitKey());
            } else {
                nextReleaseNanos -= NANOS_PER_POLL;
            }
        }
        if (!queue.isEmpty()) {
            executor.schedule(RELEASE_INTERVAL, this::releasePolls);
        }
    }

    private boolean trySpendCredit() {
        long nowNanos = nanoClock.getAsLong();
        long creditNanos = Math.min(nowNanos - nextReleaseNanos, MAX_BURST_COUNT * NANOS_PER_POLL);
        if (creditNanos < NANOS_PER_POLL) {
            return false;
        }
        nextReleaseNanos = nowNanos - creditNanos + NANOS_PER_POLL;
        return true;
    }
}
