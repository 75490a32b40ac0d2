package dev.troth.openadr.dispatch;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An OpenADR event.
 *
 * @param effects in feed order; their windows leave a gap only where an effect was declined under rules version 1
 */
public record Event(String id, long modificationNumber, boolean cancelled, List<CertifiedEffect> effects) {
    public record Interval(Duration duration, long kw) {}

    static Map<String, Event> indexById(List<Event> events) {
        Map<String, Event> eventsById = new LinkedHashMap<>();
        events.forEach(event -> eventsById.put(event.id(), event));
        return eventsById;
    }

    public Instant getStart() {
        return Collections.min(effects.stream().map(CertifiedEffect::start).toList());
    }

    public Instant getEnd() {
        return Collections.max(effects.stream().map(CertifiedEffect::end).toList());
    }

    /** Returns the sum of the effects, as consecutive intervals from {@link #getStart}. */
    public List<Interval> computeIntervals() {
        NavigableMap<Instant, Long> kwChanges = new TreeMap<>();
        for (CertifiedEffect effect : effects) {
            kwChanges.merge(effect.start(), effect.kw(), Long::sum);
            kwChanges.merge(effect.deliveryEnd(), -effect.kw(), Long::sum);
            kwChanges.putIfAbsent(effect.end(), 0L);
        }
        List<Interval> intervals = new ArrayList<>();
        Instant intervalStart = kwChanges.firstKey();
        long kw = 0;
        for (Map.Entry<Instant, Long> change : kwChanges.entrySet()) {
            if (change.getKey().isAfter(intervalStart)) {
                intervals.add(new Interval(Duration.between(intervalStart, change.getKey()), kw));
            }
            intervalStart = change.getKey();
            kw += change.getValue();
        }
        return intervals;
    }

    Event withModificationNumber(long number) {
        return new Event(id, number, cancelled, effects);
    }

    /** The result may have no effect. */
    Event withoutEndedEffects(Instant time) {
        return new Event(
                id,
                modificationNumber,
                cancelled,
                effects.stream().filter(effect -> effect.end().isAfter(time)).toList());
    }

    boolean hasContentOf(@Nullable Event other) {
        return other != null && cancelled == other.cancelled && effects.equals(other.effects);
    }
}
