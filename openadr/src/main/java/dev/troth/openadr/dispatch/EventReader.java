package dev.troth.openadr.dispatch;

import com.google.common.collect.Maps;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the current events from the log, and adds to {@link SentEvents} what an earlier process may have sent. */
final class EventReader {
    /** {@code pastEvents} is null if the history needed no replay. {@code optIns} is empty after the first read. */
    record LogRead(
            EffectSnapshot snapshot, Instant time, @Nullable List<Event> pastEvents, Map<String, Opt> optIns) {}

    private final EffectLog log;
    private final SentEvents sentEvents;
    private final WithheldEffects withheldEffects;
    private final RetainedEventIds retainedIds;
    private final boolean mayHaveLegacyIds;

    private WithheldEvents withheldEvents = new WithheldEvents(List.of(), List.of());
    private boolean isFirstRead = true;
    private boolean hasComparedConfigurations;

    EventReader(EffectLog log, SentEvents sentEvents, WithheldEffects withheldEffects, boolean mayHaveLegacyIds) {
        this.log = log;
        this.sentEvents = sentEvents;
        this.withheldEffects = withheldEffects;
        this.retainedIds = new RetainedEventIds(log, sentEvents);
        this.mayHaveLegacyIds = mayHaveLegacyIds;
    }

    boolean hasReadLog() {
        return !isFirstRead;
    }

    /** Makes the requests to the organization, and changes no event of {@link SentEvents}. */
    LogRead readLog(Instant now) {
        EffectSnapshot snapshot = log.readSnapshot(now);
        Position position = sentEvents.getPosition();
        Map<String, Opt> optIns = isFirstRead ? log.readOptIns() : Map.of();
        optIns.values().forEach(optIn -> sentEvents.addInheritedId(optIn.eventId()));
        Set<String> sentIds = sentEvents.getInheritedIds();
        // A replay omits withheld effects.
        List<Event> pastEvents = isFirstRead || withheldEffects.hasReleasedEffect(now)
                ? PastEvents.listCancellations(log, snapshot, position, sentIds, mayHaveLegacyIds, now)
                : null;
        if (isFirstRead) {
            withheldEvents = PastEvents.deriveWithheldEvents(log, snapshot, position, sentIds, mayHaveLegacyIds, now);
        }
        return new LogRead(snapshot, now, pastEvents, optIns);
    }

    CurrentEvents applyRead(LogRead read, Instant now) {
        EffectSnapshot snapshot = read.snapshot();
        Map<String, Event> events = Event.indexById(retainedIds.computeEvents(snapshot, now));
        Set<String> existingIds = Set.copyOf(events.keySet());
        events.values().removeIf(event -> !event.getEnd().isAfter(now));
        Set<String> possiblyCancelledIds = listPossiblyCancelledIds(snapshot, events.keySet(), now);
        Set<String> restoredIds = isFirstRead ? listRestoredIds(read, events.values(), now) : Set.of();
        for (Event event : events.values()) {
            if (mayHaveEndedBefore(event, read.optIns(), now)
                    || possiblyCancelledIds.contains(event.id())
                    || restoredIds.contains(event.id())
                    || sentEvents.isReused(event.id())) {
                sentEvents.markReused(event.id());
                sentEvents.addCancellationIfAbsent(event);
            }
        }
        if (read.pastEvents() != null) {
            List<Event> pastEvents = read.pastEvents().stream()
                    .filter(past -> !retainedIds.isPostponed(past.id()))
                    .toList();
            sentEvents.addPastEvents(pastEvents, events, now);
            sentEvents.setExistingIds(existingIds);
        }
        withheldEffects.recordRead(isFirstRead, read.time());
        isFirstRead = false;
        cancelWithheldEvents(snapshot, events, now);
        return new CurrentEvents(events, existingIds, snapshot.getPosition(read.time(), log.getRecoveryCount()));
    }

