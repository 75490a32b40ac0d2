package dev.troth.openadr.dispatch;

import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Replays a resource's history to find the events that a VEN may hold although no {@link DistributionFile} lists them. */
final class PastEvents {
    /** No answer of a VEN can match it. */
    static final long UNSENT_NUMBER = -1;

    private PastEvents() {}

    /**
     * Returns a cancellation for each event that existed after the change at {@code position}, and has not ended. That
     * includes the current ones. An unknown position means the start of the history.
     */
    static List<Event> listCancellations(EffectSnapshot snapshot, String position, Instant now) {
        List<Change> history = snapshot.history();
        int positionIndex = history.stream().map(Change::getKey).toList().indexOf(position);
        NavigableMap<Instant, List<Change>> groupsByStart = createOverlapGroups(snapshot.listEffects());
        Map<String, CertifiedEffect> lastEffectsByEventId = new LinkedHashMap<>();
        for (int index = 0; index < history.size(); index++) {
            Change change = history.get(index);
            List<Change> group =
                    groupsByStart.floorEntry(change.effect().start()).getValue();
            group.add(change);
            if (index > positionIndex) {
                for (Event event :
                        EventSchedule.computeEvents(new EffectSnapshot(group, snapshot.lastExpiredEnd()), now)) {
                    lastEffectsByEventId.put(
                            event.id(), Collections.max(event.effects(), Comparator.comparing(CertifiedEffect::end)));
                }
            }
        }
        // One effect is enough to say how long a cancellation matters, and keeps the size of the list linear.
        return lastEffectsByEventId.entrySet().stream()
                .map(entry -> new Event(entry.getKey(), UNSENT_NUMBER, true, List.of(entry.getValue())))
                .toList();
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
