package dev.troth.openadr.dispatch;

import dev.troth.openadr.dispatch.EffectSnapshot.Position;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which of the effects that cannot be sent prevent a distribution, and when they are declined. Not thread-safe. */
final class WithheldEffects {
    private static final Logger LOGGER = LoggerFactory.getLogger(WithheldEffects.class);

    private final EffectLog log;
    private final SentEvents sentEvents;
    /** The effects that the first read withheld, and whose acknowledgement an earlier process may have logged. */
    private final Set<String> initiallyAnsweredIds = new HashSet<>();
    /** The withheld effects whose acknowledgement is known to be another client's. */
    private Set<String> unsentEffectIds;

    WithheldEffects(EffectLog log, SentEvents sentEvents, Set<String> unsentEffectIds) {
        this.log = log;
        this.sentEvents = sentEvents;
        this.unsentEffectIds = unsentEffectIds;
    }

    Set<String> getUnsentEffectIds() {
        return unsentEffectIds;
    }

    /** Returns whether an effect that the VEN may have is no longer withheld: it has ended, or is declined or verified. */
    boolean hasReleasedEffect(Instant readTime) {
        return !listAnsweredIds(Set.of(), readTime).containsAll(initiallyAnsweredIds);
    }

    void recordRead(boolean isFirstRead, Instant readTime) {
        initiallyAnsweredIds.retainAll(listAnsweredIds(Set.of(), readTime));
        if (isFirstRead) {
            initiallyAnsweredIds.addAll(listAnsweredIds(unsentEffectIds, readTime));
        }
        unsentEffectIds = listAnsweredIds(initiallyAnsweredIds, readTime);
    }

    boolean hasEffect(Instant now) {
        return streamEffects(now).findAny().isPresent();
    }

    /** Returns the withheld effects that the VEN may hold. A distribution without one of them would cancel it. */
    List<CertifiedEffect> listHeldEffects(Instant now) {
        return streamEffects(now).filter(this::mayBeHeld).toList();
    }

    List<CertifiedEffect> listDueUnsentEffects(Instant now) {
        return streamEffects(now)
                .filter(effect -> !effect.start().isAfter(now) && !log.isAnswered(effect.id()) && !mayBeHeld(effect))
                .toList();
    }

    /** Returns {@link #listHeldEffects} once another change is due. */
    List<CertifiedEffect> listBlockingEffects(Collection<Event> currentEvents, Instant now) {
        List<CertifiedEffect> heldEffects = listHeldEffects(now);
        return heldEffects.isEmpty() || hasDueChange(currentEvents, now) ? heldEffects : List.of();
    }

    /** Logs each withheld effect, and throws {@link ApiException} if the VEN may hold one. */
    void requireNoHeldEffect(Instant readTime) {
        log.listWithheldEffects().forEach((effect, cause) -> {
            if (effect.end().isAfter(readTime)) {
                String description = "effect_id=" + effect.id() + " cannot be sent to its OpenADR controller: " + cause;
                LOGGER.error("Withholding an effect that starts at {}: {}", effect.start(), description);
                if (mayBeHeld(effect)) {
                    throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, description);
                }
            }
        });
    }

    private boolean hasDueChange(Collection<Event> currentEvents, Instant now) {
        Set<CertifiedEffect> changed = new HashSet<>(
                log.listChangedEffects(sentEvents.hasCurrentFormat() ? sentEvents.getPosition() : Position.START));
        changed.removeAll(log.listWithheldEffects().keySet());
        // The response that had one of these may have been lost.
        sentEvents.streamEvents().filter(Event::cancelled).forEach(event -> changed.addAll(event.effects()));
        currentEvents.stream()
                .flatMap(event -> event.effects().stream())
                .filter(effect -> !log.isAnswered(effect.id()))
                .forEach(changed::add);
        return changed.stream().anyMatch(effect -> effect.overlaps(now, now.plus(VenSession.CHANGE_LEAD_TIME)))
                || hasDueStandDown(currentEvents, now);
    }

    /**
     * A stand-down is neither an issue nor a decline, so {@link EffectLog#listChangedEffects} omits it. A withheld effect's own
     * counts only if it leaves no delivery, because the decline would otherwise stop the plant before the ordered time.
     */
    private boolean hasDueStandDown(Collection<Event> currentEvents, Instant now) {
        return Stream.concat(
                        currentEvents.stream().flatMap(event -> event.effects().stream()),
                        listHeldEffects(now).stream()
                                .filter(effect -> effect.deliveryEnd().equals(effect.start())))
                .filter(effect -> effect.endsEarly() && effect.end().isAfter(now))
                .filter(effect -> effect.deliveryEnd().isBefore(now.plus(VenSession.CHANGE_LEAD_TIME)))
                .anyMatch(effect -> !sentEvents.hasAnsweredEventWith(effect));
    }

    private Stream<CertifiedEffect> streamEffects(Instant now) {
        return log.listWithheldEffects().keySet().stream()
                .filter(effect -> effect.end().isAfter(now));
    }

    private Set<String> listAnsweredIds(Set<String> excludedIds, Instant readTime) {
        return streamEffects(readTime)
                .map(CertifiedEffect::id)
                .filter(id -> log.isAnswered(id) && !excludedIds.contains(id))
                .collect(Collectors.toSet());
    }

    private boolean mayBeHeld(CertifiedEffect withheld) {
        return initiallyAnsweredIds.contains(withheld.id())
                || sentEvents
                        .streamEvents()
                        .filter(sent -> !sent.cancelled())
                        .flatMap(sent -> sent.effects().stream())
                        .anyMatch(sent -> sent.id().equals(withheld.id()));
    }
}