    /** An effect without an answer may still have been sent, if both that answer and the file were lost. */
    private void cancelWithheldEvents(EffectSnapshot snapshot, Map<String, Event> currentEvents, Instant now) {
        // While an effect prevents every distribution, the VEN keeps its events.
        if (withheldEvents.listIds().isEmpty()
                || !withheldEffects.listHeldEffects(now).isEmpty()) {
            return;
        }
        if (!hasComparedConfigurations) {
            markEventsOfCompleteConfiguration(currentEvents.values(), now);
            hasComparedConfigurations = true;
        }
        List<Event> cancellations = withheldEvents.removeDueCancellations(log, snapshot, currentEvents.keySet(), now);
        cancellations.forEach(cancellation -> sentEvents.markReused(cancellation.id()));
        sentEvents.addPastEvents(
                cancellations, Maps.filterKeys(currentEvents, withheldEvents.listIds()::contains), now);
    }

    /** Marks the events that a process which could send every effect would have changed or cancelled. */
    private void markEventsOfCompleteConfiguration(Collection<Event> currentEvents, Instant now) {
        Map<String, Event> completeEvents = Event.indexById(EventSchedule.computeEvents(
                log.getReplaySnapshot(Instant.MAX), sentEvents.getInheritedIds(), now, now));
        for (Event event : currentEvents) {
            Event complete = completeEvents.get(event.id());
            if (complete == null) {
                sentEvents.markPossiblyCancelled(event.id());
            }
            if (!event.hasContentOf(complete)) {
                sentEvents.markNumberStale(event.id());
            }
        }
    }

    /** A decline that {@code snapshot} leaves out did cancel an id in an earlier release. */
    private Set<String> listPossiblyCancelledIds(EffectSnapshot snapshot, Set<String> currentIds, Instant now) {
        EffectSnapshot withAllDeclines = log.getReplaySnapshot(Instant.MIN);
        if (withAllDeclines.equals(snapshot)) {
            return Set.of();
        }
        Set<String> ids = new HashSet<>(currentIds);
        Stream.concat(
                        EventSchedule.computeEvents(withAllDeclines, sentEvents.getInheritedIds(), now, now).stream(),
                        sentEvents.streamEvents())
                .filter(event -> !event.cancelled())
                .forEach(event -> ids.remove(event.id()));
        return ids;
    }

    /**
     * Returns the current ids that an earlier process may have cancelled without a cause in the log: for a decline that a site
     * recovery has lost, or, as release 0.4.0, for an extension over a decline.
     */
    private Set<String> listRestoredIds(LogRead read, Collection<Event> currentEvents, Instant now) {
        boolean isAfterRecovery =
                log.getRecoveryCount() != sentEvents.getPosition().recoveryCount();
        Set<String> releasedIds = Event.indexById(EventSchedule.listChainEvents(read.snapshot(), _ -> true, now))
                .keySet();
        Set<String> ids = new HashSet<>();
        for (Event event : currentEvents) {
            Event sent = sentEvents.findEvent(event.id());
            boolean mayHaveLostDecline = isAfterRecovery
                    && (sent == null || sent.cancelled())
                    && event.effects().stream().anyMatch(effect -> log.isAnswered(effect.id()));
            boolean mayHaveBeenReplaced = sent == null
                    && !releasedIds.contains(EventSchedule.removeGeneration(event.id()))
                    && !read.optIns().containsKey(event.effects().getLast().id());
            if (mayHaveLostDecline || mayHaveBeenReplaced) {
                ids.add(event.id());
            }
        }
        return ids;
    }

    /** An event can end at the VEN before a poll delivers the effect that extends it. */
    private boolean mayHaveEndedBefore(Event event, Map<String, Opt> optIns, Instant now) {
        Event sent = sentEvents.findEvent(event.id());
        boolean mayBeDelivered =
                sent == null && optIns.containsKey(event.effects().getLast().id());
        return !event.effects().getFirst().end().isAfter(now)
                && (sent == null || !sent.getEnd().isAfter(now))
                && !mayBeDelivered
                && (isFirstRead || sentEvents.hasExisted(event.id()));
    }
}
