package dev.troth.openadr.dispatch;

import com.google.common.collect.Maps;
import dev.troth.openadr.dispatch.Confirmations.Cause;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import dev.troth.proto.WarningReason;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The events that one VEN may hold, and the numbering of its next distribution. Not thread-safe. */
final class SentEvents {
    private final EffectLog log;
    private final SignalFormat format;
    private final Confirmations confirmations;
    private final ModificationNumbers numbers = new ModificationNumbers();
    /** The events that a replay added, and that have not been sent since. */
    private final Set<String> derivedIds;
    /** The ids that were cancelled or have ended, and that the VEN has not answered as current ones since. */
    private final Map<String, Cause> reuseCausesById = new HashMap<>();

    /** The uncancelled events whose present content the VEN has not answered, whatever responses the log has. */
    private final Set<String> unansweredIds;
    /** The acknowledged effects that moved from a cancelled event to one that the VEN has not answered since. */
    private final Set<String> movedEffectIds;
    /** The warnings that the comments of the last distribution have, by effect id. */
    private final Map<String, WarningReason> sentWarnings;

    /** The ids of generation 0 that an earlier process is known to have sent as uncancelled events. */
    private final Set<String> inheritedIds = new HashSet<>();

    /** Excludes the cancellations that the VEN has answered. */
    private Map<String, Event> eventsById;
    /** The time of the last read that changed an uncancelled event. */
    private Instant eventsReadAt;
    /** The position in the history that {@link #eventsById} reflects. */
    private Position position;

    private SignalFormat sentFormat;
    private volatile int maxEventCount;

    SentEvents(EffectLog log, SignalFormat format, Confirmations confirmations, DistributionFile.Contents stored) {
        this.log = log;
        this.format = format;
        this.confirmations = confirmations;
        this.eventsById = Event.indexById(stored.events());
        this.derivedIds = new HashSet<>(stored.derivedIds());
        this.unansweredIds = new HashSet<>(stored.unansweredIds());
        this.movedEffectIds = new HashSet<>(stored.movedEffectIds());
        this.sentWarnings = new HashMap<>(stored.warnings());
        this.eventsReadAt = stored.eventsReadAt();
        this.position = stored.position();
        this.sentFormat = stored.format();
        this.maxEventCount = eventsById.size();
        stored.restoredIds().forEach(this::markReused);
        stored.events().stream()
                .filter(event -> !event.cancelled() && !derivedIds.contains(event.id()))
                .forEach(event -> addInheritedId(event.id()));
    }

    void addInheritedId(String eventId) {
        inheritedIds.add(EventSchedule.removeGeneration(eventId));
    }

    Set<String> getInheritedIds() {
        return Collections.unmodifiableSet(inheritedIds);
    }

    DistributionFile.Contents toFileContents(
            List<Event> pendingOptOuts, Map<Opt, Instant> unmatchedOptOuts, Set<String> unsentEffectIds) {
        return new DistributionFile.Contents(
                List.copyOf(eventsById.values()),
                position,
                sentFormat,
                pendingOptOuts,
                unmatchedOptOuts,
                unsentEffectIds,
                Set.copyOf(Maps.filterValues(reuseCausesById, Cause.REUSED_ID::equals)
                        .keySet()),
                eventsReadAt,
                confirmations.listOptOuts(),
                Set.copyOf(derivedIds),
                Set.copyOf(unansweredIds),
                Set.copyOf(movedEffectIds),
                Map.copyOf(sentWarnings));
    }

    /** Any thread may call it. */
    int getMaxEventCount() {
        return maxEventCount;
    }

    Position getPosition() {
        return position;
    }

    boolean hasCurrentFormat() {
        return sentFormat.equals(format);
    }

    Stream<Event> streamEvents() {
        return eventsById.values().stream();
    }

    List<Event> listUnendedEvents(Instant now) {
        return streamEvents().filter(event -> event.getEnd().isAfter(now)).toList();
    }

    @Nullable
    Event findEvent(String eventId) {
        return eventsById.get(eventId);
    }

    Optional<Event> findVersion(Opt opt) {
        return Optional.ofNullable(eventsById.get(opt.eventId()))
                .filter(sent -> numbers.denotesContent(opt.modificationNumber(), sent))
                .map(sent -> sent.withModificationNumber(opt.modificationNumber()));
    }

    boolean exceedsSentNumber(Opt opt) {
        Event sent = eventsById.get(opt.eventId());
        return sent != null && opt.modificationNumber() > sent.modificationNumber();
    }

    /** Returns whether a version that {@link #findVersion} lacks is known not to be the last one sent. */
    boolean isSuperseded(Opt opt) {
        String id = opt.eventId();
        return isCreated(id) || (eventsById.containsKey(id) && !derivedIds.contains(id) && !exceedsSentNumber(opt));
    }

