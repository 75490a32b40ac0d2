package dev.troth.node.group;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Times a link's heartbeats, which are answered in order. Any thread may call {@link #getRoundTrip}. */
final class RoundTripMeter {
    /** More than can be unanswered on a fast link, so that one pause of either process never delays them all. */
    private static final int SAMPLE_COUNT = 8;

    /** No link connects over a longer round trip, so that is the queue of a narrow one, which the progress notices cover. */
    private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(10);

    private final LongSupplier nanoClock;
    private final Deque<Long> sendTimesNanos = new ArrayDeque<>();
    private final Deque<Duration> samples = new ArrayDeque<>();
    private volatile Duration roundTrip = Duration.ZERO;

    RoundTripMeter(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns the shortest of the last samples, or zero before the first. */
    Duration getRoundTrip() {
        return roundTrip;
    }

    void recordRequest() {
        sendTimesNanos.add(nanoClock.getAsLong());
    }

    void recordReply() {
        Long sendNanos = sendTimesNanos.poll();
        if (sendNanos == null) {
            return;
        }
        samples.add(Duration.ofNanos(Math.clamp(nanoClock.getAsLong() - sendNanos, 0, MAX_ROUND_TRIP.toNanos())));
        if (samples.size() > SAMPLE_COUNT) {
            samples.remove();
        }
        roundTrip = Collections.min(samples);
    }

    /** Call it when the connection closes. */
    void discardRequests() {
        sendTimesNanos.clear();
    }
}
