package dev.troth.openadr.dispatch;

import static java.time.temporal.ChronoUnit.DAYS;

import com.google.common.collect.Sets;
import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replays a resource's history to find the events that a VEN may hold although no {@link DistributionFile} lists them. */
final class PastEvents {
    /** No answer of a VEN can match it. */
    private static final long UNSENT_NUMBER = -1;

    /** For the ids of releases before 0.3.0, every subset of at most this many unordered declines of a chain is replayed. */
    static final int MAX_UNORDERED_DECLINE_COUNT = 8;

    private static final Comparator<CertifiedEffect> END_ORDER = Comparator.comparing(CertifiedEffect::end);

    private final EffectLog log;
    private final Position position;
    private final Instant now;
    private final boolean includesLegacyIds;
    private final Set<String> possiblyWithheldIds;
    /** One effect is enough to say how long a cancellation matters, and keeps the size of the list linear. */
    private final Map<String, CertifiedEffect> lastEffectsByEventId = new LinkedHashMap<>();

    private PastEvents(EffectLog log, Position position, boolean includesLegacyIds, Instant now) {
        this.includesLegacyIds = includesLegacyIds;
        this.log = log;
        this.position = position;
        this.now = now;
        this.possiblyWithheldIds = log.listPossiblyWithheldIds();
    }

    /**
     * Returns a cancellation for each event that may have existed since {@code position}, and has not ended. That includes
     * the current ones, which {@code snapshot} has. An unknown position means the start of the history.
     *
     * @param includesLegacyIds whether a release before 0.3.0, whose ids have no generation, may have sent an event
     */
    static List<Event> listCancellations(
            EffectLog log, EffectSnapshot snapshot, Position position, boolean includesLegacyIds, Instant now) {
        var replay = new PastEvents(log, position, includesLegacyIds, now);
        replay.readEarlierSnapshots(snapshot).forEach(replay::replayHistory);
        Stream.of(snapshot, log.getReplaySnapshot(now)).distinct().forEach(replay::replayHistory);
        return replay.lastEffectsByEventId.entrySet().stream()
                .map(entry -> createCancellation(entry.getKey(), List.of(entry.getValue())))
                .toList();
    }

    static Event createCancellation(String eventId, List<CertifiedEffect> effects) {
        return new Event(eventId, UNSENT_NUMBER, true, effects);
    }

    /** Returns the history as it was listed on each earlier UTC day on which a chain may have had another id. */
    private List<EffectSnapshot> readEarlierSnapshots(EffectSnapshot snapshot) {
        NavigableMap<Instant, List<Change>> groupsByStart = createOverlapGroups(snapshot.listEffects());
        Instant firstDecision = snapshot.listEffects().stream()
                .filter(effect -> effect.end().isAfter(now))
                .filter(effect -> groupsByStart.floorKey(effect.start()).isBefore(snapshot.lastExpiredEnd()))
                .map(CertifiedEffect::decidedAt)
                .min(Comparator.naturalOrder())
                .orElse(null);
        if (firstDecision == null || snapshot.lastExpiredEnd().isBefore(position.expiryThreshold())) {
            return List.of();
        }
        // The home's clock may be ahead of the organization's.
        Instant firstIssue = Collections.min(List.of(firstDecision, now)).minus(1, DAYS);
        Instant firstThreshold =
                Collections.max(List.of(position.expiryThreshold(), EffectSnapshot.computeExpiryThreshold(firstIssue)));
        EffectSnapshot extended = log.readExtendedSnapshot(now, firstThreshold);
        Stream<Instant> laterThresholds = extended.listEffects().stream()
                .map(effect -> effect.end().truncatedTo(DAYS).plus(1, DAYS))
                .filter(threshold -> !threshold.isAfter(snapshot.lastExpiredEnd()));
        return Stream.concat(Stream.of(firstThreshold), laterThresholds)
                .distinct()
                .map(extended::expireEffects)
                .toList();
    }

