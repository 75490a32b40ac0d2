package dev.troth.openadr.dispatch;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The effects that the VEN may not deliver, whatever response the log has. Their events are repeated under new numbers. An
 * answer removes the doubt. Without one, the acknowledgement expires, which warns and cancels nothing. The effect is declined
 * instead if the rules have no expiry, or if an optOut may have covered it and it has ended without an expiry. Not thread-safe.
 */
final class Confirmations {
    static final int MAX_ATTEMPT_COUNT = 3;
    static final Duration ANSWER_TIMEOUT = VenSession.RESEND_INTERVAL.multipliedBy(MAX_ATTEMPT_COUNT);
    static final Duration SLOW_ANSWER_TIMEOUT = Duration.ofMinutes(5);

    /** The organization ignores an expiry after the effect's end. This exceeds the interval of an idle session's checks. */
    private static final Duration MIN_EXPIRY_LEAD_TIME = Duration.ofSeconds(VenSession.MAX_IDLE_CALL_COUNT + 5);

    enum Cause {
        /** An optOut may have covered the effect. The VEN has then refused it or never received it, so it need not poll. */
        OPT_OUT(0, ANSWER_TIMEOUT),
        /** The event's id was cancelled or has ended before, and some VENs ignore such an id. */
        REUSED_ID(MAX_ATTEMPT_COUNT, ANSWER_TIMEOUT),
        /** The same holds only if the state file is old. By the file, the VEN runs the event. */
        POSSIBLY_REUSED_ID(MAX_ATTEMPT_COUNT, SLOW_ANSWER_TIMEOUT),
        /** The effect was acknowledged in an event that is now cancelled. The request expires with the effect. */
        MOVED_EFFECT(MAX_ATTEMPT_COUNT, SLOW_ANSWER_TIMEOUT);

        private final int attemptCount;
        private final Duration timeout;

        Cause(int attemptCount, Duration timeout) {
            this.attemptCount = attemptCount;
            this.timeout = timeout;
        }
    }

    record DueEffects(List<CertifiedEffect> toDecline, List<CertifiedEffect> toExpire) {}

    private static final class Request {
        /** Has only the effect in doubt. */
        final Event version;

        final Cause cause;
        final Instant startTime;
        int remainingAttemptCount;
        Instant attemptDeadline = Instant.MIN;
        /** Null until the organization's time is known. */
        @Nullable
        Instant answerDeadline;

        Request(Event version, Cause cause, Instant startTime) {
            this.version = version;
            this.cause = cause;
            this.startTime = startTime;
            this.remainingAttemptCount = cause.attemptCount;
        }

        Instant startTimeout(Instant now) {
            if (answerDeadline == null) {
                answerDeadline = now.plus(cause.timeout);
            }
            return answerDeadline;
        }

        CertifiedEffect getEffect() {
            return version.effects().getFirst();
        }

        /** An answer reverses an expiry, so it awaits no attempts. The organization applies none before the start. */
        boolean isExpiryDue(Instant now) {
            boolean isNearEnd = !now.plus(MIN_EXPIRY_LEAD_TIME).isBefore(version.getEnd());
            return (!now.isBefore(startTimeout(now)) || isNearEnd) && !now.isBefore(version.getStart());
        }

        boolean isDue(Instant now) {
            if (cause == Cause.OPT_OUT && !version.getEnd().isAfter(now)) {
                return true;
            }
            Instant dueTime = remainingAttemptCount == 0 ? startTime : version.getEnd();
            return Stream.of(startTimeout(now), attemptDeadline, dueTime).noneMatch(now::isBefore);
        }
    }

    private final Map<String, Request> requestsByEffectId = new LinkedHashMap<>();

    /** Of two causes for one effect, the one that {@link Cause} declares first applies. */
    void requireConfirmation(Event version, Cause cause) {
        if (version.effects().isEmpty()) {
            return;
        }
        Instant eventStart = version.getStart();
        for (CertifiedEffect effect : version.effects()) {
            var single = new Event(version.id(), version.modificationNumber(), false, List.of(effect));
            requestsByEffectId.merge(
                    effect.id(),
                    new Request(single, cause, cause == Cause.OPT_OUT ? effect.start() : eventStart),
                    (existing, added) -> added.cause.compareTo(existing.cause) < 0 ? added : existing);
        }
    }

    /** Counts the distribution of {@code event} as an attempt, unless the previous attempt is recent. */
    void recordAttempt(Event event, Instant now) {
        for (CertifiedEffect effect : event.effects()) {
            Request request = requestsByEffectId.get(effect.id());
            if (request != null && request.remainingAttemptCount > 0 && !now.isBefore(request.attemptDeadline)) {
                var _ = request.startTimeout(now);
                request.remainingAttemptCount--;
                request.attemptDeadline = now.plus(VenSession.RESEND_INTERVAL);
            }
        }
    }

    void removeEffects(List<CertifiedEffect> effects) {
        effects.forEach(effect -> requestsByEffectId.remove(effect.id()));
    }

    void removeMovedEffects(List<CertifiedEffect> effects) {
        effects.forEach(effect -> requestsByEffectId.computeIfPresent(
                effect.id(), (_, request) -> request.cause == Cause.MOVED_EFFECT ? null : request));
    }

    boolean containsEffectOf(Event event) {
        return event.effects().stream().anyMatch(effect -> requestsByEffectId.containsKey(effect.id()));
    }

    /** Returns one version for each effect that an optOut has put in doubt. */
    List<Event> listOptOuts() {
        return requestsByEffectId.values().stream()
                .filter(request -> request.cause == Cause.OPT_OUT)
                .map(request -> request.version)
                .toList();
    }

    boolean containsOptOut(Opt opt) {
        return listOptOuts().stream()
                .anyMatch(event ->
                        event.id().equals(opt.eventId()) && event.modificationNumber() == opt.modificationNumber());
    }

    /** Starts the timeout of each request that is new since the last call. Both predicates take an effect id. */
    DueEffects listDueEffects(Instant now, Predicate<String> canExpire, Predicate<String> hasExpired) {
        // The organization ignores an expiry after the end, so only a decline can then record a refusal.
        Predicate<Request> isUnrecordedRefusal = request -> request.cause == Cause.OPT_OUT
                && !request.version.getEnd().isAfter(now)
                && !hasExpired.test(request.getEffect().id());
        Predicate<Request> expires = isUnrecordedRefusal
                .negate()
                .and(request -> canExpire.test(request.getEffect().id()));
        requestsByEffectId
                .values()
                .removeIf(request -> (request.cause == Cause.MOVED_EFFECT || expires.test(request))
                        && !request.version.getEnd().isAfter(now));
        return new DueEffects(
                listEffects(expires.negate().and(request -> request.isDue(now))),
                listEffects(expires.and(request -> request.isExpiryDue(now))));
    }

    private List<CertifiedEffect> listEffects(Predicate<Request> isIncluded) {
        return requestsByEffectId.values().stream()
                .filter(isIncluded)
                .map(Request::getEffect)
                .toList();
    }
}
