package dev.troth.node.peer;

/** Measures for how long received input has made no progress. The duration is a sum of ticks, so a pause does not count. */
final class ReceptionStallTimer {
    /** Half of the 30 s for which a leader logs pledges behind a long block. Each of those holds its capacity meanwhile. */
    private static final long TIMEOUT_MILLIS = 15_000;

    private long lastPosition;
    private long stalledMillis;
    private long unconfirmedMillis;

    /** Any change of {@code position} is progress. */
    void onTick(long elapsedMillis, long position, boolean isWaiting) {
        boolean isStalled = isWaiting && position == lastPosition;
        stalledMillis = isStalled ? stalledMillis + elapsedMillis : 0;
        unconfirmedMillis = isStalled ? unconfirmedMillis : 0;
        lastPosition = position;
    }

    /** As {@link #onTick}, but {@code isWaiting} may be outdated, so the time counts only after {@link #confirmStall}. */
    void onUnconfirmedTick(long elapsedMillis, long position, boolean isWaiting) {
        unconfirmedMillis += elapsedMillis;
        onTick(0, position, isWaiting);
    }

    void confirmStall() {
        stalledMillis += unconfirmedMillis;
        unconfirmedMillis = 0;
    }

    boolean hasExpired() {
        return stalledMillis >= TIMEOUT_MILLIS;
    }
}
