package dev.troth.openadr.dispatch;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One resource's recent and future effects.
 *
 * @param history in feed order
 * @param lastExpiredEnd the latest end among the effects that are too old to be listed
 */
record EffectSnapshot(List<Change> history, Instant lastExpiredEnd) {
    /** The issue of an effect, or its decline. */
    record Change(CertifiedEffect effect, boolean isDecline) {
        String getKey() {
            return (isDecline ? "declined " : "issued ") + effect.id();
        }
    }

    /** Returns the effects in feed order, including the declined ones. */
    List<CertifiedEffect> listEffects() {
        return history.stream()
                .filter(change -> !change.isDecline())
                .map(Change::effect)
                .toList();
    }

    Set<String> listDeclinedIds() {
        return history.stream()
                .filter(Change::isDecline)
                .map(change -> change.effect().id())
                .collect(Collectors.toSet());
    }

    /** Returns the key of the last change, or an empty string if there is none. */
    String getPosition() {
        return history.isEmpty() ? "" : history.getLast().getKey();
    }
}