    boolean isCreated(String eventId) {
        return numbers.isCreated(eventId);
    }

    boolean hasExisted(String eventId) {
        return numbers.hasExisted(eventId);
    }

    void setExistingIds(Set<String> eventIds) {
        numbers.setExistingIds(eventIds);
    }

    void markNumberStale(String eventId) {
        numbers.markNumberStale(eventId);
    }

    boolean mayBeReused(String eventId) {
        return reuseCausesById.containsKey(eventId);
    }

    boolean isReused(String eventId) {
        return reuseCausesById.get(eventId) == Cause.REUSED_ID;
    }

    void markReused(String eventId) {
        reuseCausesById.put(eventId, Cause.REUSED_ID);
    }

    /** Marks an id that a process with another configuration would have cancelled. */
    void markPossiblyCancelled(String eventId) {
        Event sent = eventsById.get(eventId);
        if (sent != null && !sent.cancelled() && !derivedIds.contains(eventId)) {
            reuseCausesById.putIfAbsent(eventId, Cause.POSSIBLY_REUSED_ID);
        } else {
            markReused(eventId);
        }
    }

    /** Makes the next number of {@code event} exceed every earlier one, or cancels it if it is not current. */
    void addCancellationIfAbsent(Event event) {
        eventsById.putIfAbsent(event.id(), PastEvents.createCancellation(event.id(), event.effects()));
    }

    /** Cancels the events that the VEN got for another resource. */
    void importCancellations(List<Event> formerEvents) {
        eventsById.keySet().forEach(this::markReused);
        formerEvents.forEach(this::addCancellationIfAbsent);
        Set<String> ownHashes = new HashSet<>(sentFormat.certificateHashes());
        ownHashes.addAll(format.certificateHashes());
        // Empty settings match no configuration, so the next distribution raises every number.
        sentFormat = new SignalFormat(format.product(), "", ownHashes);
    }

    /** The file may be lost or old, so any event since its position may have been sent. */
    void addPastEvents(List<Event> pastEvents, Map<String, Event> currentEvents, Instant now) {
        for (Event event : currentEvents.values()) {
            if (eventsById.putIfAbsent(event.id(), event) == null) {
                derivedIds.add(event.id());
                eventsReadAt = now;
                if (hasAnsweredEffect(event) || event.effects().stream().anyMatch(CertifiedEffect::endsEarly)) {
                    numbers.markNumberStale(event.id());
                }
            }
        }
        for (Event past : pastEvents) {
            if (!currentEvents.containsKey(past.id())) {
                eventsById.merge(
                        past.id(), past, (stored, _) -> past.getEnd().isAfter(stored.getEnd()) ? past : stored);
            }
        }
        maxEventCount = Math.max(maxEventCount, eventsById.size());
    }

    /** {@code version} is a result of {@link #findVersion}, and no cancellation. */
    void recordAnswer(Event version) {
        if (hasCurrentFormat()) {
            reuseCausesById.remove(version.id());
        }
        unansweredIds.remove(version.id());
        version.effects().forEach(effect -> movedEffectIds.remove(effect.id()));
        confirmations.removeEffects(version.effects());
    }

    /** Records an answer to {@code current} whose number only the log explains, as after a restart. */
    void recordUnmatchedAnswer(Event current) {
        current.effects().forEach(effect -> movedEffectIds.remove(effect.id()));
        confirmations.removeMovedEffects(current.effects());
    }

    /** Returns whether the VEN has answered an uncancelled event that has {@code effect}, with the same stand-down. */
    boolean hasAnsweredEventWith(CertifiedEffect effect) {
        return streamEvents()
                .filter(sent ->
                        !sent.cancelled() && !derivedIds.contains(sent.id()) && !unansweredIds.contains(sent.id()))
                .flatMap(sent -> sent.effects().stream())
                .anyMatch(sent ->
                        sent.id().equals(effect.id()) && sent.deliveryEnd().equals(effect.deliveryEnd()));
    }

    @Nullable
    WarningReason findSentWarning(String effectId) {
        return sentWarnings.get(effectId);
    }

    /**
     * Returns whether {@code event} needs a new number for a warning or its clearance. Some VENs opt out of every
     * modification of an active event, so none is made that could arrive after the start.
     */
    boolean needsWarningModification(Event event, Instant now) {
        return now.plus(VenSession.RESEND_INTERVAL).isBefore(event.getStart())
                && event.effects().stream()
                        .anyMatch(effect -> log.findWarning(effect.id()) != sentWarnings.get(effect.id()));
    }

    void removeCancellation(String eventId) {
        eventsById.computeIfPresent(eventId, (_, last) -> last.cancelled() ? null : last);
    }

