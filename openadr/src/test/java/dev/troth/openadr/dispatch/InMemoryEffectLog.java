package dev.troth.openadr.dispatch;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;

import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An effect log whose times are minutes since the epoch. */
final class InMemoryEffectLog implements EffectLog {
    final List<CertifiedEffect> effects = new ArrayList<>();
    final Map<String, EffectResponse> responses = new HashMap<>();
    final Map<CertifiedEffect, String> withheldEffects = new HashMap<>();
    Instant time = Instant.EPOCH;
    Duration readDuration = Duration.ZERO;
    boolean available = true;
    private final Set<Change> history = new LinkedHashSet<>();
    private Instant lastExpiredEnd = Instant.EPOCH;

    static Instant toInstant(long minute) {
        return Instant.ofEpochSecond(60 * minute);
    }

    void addEffect(String id, long kw, long startMinute, long endMinute) {
        effects.add(
                new CertifiedEffect(id, "home:round", kw, toInstant(startMinute), toInstant(endMinute), time, "00"));
        history.add(new Change(effects.getLast(), false));
    }

    void declineEffect(String id) {
        recordResponse(id, EFFECT_RESPONSE_DECLINED, "");
    }

    void expireEffects(long thresholdMinute) {
        for (CertifiedEffect effect : List.copyOf(effects)) {
            if (effect.end().isBefore(toInstant(thresholdMinute))) {
                effects.remove(effect);
                history.removeIf(change -> change.effect().equals(effect));
                lastExpiredEnd = effect.end().isAfter(lastExpiredEnd) ? effect.end() : lastExpiredEnd;
            }
        }
    }

    boolean isDeclined(String id) {
        return responses.get(id) == EFFECT_RESPONSE_DECLINED;
    }

    @Override
    public Instant readTime() {
        if (!available) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "no quorum");
        }
        return time;
    }

    @Override
    public Map<CertifiedEffect, String> listWithheldEffects() {
        return withheldEffects;
    }

    @Override
    public boolean isAnswered(String effectId) {
        return responses.containsKey(effectId);
    }

    @Override
    public EffectSnapshot readSnapshot(Instant now) {
        time = time.plus(readDuration);
        return new EffectSnapshot(List.copyOf(history), lastExpiredEnd);
    }

    @Override
    public void recordResponse(String effectId, EffectResponse response, String reason) {
        if (isDeclined(effectId) && response != EFFECT_RESPONSE_DECLINED) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_STATE, effectId + " was declined");
        }
        responses.put(effectId, response);
        effects.stream()
                .filter(effect -> isDeclined(effect.id()))
                .forEach(effect -> history.add(new Change(effect, true)));
    }
}
