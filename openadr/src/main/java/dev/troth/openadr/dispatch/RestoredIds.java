package dev.troth.openadr.dispatch;

import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The event ids that are current again, after a change of the VEN's resource cancelled them or after they ended, and that
 * the VEN has not answered since. It may ignore such an id for good. Not thread-safe.
 */
final class RestoredIds {
    static final int MAX_ATTEMPT_COUNT = 3;

    private record Attempts(int count, Instant answerDeadline) {
        static final Attempts NONE = new Attempts(0, Instant.MIN);
    }

    private final Map<String, Attempts> attemptsById = new HashMap<>();
    /** Ids that were cancelled only if the state file is old. They are neither stored nor reported by {@link #isIgnored}. */
    private final Set<String> uncertainIds = new HashSet<>();

    Set<String> listIds() {
        return Set.copyOf(attemptsById.keySet());
    }

    boolean containsId(String eventId) {
        return attemptsById.containsKey(eventId);
    }

    void addIds(Collection<String> eventIds) {
        eventIds.forEach(id -> attemptsById.putIfAbsent(id, Attempts.NONE));
    }

    void addUncertainId(String eventId) {
        uncertainIds.add(eventId);
    }

    boolean mayBeRestored(String eventId) {
        return containsId(eventId) || uncertainIds.contains(eventId);
    }

    void recordAnswer(String eventId) {
        uncertainIds.remove(eventId);
        attemptsById.remove(eventId);
    }

    /** While {@code hasWithheldEffect}, a corrected configuration can restore an id that is not in {@code currentIds}. */
    void recordDistribution(Set<String> currentIds, boolean hasWithheldEffect, Instant now) {
        if (!hasWithheldEffect) {
            attemptsById.keySet().retainAll(currentIds);
        }
        attemptsById.replaceAll((id, attempts) -> !currentIds.contains(id) || now.isBefore(attempts.answerDeadline())
                ? attempts
                : new Attempts(attempts.count() + 1, now.plus(VenSession.RESEND_INTERVAL)));
    }

    boolean isIgnored(String eventId, Instant now) {
        Attempts attempts = attemptsById.getOrDefault(eventId, Attempts.NONE);
        int expiredCount = attempts.count() - (now.isBefore(attempts.answerDeadline()) ? 1 : 0);
        return expiredCount >= MAX_ATTEMPT_COUNT;
    }
}