    private void replayHistory(EffectSnapshot snapshot) {
        List<Change> history = snapshot.history();
        int positionIndex = snapshot.findIndex(position);
        NavigableMap<Instant, List<Change>> groupsByStart = createOverlapGroups(snapshot.listEffects());
        for (int index = 0; index < history.size(); index++) {
            Change change = history.get(index);
            List<Change> group =
                    groupsByStart.floorEntry(change.effect().start()).getValue();
            group.add(change);
            if (index == positionIndex) {
                groupsByStart.values().forEach(changes -> addEvents(snapshot, changes));
            } else if (index > positionIndex) {
                addEvents(snapshot, group);
                List<Change> sendable = group.stream()
                        .filter(member ->
                                !possiblyWithheldIds.contains(member.effect().id()))
                        .toList();
                if (sendable.size() < group.size()) {
                    addEvents(snapshot, sendable);
                }
            }
        }
    }

    private void addEvents(EffectSnapshot snapshot, List<Change> group) {
        var known = new EffectSnapshot(
                group, snapshot.lastExpiredEnd(), position.unorderedDeclinedIds(), snapshot.deferredIds());
        for (Event chainEvent : EventSchedule.listChainEvents(known, known.listOrderedDeclinedIds(), now)) {
            addEventIds(
                    IntStream.rangeClosed(
                                    EventSchedule.computeGeneration(chainEvent, known),
                                    EventSchedule.computeGeneration(chainEvent, snapshot))
                            .mapToObj(generation -> EventSchedule.formatId(chainEvent, generation)),
                    EventSchedule.applyGeneration(chainEvent, known).effects());
        }
        if (includesLegacyIds) {
            addLegacyEvents(known, snapshot.unorderedDeclinedIds());
        }
    }

    private void addLegacyEvents(EffectSnapshot group, Set<String> unorderedDeclinedIds) {
        List<String> uncertainIds = group.listEffects().stream()
                .map(CertifiedEffect::id)
                .filter(unorderedDeclinedIds::contains)
                .toList();
        for (Set<String> subset : listSubsets(uncertainIds)) {
            EventSchedule.listChainEvents(group, Sets.union(subset, group.listOrderedDeclinedIds()), now)
                    .forEach(event -> addEventIds(Stream.of(event.id()), event.effects()));
        }
    }

    /** The first of {@code eventIds} has all of {@code effects}, and each further id has one less. */
    private void addEventIds(Stream<String> eventIds, List<CertifiedEffect> effects) {
        effects.stream()
                .max(END_ORDER)
                .filter(last -> last.end().isAfter(now))
                .ifPresent(last -> eventIds.limit(effects.size())
                        .forEach(id -> lastEffectsByEventId.merge(id, last, BinaryOperator.maxBy(END_ORDER))));
    }

    /** Above the limit, returns the states before and after one optOut, which declines all effects of an event. */
    private static Collection<Set<String>> listSubsets(List<String> declinedIds) {
        Set<String> allIds = new LinkedHashSet<>(declinedIds);
        return allIds.size() <= MAX_UNORDERED_DECLINE_COUNT ? Sets.powerSet(allIds) : List.of(Set.of(), allIds);
    }

    /** Returns an empty list for each chain of overlapping effects. An event depends only on its own chain. */
    private static NavigableMap<Instant, List<Change>> createOverlapGroups(List<CertifiedEffect> effects) {
        NavigableMap<Instant, List<Change>> groupsByStart = new TreeMap<>();
        Instant groupEnd = Instant.MIN;
        for (CertifiedEffect effect : effects.stream()
                .sorted(Comparator.comparing(CertifiedEffect::start))
                .toList()) {
            if (!effect.start().isBefore(groupEnd)) {
                groupsByStart.put(effect.start(), new ArrayList<>());
            }
            groupEnd = Collections.max(List.of(groupEnd, effect.end()));
        }
        return groupsByStart;
    }
}
