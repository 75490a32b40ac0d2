package dev.troth.openadr.dispatch;

import static java.time.temporal.ChronoUnit.DAYS;

import com.google.common.collect.Sets;
import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import dev.troth.protocol.Identifiers;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replays a resource's history to find the events that a VEN may hold although no {@link DistributionFile} lists them. */
final class PastEvents {
    /** No answer of a VEN can match it. */
    private static final long UNSENT_NUMBER = -1;

    /** For the ids of releases before 0.3.0, every subset of at most this many unordered declines of a chain is replayed. */
    static final int MAX_UNORDERED_DECLINE_COUNT = 8;

    /** A chain with at most this many homes is replayed without each set of them, and a larger one without each single home. */
    private static final int MAX_COMBINED_HOME_COUNT = 4;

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
        return replay.createCancellations();
    }

    /**
     * As {@link #listCancellations}, for a process that could send the effects that {@code snapshot} leaves out: together
     * with the others if its federation file differed, or instead of them if its product did.
     */
    static WithheldEvents deriveWithheldEvents(
            EffectLog log, EffectSnapshot snapshot, Position position, boolean includesLegacyIds, Instant now) {
        EffectSnapshot complete = log.getReplaySnapshot(Instant.MAX);
        Set<CertifiedEffect> sendableEffects = Set.copyOf(snapshot.listEffects());
        NavigableMap<Instant, List<Change>> groupsByStart = createOverlapGroups(complete.listEffects());
        Set<Instant> affectedStarts = complete.listEffects().stream()
                .filter(effect -> !sendableEffects.contains(effect))
                .map(effect -> groupsByStart.floorKey(effect.start()))
                .collect(Collectors.toSet());
        if (affectedStarts.isEmpty()) {
            return new WithheldEvents(List.of(), List.of());
        }
        var replay = new PastEvents(log, position, includesLegacyIds, now);
        replay.replayHistory(complete, effect -> affectedStarts.contains(groupsByStart.floorKey(effect.start())));
        var withheldReplay = new PastEvents(log, position, includesLegacyIds, now);
        withheldReplay.replayHistory(complete, effect -> !sendableEffects.contains(effect));
        return new WithheldEvents(replay.createCancellations(), withheldReplay.createCancellations());
    }

    private List<Event> createCancellations() {
        return lastEffectsByEventId.entrySet().stream()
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
        replayHistory(snapshot, _ -> true);
    }

    private void replayHistory(EffectSnapshot snapshot, Predicate<CertifiedEffect> isIncluded) {
        List<Change> history = snapshot.history();
        int positionIndex = snapshot.findIndex(position);
        NavigableMap<Instant, List<Change>> groupsByStart = createOverlapGroups(snapshot.listEffects());
        for (int index = 0; index < history.size(); index++) {
            Change change = history.get(index);
            List<Change> group =
                    groupsByStart.floorEntry(change.effect().start()).getValue();
            if (isIncluded.test(change.effect())) {
                group.add(change);
            }
            if (index == positionIndex) {
                for (List<Change> changes : groupsByStart.values()) {
                    addEvents(snapshot, changes);
                    // A process without this file may have run since. It sent nothing while it withheld an answered
                    // effect.
                    addEventsWithoutHomes(snapshot, changes, effect -> !log.isAnswered(effect.id()));
                }
            } else if (index > positionIndex) {
                addEvents(snapshot, group);
                addEventsWithoutHomes(snapshot, group, _ -> true);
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

    /** Adds the events of a process whose federation file lacked homes. A declined effect of such a home still counted. */
    private void addEventsWithoutHomes(
            EffectSnapshot snapshot, List<Change> group, Predicate<CertifiedEffect> mayBeWithheld) {
        Set<CertifiedEffect> declinedEffects =
                group.stream().filter(Change::isDecline).map(Change::effect).collect(Collectors.toSet());
        Map<String, List<CertifiedEffect>> effectsByHomeId = group.stream()
                .map(Change::effect)
                .filter(effect -> !declinedEffects.contains(effect))
                .collect(Collectors.groupingBy(PastEvents::getHomeId, TreeMap::new, Collectors.toList()));
        effectsByHomeId.values().removeIf(effects -> !effects.stream().allMatch(mayBeWithheld));
        Collection<Set<String>> homeIdSets = effectsByHomeId.size() <= MAX_COMBINED_HOME_COUNT
                ? Sets.powerSet(effectsByHomeId.keySet())
                : effectsByHomeId.keySet().stream().map(Set::of).toList();
        for (Set<String> missingHomeIds : homeIdSets) {
            if (!missingHomeIds.isEmpty()) {
                addEvents(
                        snapshot,
                        group.stream()
                                .filter(change -> declinedEffects.contains(change.effect())
                                        || !missingHomeIds.contains(getHomeId(change.effect())))
                                .toList());
            }
        }
    }

    private static String getHomeId(CertifiedEffect effect) {
        return Identifiers.getOrganizationId(effect.roundId());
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