    /**
     * Lists a cancellation until the VEN answers it, because some VENs ignore an omission. While {@code hasWithheldEffect}, a
     * corrected configuration can make a cancelled id current again.
     */
    List<Event> recordDistribution(CurrentEvents current, boolean hasWithheldEffect, Instant now) {
        Map<String, Event> currentEvents = current.eventsById();
        List<Event> cancellations = listUnendedEvents(now).stream()
                .filter(sent -> !currentEvents.containsKey(sent.id()))
                .map(sent -> numbers.numberCancellation(sent, now))
                .toList();
        List<Event> distribution = new ArrayList<>(cancellations);
        updateMovedEffects(currentEvents);
        for (Event event : currentEvents.values()) {
            List<CertifiedEffect> movedEffects = event.withoutEndedEffects(now).effects().stream()
                    .filter(effect -> movedEffectIds.contains(effect.id()))
                    .toList();
            confirmations.requireConfirmation(
                    new Event(event.id(), event.modificationNumber(), false, movedEffects), Cause.MOVED_EFFECT);
            Cause reuseCause = reuseCausesById.get(event.id());
            if (reuseCause != null) {
                confirmations.requireConfirmation(event.withoutEndedEffects(now), reuseCause);
            }
            confirmations.recordAttempt(event, now);
            distribution.add(numberEvent(event, now));
        }
        // OpenADR lists active events first. One that replaces a cancelled event must still follow that cancellation.
        distribution.sort(Comparator.comparing(event -> event.cancelled()
                || event.getStart().isAfter(now)
                || cancellations.stream()
                        .anyMatch(cancelled -> cancelled.getStart().isBefore(event.getEnd()))));
        numbers.setExistingIds(current.existingIds());
        if (!hasWithheldEffect) {
            reuseCausesById.keySet().retainAll(currentEvents.keySet());
        }
        if (currentEvents.values().stream().anyMatch(event -> !event.hasContentOf(eventsById.get(event.id())))) {
            eventsReadAt = now;
        }
        recordSentWarnings(distribution);
        derivedIds.clear();
        unansweredIds.retainAll(currentEvents.keySet());
        eventsById = Event.indexById(distribution);
        position = current.position();
        sentFormat = format;
        maxEventCount = Math.max(maxEventCount, distribution.size());
        return List.copyOf(distribution);
    }

    private void updateMovedEffects(Map<String, Event> currentEvents) {
        streamEvents()
                .filter(sent -> !sent.cancelled() && !currentEvents.containsKey(sent.id()))
                .flatMap(sent -> sent.effects().stream())
                .map(CertifiedEffect::id)
                .filter(log::isAnswered)
                .forEach(movedEffectIds::add);
        movedEffectIds.retainAll(collectEffectIds(currentEvents));
    }

    /** The comment of an event changes only together with its number. */
    private void recordSentWarnings(List<Event> distribution) {
        List<Event> events =
                distribution.stream().filter(event -> !event.cancelled()).toList();
        sentWarnings.keySet().retainAll(collectEffectIds(Event.indexById(events)));
        events.stream()
                .filter(event -> !event.equals(eventsById.get(event.id())))
                .flatMap(event -> event.effects().stream())
                .forEach(effect -> sentWarnings.compute(effect.id(), (id, _) -> log.findWarning(id)));
    }

    private static Set<String> collectEffectIds(Map<String, Event> events) {
        return events.values().stream()
                .flatMap(event -> event.effects().stream())
                .map(CertifiedEffect::id)
                .collect(Collectors.toSet());
    }

    private Event numberEvent(Event derived, Instant now) {
        Event sent = eventsById.get(derived.id());
        boolean mayHaveOtherFormat =
                !hasCurrentFormat() && (!sentFormat.equals(SignalFormat.UNKNOWN) || hasAnsweredEffect(derived));
        if (sent == null || !sent.hasContentOf(derived) || mayHaveOtherFormat) {
            unansweredIds.add(derived.id());
            return numbers.numberChange(derived, sent, now);
        }
        if (numbers.hasStaleNumber(sent.id())) {
            unansweredIds.add(derived.id());
            return numbers.raiseStaleNumber(derived, sent, now);
        }
        if (needsWarningModification(sent, now)) {
            // A VEN ignores a changed vtnComment under a number that it already has.
            return numbers.raiseRepeatNumber(sent, now);
        }
        boolean isAnswered = !unansweredIds.contains(sent.id())
                && sent.effects().stream()
                        .allMatch(effect -> !effect.end().isAfter(now)
                                || (log.isAnswered(effect.id()) && !log.hasExpiredAcknowledgement(effect.id())));
        return numbers.numberRepeat(sent, isAnswered && !confirmations.containsEffectOf(sent), now);
    }

    private boolean hasAnsweredEffect(Event event) {
        return event.effects().stream().anyMatch(effect -> log.isAnswered(effect.id()));
    }
}
