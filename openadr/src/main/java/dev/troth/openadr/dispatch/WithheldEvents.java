package dev.troth.openadr.dispatch;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cancellations of events that an earlier process may have sent with an effect that this one withholds. Each is
 * postponed while a corrected configuration could make its id current again. Every start derives them anew. Not
 * thread-safe.
 */
final class WithheldEvents {
    /** For a process that could send every effect. */
    private final List<Event> otherFederationCancellations;
    /** For a process that could send only the effects that this one withholds. */
    private final List<Event> otherProductCancellations;

    WithheldEvents(List<Event> otherFederationCancellations, List<Event> otherProductCancellations) {
        this.otherFederationCancellations = new ArrayList<>(otherFederationCancellations);
        this.otherProductCancellations = new ArrayList<>(otherProductCancellations);
    }

    Set<String> listIds() {
        return Stream.concat(otherFederationCancellations.stream(), otherProductCancellations.stream())
                .map(Event::id)
                .collect(Collectors.toSet());
    }

    /** Removes and returns the cancellations that cannot be postponed. {@code snapshot} is the last one of {@code log}. */
    List<Event> removeDueCancellations(EffectLog log, EffectSnapshot snapshot, Set<String> currentIds, Instant now) {
        EffectSnapshot complete = log.getReplaySnapshot(Instant.MAX);
        Set<CertifiedEffect> sendableEffects = Set.copyOf(snapshot.listEffects());
        List<Event> dueCancellations = new ArrayList<>();
        moveCancellations(
                otherFederationCancellations,
                listRetainedIds(complete, sendableEffects, currentIds, now),
                dueCancellations);
        moveCancellations(
                otherProductCancellations,
                listRetainedIds(complete.withoutEffects(sendableEffects), sendableEffects, currentIds, now),
                dueCancellations);
        return dueCancellations;
    }

    private static Set<String> listRetainedIds(
            EffectSnapshot alternative, Set<CertifiedEffect> sendableEffects, Set<String> currentIds, Instant now) {
        Set<String> retainedIds = new HashSet<>(currentIds);
        EventSchedule.computeEvents(alternative, now).stream()
                // A sendable effect is also in a current event, so the VEN would deliver it twice.
                .filter(event -> event.effects().stream()
                        .filter(sendableEffects::contains)
                        .noneMatch(effect -> effect.overlaps(now, now.plus(VenSession.CHANGE_LEAD_TIME))))
                .forEach(event -> retainedIds.add(event.id()));
        return retainedIds;
    }

    private static void moveCancellations(List<Event> source, Set<String> retainedIds, List<Event> destination) {
        source.stream().filter(event -> !retainedIds.contains(event.id())).forEach(destination::add);
        source.removeIf(event -> !retainedIds.contains(event.id()));
    }
}
