package dev.troth.client;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter. The cap is low so that service resumes soon after an election. */
final class Backoff {
    private static final long FIRST_DELAY_MILLIS = 10;
    private static final long MAX_DELAY_MILLIS = 200;

    private Backoff() {}

    static long drawDelayMillis(int failureCount) {
        long limit = Math.min(MAX_DELAY_MILLIS, FIRST_DELAY_MILLIS << Math.clamp(failureCount - 1L, 0, 10));
        return ThreadLocalRandom.current().nextLong(limit / 2, limit + 1);
    }
}
