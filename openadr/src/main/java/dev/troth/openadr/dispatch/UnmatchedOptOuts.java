package dev.troth.openadr.dispatch;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The optOuts whose event id or number the {@link DistributionFile} lacks. Only a read of the log shows which effects they
 * denote. Not thread-safe.
 */
final class UnmatchedOptOuts {
    // These bound what a faulty VEN can add to the file during an outage. No event has a longer id.
    private static final int MAX_COUNT = 1000;
    private static final int MAX_ID_LENGTH = 512;

    private final Map<Opt, Supplier<Instant>> arrivalTimes = new LinkedHashMap<>();
    /** A declined event is no longer current, so the reply to its optOut needs the match. */
    private final Map<Opt, Event> matchedEvents = new HashMap<>();

    void addOptOut(Opt optOut, Supplier<Instant> arrivalTime) {
        if (arrivalTimes.size() < MAX_COUNT && optOut.eventId().length() <= MAX_ID_LENGTH) {
            arrivalTimes.putIfAbsent(optOut, arrivalTime);
        }
    }

    boolean isEmpty() {
        return arrivalTimes.isEmpty();
    }

    Map<Opt, Instant> getArrivalTimes() {
        return new LinkedHashMap<>(Maps.transformValues(arrivalTimes, Supplier::get));
    }

    /** Removes every optOut. Returns the events that {@code matcher} finds for them, each with the time of arrival. */
    Map<Event, Supplier<Instant>> matchEvents(BiFunction<Opt, Instant, Optional<Event>> matcher, Instant now) {
        matchedEvents.values().removeIf(event -> !event.getEnd().isAfter(now));
        Map<Event, Supplier<Instant>> matches = new LinkedHashMap<>();
        arrivalTimes.forEach((optOut, arrivalTime) -> matcher.apply(optOut, arrivalTime.get())
                .ifPresent(event -> {
                    matchedEvents.put(optOut, event);
                    matches.putIfAbsent(event.withoutEndedEffects(arrivalTime.get()), arrivalTime);
                }));
        arrivalTimes.clear();
        return matches;
    }

    Optional<Event> findMatchedEvent(Opt opt) {
        return Optional.ofNullable(matchedEvents.get(opt));
    }
}
