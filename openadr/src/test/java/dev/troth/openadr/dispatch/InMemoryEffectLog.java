package dev.troth.openadr.dispatch;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.troth.openadr.dispatch.EffectSnapshot.Change;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An effect log whose times are minutes since the epoch. */
final class InMemoryEffectLog implements EffectLog {
    final List<CertifiedEffect> effects = new ArrayList<>();
    final Map<String, EffectResponse> responses = new HashMap<>();
    final Map<CertifiedEffect, String> withheldEffects = new HashMap<>();
    final Set<String> deferredIds = new HashSet<>();
    final Set<String> otherProductIds = new HashSet<>();
    Instant time = Instant.EPOCH;
    Duration readDuration = Duration.ZERO;
    Runnable readListener = () -> {};
    final Set<String> expiredAcknowledgementIds = new HashSet<>();
    final Set<String> unreadablePledgeIds = new HashSet<>();
    boolean supportsExpiry = true;
    boolean available = true;
    /** False as in a new {@link ClientEffectLog}, which knows of no expiry before its first snapshot. */
    boolean hasSnapshot = true;

    long recoveryCount;
    private final Set<Change> history = new LinkedHashSet<>();
    private final Set<String> unorderedDeclinedIds = new HashSet<>();
    private final Set<Change> logOrder = new LinkedHashSet<>();
    private final Map<String, String> reasonsById = new HashMap<>();
    private final EffectWarnings warnings = new EffectWarnings();
    private Instant expiryThreshold = Instant.EPOCH;

    static Instant toInstant(long minute) {
        return Instant.ofEpochSecond(60 * minute);
    }

    void addEffect(String id, long kw, long startMinute, long endMinute) {
        addEffect(id, "home:round", kw, startMinute, endMinute);
    }

    void addEffect(String id, String roundId, long kw, long startMinute, long endMinute) {
        effects.add(new CertifiedEffect(id, roundId, kw, toInstant(startMinute), toInstant(endMinute), time, "00"));
        history.add(new Change(effects.getLast(), false));
        logOrder.add(new Change(effects.getLast(), false));
    }

    void scheduleStandDown(String id, long minute) {
        effects.replaceAll(effect ->
                effect.id().equals(id) ? effect.withStandDown(toInstant(minute).toEpochMilli()) : effect);
        Map<String, CertifiedEffect> effectsById = Maps.uniqueIndex(effects, CertifiedEffect::id);
        for (Set<Change> changes : List.of(history, logOrder)) {
            List<Change> previous = List.copyOf(changes);
            changes.clear();
            previous.forEach(change -> changes.add(
                    new Change(effectsById.getOrDefault(change.effect().id(), change.effect()), change.isDecline())));
        }
    }

    void addWarning(String id, WarningReason reason) {
        warnings.recordWarning(
                EffectWarning.newBuilder()
                        .setEffectId(id)
                        .setReason(reason)
                        .setWindow(Window.newBuilder().setEndMillis(Long.MAX_VALUE))
                        .build(),
                time);
    }

    @Override
    public @Nullable WarningReason findWarning(String effectId) {
        return warnings.findReason(effectId);
    }

    void declineEffect(String id) {
        recordResponse(id, EFFECT_RESPONSE_DECLINED, "");
    }

    void declineEffectUnderVersion1(String id) {
        if (!isDeclined(id)) {
            unorderedDeclinedIds.add(id);
            declineEffect(id);
        }
    }

    void expireEffects(long thresholdMinute) {
        expiryThreshold = toInstant(thresholdMinute);
        effects.removeIf(effect -> effect.end().isBefore(expiryThreshold));
    }

