package dev.troth.node.peer;

/** The settings that depend on the federation's size, because the number of streams grows with its square. */
record LinkSettings(int organizationCount) {
    /** How often a receiver renews a subscription. */
    static final long RENEWAL_INTERVAL_MILLIS = 2_000;

    /** No timeout for silence grows beyond this, after which the network closes a connection anyway. */
    static final long MAX_SILENCE_MILLIS = 30_000;

    /** How long a sender delays nothing after a request to flush. It covers a serving replica that is a few blocks behind. */
    static final long FLUSH_DURATION_NANOS = 100_000_000;

    /** Returns 100 ms for up to 25 organizations, rising to 250 ms. */
    long getHeartbeatIntervalMillis() {
        return Math.clamp(4L * organizationCount, 100, 250);
    }

    /** Returns the longest delay of a batch that is not urgent: 10 ms for 4 organizations, 500 ms for 60, and at
     * most 1 s, which a pledge's wait for its round's announcement outlasts. */
    long getBatchingIntervalMillis() {
        return Math.clamp(10 + (organizationCount - 4) * 490L / 56, 10, 1_000);
    }

    /** Returns the bytes that one stream may have in flight or waiting for a block. All windows total about 64 MiB. */
    long getWindowBytes() {
        return Math.clamp((64L << 20) / organizationCount, 512 << 10, 8 << 20);
    }
}
