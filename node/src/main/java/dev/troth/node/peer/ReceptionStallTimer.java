package dev.troth.node.peer;

/** Measures for how long received input has made no progress. The duration is a sum of ticks, so a pause does not count. */
final class ReceptionStallTimer {
    /** Half of the 30 s for which a leader logs pledges behind a long block. Each of those holds its capacity meanwhile. */
    private static final long TIMEOUT_MILLIS = 15_000;

    private long lastPosition;
    private long stalledMillis;

    /** Any change of {@code position} is progress. */
    void onTick(long elapsedMillis, long position, boolean isWaiting) {
        stalledMillis = isWaiting && position == lastPosition ? stalledMillis + elapsedMillis : 0;
        lastPosition = position;
    }

    boolean hasExpired() {
        return stalledMillis >= TIMEOUT_MILLIS;
    }
}
