package dev.troth.openadr.dispatch;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Determines from the log which effects an event id and a number denote, if {@link SentEvents} lacks that version. */
final class VersionResolver {
    /**
     * One read of the log.
     *
     * @param events by id, including the ended ones
     * @param optIns by effect id, the VEN's answer that acknowledged the effect
     */
    record Evidence(List<CertifiedEffect> effects, Map<String, Event> events, Map<String, Opt> optIns, Instant now) {}

    /** The effects that a version certainly has, and the others that it may have. */
    record Contents(List<CertifiedEffect> certain, List<CertifiedEffect> possible) {}

    private final EffectLog log;
    private final SentEvents sentEvents;
    /** By id. The events that the file had when this session began. */
    private final Map<String, Event> initialEvents;
    /** A version that was numbered before this time may lack effects of {@link #initialEvents}. */
    private final Instant initialEventsReadAt;

    VersionResolver(EffectLog log, SentEvents sentEvents, DistributionFile.Contents stored) {
        this.log = log;
        this.sentEvents = sentEvents;
        this.initialEvents = Event.indexById(stored.events());
        this.initialEventsReadAt = stored.eventsReadAt();
    }

    /** Returns whether {@code opt} can denote only the content of {@code current}. */
    boolean denotesEvent(Opt opt, Event current, Instant now) {
        return current.modificationNumber() == opt.modificationNumber() || isUnstoredRepeat(opt, current, now);
    }

    Contents resolveVersion(Opt opt, Evidence evidence) {
        long number = opt.modificationNumber();
        Event current = evidence.events().get(opt.eventId());
        if (current != null && denotesEvent(opt, current, evidence.now())) {
            return new Contents(current.effects(), List.of());
        }
        boolean isTimeNumber = number >= (current == null ? evidence.effects() : current.effects()).size();
        // An event is named after its first effect in feed order.
        List<CertifiedEffect> candidates = evidence.effects().stream()
                .filter(effect -> !isTimeNumber || effect.decidedAt().getEpochSecond() <= number)
                .dropWhile(effect -> !(opt.eventId() + "~").startsWith(effect.id() + "~"))
                .toList();
        if (candidates.isEmpty() || number > evidence.now().getEpochSecond()) {
            return new Contents(List.of(), List.of());
        }
        boolean isAccepted = evidence.optIns().containsValue(new Opt(opt.eventId(), number, true));
        Set<CertifiedEffect> certain = new HashSet<>();
        if (!sentEvents.isSuperseded(opt) && (isAccepted || !mayBeCancellation(opt, current, evidence.now()))) {
            // Under one id, an event only gains effects.
            certain.add(candidates.getFirst());
            certain.addAll(isTimeNumber ? listStoredEffects(opt) : List.of());
            for (CertifiedEffect effect : candidates) {
                Opt optIn = evidence.optIns().get(effect.id());
                if (optIn != null && optIn.eventId().equals(opt.eventId()) && optIn.modificationNumber() <= number) {
                    certain.add(effect);
                }
            }
        }
        // An accepted version's effects are answered, so it was not joined to another event by an unanswered one.
        List<CertifiedEffect> reachable =
                listReachableEffects(candidates, effect -> !isAccepted || log.isAnswered(effect.id()));
        return new Contents(
                candidates.stream().filter(certain::contains).toList(),
                reachable.stream()
                        .filter(effect -> !certain.contains(effect) && !log.isDeclined(effect.id()))
                        .toList());
    }

    /** Returns the effects that extend the first one's event, or that those with {@code mayJoin} connect to it. */
    private static List<CertifiedEffect> listReachableEffects(
            List<CertifiedEffect> effects, Predicate<CertifiedEffect> mayJoin) {
        CertifiedEffect first = effects.getFirst();
        Instant start = first.start();
        Instant end = first.end();
        for (EventSchedule.Chain chain :
                EventSchedule.listChains(effects.stream().filter(mayJoin).toList(), Set.of())) {
            if (first.overlaps(chain.start(), chain.end())) {
                start = chain.start();
                end = chain.end();
            }
        }
        List<CertifiedEffect> reachable = new ArrayList<>();
        for (CertifiedEffect effect : effects) {
            if (effect.overlaps(start, end)) {
                reachable.add(effect);
                start = Collections.min(List.of(start, effect.start()));
                end = Collections.max(List.of(end, effect.end()));
            }
        }
        return reachable;
    }

    private boolean mayBeCancellation(Opt opt, @Nullable Event current, Instant now) {
        return opt.modificationNumber() > 0
                && (current == null
                        || (sentEvents.mayBeReused(current.id())
                                && current.effects().getFirst().end().isAfter(now)));
    }

    /** Returns whether {@code opt} names a Unix-time number of {@code current} that a lost or old file lacks. */
    private boolean isUnstoredRepeat(Opt opt, Event current, Instant now) {
        return (sentEvents.exceedsSentNumber(opt) || !current.getEnd().isAfter(now))
                && !sentEvents.isCreated(current.id())
                && !sentEvents.mayBeReused(current.id())
                && opt.modificationNumber()
                        >= current.effects().getLast().decidedAt().getEpochSecond()
                && opt.modificationNumber() <= now.getEpochSecond()
                && (current.effects().size() == 1 || current.effects().equals(listStoredEffects(opt)));
    }

    /** Returns the effects that, by the initial file, the event had before the Unix time that is {@code opt}'s number. */
    private List<CertifiedEffect> listStoredEffects(Opt opt) {
        Event stored = initialEvents.get(opt.eventId());
        return stored != null && !stored.cancelled() && opt.modificationNumber() > initialEventsReadAt.getEpochSecond()
                ? stored.effects()
                : List.of();
    }
}
