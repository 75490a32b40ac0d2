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

    /** For the ids of releases before 0.3.0, a chain is replayed without each subset of at most this many declines. */
    static final int MAX_UNORDERED_DECLINE_COUNT = 8;

    /** One missed decline among {@code k} gives about {@code k * k / 2} ids, so this limit also allows about 256. */
    static final int MAX_SINGLE_MISS_DECLINE_COUNT = 22;

    /** A chain with at most this many homes is replayed without each set of them, and a larger one without each single home. */
    private static final int MAX_COMBINED_HOME_COUNT = 4;

    private static final Comparator<CertifiedEffect> END_ORDER = Comparator.comparing(CertifiedEffect::end);

    private final EffectLog log;
    private final Position position;
    private final Set<String> sentIds;
    private final Instant now;
    private final boolean includesLegacyIds;
    private final Set<String> possiblyWithheldIds;
    /** One effect is enough to say how long a cancellation matters, and keeps the size of the list linear. */
    private final Map<String, CertifiedEffect> lastEffectsByEventId = new LinkedHashMap<>();

    private PastEvents(EffectLog log, Position position, Set<String> sentIds, boolean includesLegacyIds, Instant now) {
        this.includesLegacyIds = includesLegacyIds;
        this.log = log;
        this.position = position;
        this.sentIds = sentIds;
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
            EffectLog log,
            EffectSnapshot snapshot,
            Position position,
            Set<String> sentIds,
            boolean includesLegacyIds,
            Instant now) {
        var replay = new PastEvents(log, position, sentIds, includesLegacyIds, now);
        replay.readEarlierSnapshots(snapshot).forEach(replay::replayHistory);
        Stream.of(snapshot, log.getReplaySnapshot(now)).distinct().forEach(replay::replayHistory);
        return replay.createCancellations();
    }

    /**
     * As {@link #listCancellations}, for a process that could send the effects that {@code snapshot} leaves out: together
     * with the others if its federation file differed, or instead of them if its product did.
     */
    static WithheldEvents deriveWithheldEvents(
            EffectLog log,
            EffectSnapshot snapshot,
            Position position,
            Set<String> sentIds,
            boolean includesLegacyIds,
            Instant now) {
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
        var replay = new PastEvents(log, position, sentIds, includesLegacyIds, now);
        replay.replayHistory(complete, effect -> affectedStarts.contains(groupsByStart.floorKey(effect.start())));
        var withheldReplay = new PastEvents(log, position, sentIds, includesLegacyIds, now);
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
        replayChanges(snapshot, isIncluded);
        if (includesLegacyIds
                && !(snapshot.unorderedDeclinedIds().isEmpty()
                        && snapshot.deferredIds().isEmpty())) {
            replayLegacyHistory(snapshot, isIncluded);
        }
    }

    /** Releases before 0.3.0 had no generations, and hashed every decline that they knew into the id. */
    private void replayLegacyHistory(EffectSnapshot snapshot, Predicate<CertifiedEffect> isIncluded) {
        List<Change> changes = new ArrayList<>(snapshot.history());
        snapshot.listEffects().stream()
                .filter(effect -> snapshot.unorderedDeclinedIds().contains(effect.id()))
                .forEach(effect -> changes.add(new Change(effect, true)));
        NavigableMap<Instant, List<Change>> groupsByStart = createOverlapGroups(snapshot.listEffects());
        log.readLogOrder(changes)
                .forEach(change -> groupsByStart
                        .floorEntry(change.effect().start())
                        .getValue()
                        .add(change));
        for (List<Change> group : groupsByStart.values()) {
            for (List<Change> known : listLegacyHistories(group, snapshot.unorderedDeclinedIds())) {
                replayChanges(new EffectSnapshot(known, snapshot.lastExpiredEnd(), Set.of(), Set.of()), isIncluded);
            }
        }
    }

    /** Those releases could miss a decline: once its effect had ended, or in 0.1.0 between the requests of one read. */
    private List<List<Change>> listLegacyHistories(List<Change> group, Set<String> unorderedDeclinedIds) {
        List<Change> declines = group.stream()
                .filter(change -> change.isDecline()
                        && unorderedDeclinedIds.contains(change.effect().id()))
                .sorted(Comparator.comparing(Change::effect, END_ORDER))
                .collect(Collectors.toCollection(ArrayList::new));
        List<Change> history = new ArrayList<>(group);
        if (declines.size() <= MAX_UNORDERED_DECLINE_COUNT) {
            // The subsets then cover every state, whatever was read first.
            history.removeAll(declines);
            declines.forEach(decline -> history.add(history.indexOf(new Change(decline.effect(), false)) + 1, decline));
        } else {
            declines.removeIf(decline -> decline.effect().end().isAfter(now));
        }
        return listSubsets(declines).stream()
                .map(missed -> history.stream()
                        .filter(change -> !missed.contains(change))
                        .toList())
                .toList();
    }

    private void replayChanges(EffectSnapshot snapshot, Predicate<CertifiedEffect> isIncluded) {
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

    /** An unsent effect leaves the history at its decline. For an earlier release, it stayed. */
    private void addEvents(EffectSnapshot snapshot, List<Change> group) {
        addChainEvents(snapshot, group);
        Set<CertifiedEffect> unsentEffects = group.stream()
                .filter(change -> change.isDecline()
                        && log.isDeclinedUnsent(change.effect().id()))
                .map(Change::effect)
                .collect(Collectors.toSet());
        if (!unsentEffects.isEmpty()) {
            addChainEvents(
                    snapshot,
                    group.stream()
                            .filter(change -> !unsentEffects.contains(change.effect()))
                            .toList());
        }
    }

    private void addChainEvents(EffectSnapshot snapshot, List<Change> group) {
        var known = new EffectSnapshot(
                group, snapshot.lastExpiredEnd(), position.unorderedDeclinedIds(), snapshot.deferredIds());
        List<Event> chainEvents = new ArrayList<>(EventSchedule.listChainEvents(known, sentIds::contains, now));
        // Releases up to 0.4.0 sent every id that an extension over a decline gives.
        chainEvents.addAll(EventSchedule.listChainEvents(known, _ -> true, now));
        for (Event chainEvent : chainEvents) {
            addEventIds(
                    IntStream.rangeClosed(
                                    EventSchedule.computeGeneration(chainEvent, known),
                                    EventSchedule.computeGeneration(chainEvent, snapshot))
                            .mapToObj(generation -> EventSchedule.formatId(chainEvent, generation)),
                    EventSchedule.applyGeneration(chainEvent, known).effects());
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

    /**
     * Above {@link #MAX_UNORDERED_DECLINE_COUNT}, returns each prefix, because a restart forgot the declines of the effects
     * that had ended. Up to {@link #MAX_SINGLE_MISS_DECLINE_COUNT}, it also returns each single decline.
     */
    private static Collection<Set<Change>> listSubsets(List<Change> declines) {
        if (declines.size() <= MAX_UNORDERED_DECLINE_COUNT) {
            return Sets.powerSet(new LinkedHashSet<>(declines));
        }
        Set<Set<Change>> subsets = new LinkedHashSet<>();
        for (int count = 0; count <= declines.size(); count++) {
            subsets.add(Set.copyOf(declines.subList(0, count)));
        }
        if (declines.size() <= MAX_SINGLE_MISS_DECLINE_COUNT) {
            declines.forEach(missed -> subsets.add(Set.of(missed)));
        }
        return subsets;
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
