package dev.troth.client.failover;

/**
 * Limits hedges to a tenth of the requests, plus one a second. All calls of a slow replica are hedged at once, so the
 * balance may become negative; the next hedge then waits until it is positive again. Thread-safe.
 */
public final class HedgeBudget {
    private static final double HEDGES_PER_REQUEST = 0.1;
    private static final double HEDGES_PER_SECOND = 1;
    private static final double INITIAL_BALANCE = 10;
    private static final double MAX_BALANCE = 2_000;

    private double balance = INITIAL_BALANCE;
    private long refilledAtNanos;

    HedgeBudget(long nowNanos) {
        refilledAtNanos = nowNanos;
    }

    /** {@code requestCount} excludes retries and hedges. */
    public synchronized void recordRequests(int requestCount) {
        addToBalance(requestCount * HEDGES_PER_REQUEST);
    }

    public synchronized void recordHedges(int hedgeCount) {
        addToBalance(-hedgeCount);
    }

    synchronized boolean isAvailable(long nowNanos) {
        addToBalance((nowNanos - refilledAtNanos) / 1e9 * HEDGES_PER_SECOND);
        refilledAtNanos = nowNanos;
        return balance > 0;
    }

    private void addToBalance(double amount) {
        balance = Math.min(MAX_BALANCE, balance + amount);
    }
}
