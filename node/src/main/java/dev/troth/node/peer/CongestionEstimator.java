package dev.troth.node.peer;

/**
 * Estimates how much longer than usual one stream's route may be silent and still work. A congested link delivers in
 * bursts, and leaving it discards the slice that is in transit. The margin is 0 while slices arrive promptly.
 */
final class CongestionEstimator {
    private static final long CONGESTED_MARGIN_MILLIS = 500;
    private static final long MIN_BACKOFF_MILLIS = 100;
    /** The most that a transfer adds by its duration alone. */
    private static final long MAX_DURATION_MARGIN_MILLIS = 3_000;

    private static final long MAX_SHARED_MARGIN_MILLIS = 10_000;

    private long marginMillis;
    /** For a stream that waits behind another stream's transfer. It does not make this one congested. */
    private long sharedMarginMillis;

    long getMarginMillis() {
        return Math.max(marginMillis, sharedMarginMillis);
    }

    boolean hasSharedBottleneck() {
        return sharedMarginMillis > 0;
    }

    /** Call it when the stream resumes after {@code gapMillis}, while another stream is congested. */
    void onSharedStall(long gapMillis) {
        sharedMarginMillis = Math.min(2 * (sharedMarginMillis + gapMillis), MAX_SHARED_MARGIN_MILLIS);
    }

    /** Call it on every tick on which no stream is congested. */
    void clearSharedMargin() {
        sharedMarginMillis = 0;
    }

    boolean isCongested() {
        return marginMillis >= CONGESTED_MARGIN_MILLIS;
    }

    /** Call it when an incomplete transfer continues after {@code gapMillis}. */
    void onTransferProgress(long gapMillis) {
        raiseMargin(Math.max(4 * gapMillis, Math.min(marginMillis + 2 * gapMillis, MAX_DURATION_MARGIN_MILLIS)));
    }

    /** Call it when the stream leaves a route that may still have been delivering. */
    void onTransferAbandoned() {
        raiseMargin(Math.max(MIN_BACKOFF_MILLIS, 4 * marginMillis));
    }

    /** Call it at most once per tick, if a heartbeat has arrived outside a transfer. */
    void onIdle() {
        marginMillis = marginMillis * 7 / 8;
    }

    private void raiseMargin(long millis) {
        marginMillis = Math.clamp(millis, marginMillis, LinkSettings.MAX_SILENCE_MILLIS);
    }
}
