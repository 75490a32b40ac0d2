package dev.troth.node.peer;

/** Measures for how long received input has made no progress. The duration is a sum of ticks, so a pause does not count. */
final class ReceptionStallTimer {
    /** A pledge counts if it is logged behind a long block, and a leader logs 10 s of blocks behind one. */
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
