package dev.troth.node.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troth.proto.ClockReading;
import java.util.OptionalLong;

/**
 * Another replica's clocks, read at some instant between the request and the reply. An estimate is the possible value
 * nearest to {@code referenceMillis}, so network delay alone never looks like skew.
 */
record ClockSample(ClockReading reading, long requestNanos, long replyNanos) {
    long estimateWallMillis(long nowNanos, long referenceMillis) {
        return estimateMillis(reading.getWallMillis(), nowNanos, referenceMillis);
    }

    OptionalLong estimateGroupMillis(long nowNanos, long referenceMillis) {
        return reading.hasGroupMillis()
                ? OptionalLong.of(estimateMillis(reading.getGroupMillis(), nowNanos, referenceMillis))
                : OptionalLong.empty();
    }

    private long estimateMillis(long readMillis, long nowNanos, long referenceMillis) {
        long earliest = readMillis + NANOSECONDS.toMillis(nowNanos - replyNanos);
        // Each of the two terms was rounded down by less than a millisecond.
        long latest = readMillis + NANOSECONDS.toMillis(nowNanos - requestNanos) + 1;
        return Math.clamp(referenceMillis, earliest, latest);
    }
}