    @Override
    public boolean isDeclined(String id) {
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
    public Supplier<Instant> captureTime() {
        Instant capturedTime = time;
        return () -> capturedTime;
    }

    @Override
    public Map<CertifiedEffect, String> listWithheldEffects() {
        return Maps.filterKeys(withheldEffects, effect -> !isDeclined(effect.id()));
    }

    @Override
    public void refreshWithheldEffects(Instant now) {}

    @Override
    public List<CertifiedEffect> listChangedEffects(EffectSnapshot.Position position) {
        return new EffectSnapshot(List.copyOf(history), Instant.EPOCH, unorderedDeclinedIds, deferredIds)
                .listChangedEffects(position);
    }

    @Override
    public boolean isAnswered(String effectId) {
        return responses.containsKey(effectId);
    }

    @Override
    public EffectSnapshot readSnapshot(Instant now) {
        readListener.run();
        time = time.plus(readDuration);
        hasSnapshot = true;
        return readExtendedSnapshot(now, expiryThreshold);
    }

    @Override
    public EffectSnapshot readExtendedSnapshot(Instant now, Instant threshold) {
        Set<String> unsentIds =
                Maps.filterValues(reasonsById, ResponseReasons.WITHHELD::equals).keySet();
        return createSnapshot(Instant.MIN, threshold, Sets.union(otherProductIds, unsentIds));
    }

    @Override
    public boolean isUnverified(String effectId) {
        return withheldEffects.keySet().stream().anyMatch(effect -> effect.id().equals(effectId));
    }

    @Override
    public boolean isDeclinedUnsent(String effectId) {
        return ResponseReasons.WITHHELD.equals(reasonsById.get(effectId));
    }

    @Override
    public Map<String, Opt> readOptIns() {
        Map<String, Opt> optIns = new HashMap<>();
        reasonsById.forEach((id, reason) -> ResponseReasons.parseOptIn(reason).ifPresent(opt -> optIns.put(id, opt)));
        return optIns;
    }

    @Override
    public List<Change> readLogOrder(List<Change> changes) {
        return logOrder.stream().filter(Set.copyOf(changes)::contains).toList();
    }

    @Override
    public EffectSnapshot getReplaySnapshot(Instant now) {
        return createSnapshot(now, expiryThreshold, Set.of());
    }

    private EffectSnapshot createSnapshot(Instant maxWithheldEnd, Instant threshold, Set<String> excludedIds) {
        List<Change> sendable = history.stream()
                .filter(change -> !excludedIds.contains(change.effect().id()))
                .filter(change -> !listWithheldEffects().containsKey(change.effect())
                        || !change.effect().end().isAfter(maxWithheldEnd))
                .toList();
        return new EffectSnapshot(sendable, Instant.EPOCH, Set.copyOf(unorderedDeclinedIds), Set.copyOf(deferredIds))
                .expireEffects(threshold);
    }

    @Override
    public Set<String> listPossiblyWithheldIds() {
        return effects.stream()
                .map(CertifiedEffect::id)
                .filter(id -> !isAnswered(id))
                .collect(Collectors.toSet());
    }

    @Override
    public long getRecoveryCount() {
        return recoveryCount;
    }

    @Override
    public boolean isLostInRecovery(CertifiedEffect effect) {
        return recoveryCount > 0
                && effects.stream()
                        .noneMatch(current -> current.id().equals(effect.id())
                                && current.roundId().equals(effect.roundId())
                                && current.start().equals(effect.start())
                                && current.end().equals(effect.end()));
    }

    @Override
    public boolean canExpireAcknowledgement(String effectId) {
        return isInSnapshot(effectId) && supportsExpiry;
    }

    @Override
    public void expireAcknowledgement(CertifiedEffect effect) {
        if (isAnswered(effect.id()) && !isDeclined(effect.id())) {
            expiredAcknowledgementIds.add(effect.id());
        }
    }

    @Override
    public boolean hasExpiredAcknowledgement(String effectId) {
        return isInSnapshot(effectId) && expiredAcknowledgementIds.contains(effectId);
    }

    @Override
    public boolean declineEndedEffect(CertifiedEffect effect, String reason) {
        if (unreadablePledgeIds.contains(effect.id())) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the history store is unreachable");
        }
        if (expiredAcknowledgementIds.contains(effect.id())) {
            return false;
        }
        recordResponse(effect.id(), EFFECT_RESPONSE_DECLINED, reason);
        return true;
    }

    private boolean isInSnapshot(String effectId) {
        return hasSnapshot && effects.stream().anyMatch(effect -> effect.id().equals(effectId));
    }

    @Override
    public void recordResponse(String effectId, EffectResponse response, String reason) {
        if (isDeclined(effectId) && response != EFFECT_RESPONSE_DECLINED) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_STATE, effectId + " was declined");
        }
        expiredAcknowledgementIds.remove(effectId);
        if (responses.put(effectId, response) != response) {
            reasonsById.put(effectId, reason);
        }
        effects.stream()
                .filter(effect -> isDeclined(effect.id()))
                .forEach(effect -> logOrder.add(new Change(effect, true)));
        effects.stream()
                .filter(effect -> isDeclined(effect.id()) && !unorderedDeclinedIds.contains(effect.id()))
                .forEach(effect -> history.add(new Change(effect, true)));
    }
}
