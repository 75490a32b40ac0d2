package dev.troth.openadr.dispatch;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effects that an optOut may have covered, if a lost or old {@link DistributionFile} does not show its version. The VEN
 * has either opted out of such an effect or never received it, so it delivers it only if it accepts a later version. Not
 * thread-safe.
 */
final class UnconfirmedOptOuts {
    static final Duration ANSWER_TIMEOUT = VenSession.RESEND_INTERVAL.multipliedBy(RestoredIds.MAX_ATTEMPT_COUNT);

    /** {@code optOut} has one effect. {@code answerDeadline} is null until the organization's time is known. */
    private record Entry(Event optOut, @Nullable Instant answerDeadline) {}

    private final Map<String, Entry> entriesByEffectId = new LinkedHashMap<>();

    void addOptOut(Event optOut) {
        for (CertifiedEffect effect : optOut.effects()) {
            var single = new Event(optOut.id(), optOut.modificationNumber(), false, List.of(effect));
            entriesByEffectId.putIfAbsent(effect.id(), new Entry(single, null));
        }
    }

    List<Event> listOptOuts() {
        return entriesByEffectId.values().stream().map(Entry::optOut).toList();
    }

    boolean containsOpt(Opt opt) {
        return listOptOuts().stream()
                .anyMatch(event ->
                        event.id().equals(opt.eventId()) && event.modificationNumber() == opt.modificationNumber());
    }

    boolean containsEffectOf(Event event) {
        return event.effects().stream().anyMatch(effect -> entriesByEffectId.containsKey(effect.id()));
    }

    void recordAnswer(Event answered) {
        answered.effects().forEach(effect -> entriesByEffectId.remove(effect.id()));
    }

    /** Removes and returns the optOuts whose effect has ended, or has begun and is unanswered after the timeout. */
    List<Event> removeDueOptOuts(Instant now) {
        List<Event> dueOptOuts = new ArrayList<>();
        for (Map.Entry<String, Entry> mapping : entriesByEffectId.entrySet()) {
            Event optOut = mapping.getValue().optOut();
            Instant deadline = mapping.getValue().answerDeadline();
            if (deadline == null) {
                deadline = now.plus(ANSWER_TIMEOUT);
                mapping.setValue(new Entry(optOut, deadline));
            }
            if (!optOut.getEnd().isAfter(now) || (!optOut.getStart().isAfter(now) && !deadline.isAfter(now))) {
                dueOptOuts.add(optOut);
            }
        }
        dueOptOuts.forEach(this::recordAnswer);
        return dueOptOuts;
    }
}
