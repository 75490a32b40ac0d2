package dev.troth.openadr.dispatch;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps an event's id when another client declines an unverified effect that the event does not have. The log's id takes
 * over when the content changes, or at a restart: a state file does not prove that no other process has cancelled the
 * retained id. That id was the log's before the decline, so {@link PastEvents} lists it. Not thread-safe.
 */
final class RetainedEventIds {
    private final EffectLog log;
    private final SentEvents sentEvents;

    private Map<List<CertifiedEffect>, String> previousIdsByEffects = Map.of();
    private Set<CertifiedEffect> previousDeclines = Set.of();
    /** The log's ids of the events that have a retained one. */
    private Set<String> postponedIds = Set.of();

    RetainedEventIds(EffectLog log, SentEvents sentEvents) {
        this.log = log;
        this.sentEvents = sentEvents;
    }

    /** Returns the events of {@code snapshot}, including the ended ones. Call it once for each read. */
    List<Event> computeEvents(EffectSnapshot snapshot, Instant now) {
        Set<CertifiedEffect> declines = snapshot.listEffects().stream()
                .filter(effect -> log.isDeclined(effect.id()) && log.isUnverified(effect.id()))
                .collect(Collectors.toSet());
        Set<CertifiedEffect> newDeclines = Sets.difference(declines, previousDeclines);
        List<Event> events = new ArrayList<>();
        Set<String> nextPostponedIds = new HashSet<>();
        for (Event event : EventSchedule.computeEvents(snapshot, sentEvents.getInheritedIds(), now, Instant.MIN)) {
            String previousId = previousIdsByEffects.getOrDefault(event.effects(), event.id());
            boolean isRetained = !previousId.equals(event.id())
                    && event.hasContentOf(sentEvents.findEvent(previousId))
                    && (isPostponed(event.id())
                            || newDeclines.stream()
                                    .anyMatch(effect -> effect.overlaps(event.getStart(), event.getEnd())));
            if (isRetained) {
                nextPostponedIds.add(event.id());
            }
            events.add(isRetained ? new Event(previousId, event.modificationNumber(), false, event.effects()) : event);
        }
        postponedIds = nextPostponedIds;
        previousDeclines = declines;
        previousIdsByEffects = events.stream().collect(Collectors.toMap(Event::effects, Event::id));
        return events;
    }

    /** Returns whether {@code eventId} becomes current later, so that it must not be cancelled. */
    boolean isPostponed(String eventId) {
        return postponedIds.contains(eventId);
    }
}
