package dev.troth.node.peer;

/** The settings that depend on the federation's size, because the number of streams grows with its square. */
record LinkSettings(int organizationCount, boolean isHostCrowded) {
    /** How often a receiver renews a subscription. */
    static final long RENEWAL_INTERVAL_MILLIS = 2_000;

    /** No timeout for silence grows beyond this, after which the network closes a connection anyway. */
    static final long MAX_SILENCE_MILLIS = 30_000;

    /** How long a sender delays nothing after a request to flush. It covers a serving replica that is a few blocks behind. */
    static final long FLUSH_DURATION_NANOS = 100_000_000;

    /** A pledge's wait for its round's announcement outlasts this. */
    private static final long MAX_BACKGROUND_DELAY_MILLIS = 1_000;

    /** With fewer, the batching interval is so short that another input rarely arrives within half of it. */
    private static final int MIN_DEFERRING_ORGANIZATION_COUNT = 16;

    /** Returns 100 ms for up to 25 organizations, rising to 250 ms. */
    long getHeartbeatIntervalMillis() {
        return Math.clamp(4L * organizationCount, 100, 250);
    }

    /** Returns how long a sender delays a batch that is not urgent: 10 ms for 4 organizations, and 500 ms for 60. */
    long getBatchingIntervalMillis() {
        if (isHostCrowded && organizationCount >= MIN_DEFERRING_ORGANIZATION_COUNT) {
            return MAX_BACKGROUND_DELAY_MILLIS;
        }
        return Math.clamp(10 + (organizationCount - 4) * 490L / 56, 10, MAX_BACKGROUND_DELAY_MILLIS);
    }

    /** Returns how long its receiver then waits for another input to start a block: 250 ms for 60 organizations. */
    long getDeferralMillis() {
        long batchingMillis = getBatchingIntervalMillis();
        return organizationCount < MIN_DEFERRING_ORGANIZATION_COUNT
                ? 0
                : Math.min(batchingMillis / 2, MAX_BACKGROUND_DELAY_MILLIS - batchingMillis);
    }

    /** Returns the bytes that one stream may have in flight or waiting for a block. All windows total about 64 MiB. */
    long getWindowBytes() {
        return Math.clamp((64L << 20) / organizationCount, 512 << 10, 8 << 20);
    }
}
