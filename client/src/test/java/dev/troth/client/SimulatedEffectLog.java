package dev.troth.client;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Pledge;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.RecoveryCursor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An organization's effects, pledges and feed, for one resource. A cursor is a position in the feed. */
final class SimulatedEffectLog {
    static final String RESOURCE_ID = "own:battery";

    final List<Effect> effects = new ArrayList<>();
    /** Each element has one entry. */
    final List<ListEffectsResponse> feed = new ArrayList<>();

    private final Map<String, Pledge.Builder> pledges = new LinkedHashMap<>();

    /** When each acknowledgement expires. */
    final Map<String, Long> expiryMillisById = new TreeMap<>();

    private int recoveryCount;

    void issueEffect(String effectId, long startMillis, long endMillis, long kw) {
        Effect effect = Effect.newBuilder()
                .setId(effectId)
                .setRoundId("home:round")
                .setKw(kw)
                .setResource(RESOURCE_ID)
                .setWindow(Window.newBuilder().setStartMillis(startMillis).setEndMillis(endMillis))
                .build();
        effects.add(effect);
        pledges.put(effectId, Pledge.newBuilder());
        feed.add(ListEffectsResponse.newBuilder().addEffects(effect).build());
    }

    /** Loses every effect, and invalidates the cursors. */
    void recoverSite() {
        effects.clear();
        feed.clear();
        pledges.clear();
        expiryMillisById.clear();
        recoveryCount++;
    }

    String getCursorPrefix() {
        return new RecoveryCursor(recoveryCount, "own:").format();
    }

    boolean isCurrentCursor(String cursor) {
        return cursor.isEmpty() || cursor.startsWith(getCursorPrefix());
    }

    void requireCurrentCursor(String cursor) {
        if (!isCurrentCursor(cursor)) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "cursor=" + cursor);
        }
    }

    Pledge.Builder getPledge(String effectId) {
        Pledge.Builder pledge = pledges.get(effectId);
        if (pledge == null) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_NOT_FOUND, effectId);
        }
        return pledge;
    }

    void declineEffect(String effectId) {
        if (getPledge(effectId).getEffectResponse() != EFFECT_RESPONSE_DECLINED) {
            getPledge(effectId).setEffectResponse(EFFECT_RESPONSE_DECLINED);
            addNotice(effectId, NoticeReason.NOTICE_REASON_DECLINED);
        }
    }

    void loseCondition(String effectId) {
        getPledge(effectId).setConditionLost(true);
        addNotice(effectId, NoticeReason.NOTICE_REASON_CONDITION_LOST);
    }

    void addWarning(String effectId, WarningReason reason, long standDownMillis) {
        getPledge(effectId).setStandDownAtMillis(standDownMillis);
        feed.add(ListEffectsResponse.newBuilder()
                .addWarnings(EffectWarning.newBuilder()
                        .setEffectId(effectId)
                        .setWindow(getWindow(effectId))
                        .setReason(reason)
                        .setStandDownAtMillis(standDownMillis))
                .build());
    }

    private void addNotice(String effectId, NoticeReason reason) {
        feed.add(ListEffectsResponse.newBuilder()
                .addNotices(EffectNotice.newBuilder()
                        .setEffectId(effectId)
                        .setResource(RESOURCE_ID)
                        .setWindow(getWindow(effectId))
                        .setReason(reason)
                        .setIssued(true))
                .build());
    }

    private void renewAcknowledgement(String effectId, long validForMillis, long nowMillis) {
        Window window = getWindow(effectId);
        long expiryMillis = Math.max(nowMillis + validForMillis, window.getStartMillis());
        getPledge(effectId).setAcknowledgementExpired(false);
        expiryMillisById.remove(effectId);
        if (validForMillis != 0 && expiryMillis < window.getEndMillis()) {
            expiryMillisById.put(effectId, expiryMillis);
        }
    }

    /** Returns the effects whose acknowledgement has expired since the last call. */
    List<String> expireAcknowledgements(long nowMillis) {
        List<String> effectIds = expiryMillisById.keySet().stream()
                .filter(effectId -> expiryMillisById.get(effectId) <= nowMillis
                        && getPledge(effectId).getEffectResponse() == EFFECT_RESPONSE_ACKNOWLEDGED)
                .toList();
        effectIds.forEach(expiryMillisById::remove);
        effectIds.forEach(effectId -> getPledge(effectId).setAcknowledgementExpired(true));
        return effectIds;
    }

    private Window getWindow(String effectId) {
        return effects.stream()
                .filter(effect -> effect.getId().equals(effectId))
                .findFirst()
                .orElseThrow()
                .getWindow();
    }

    boolean isActive(Effect effect, long nowMillis) {
        Pledge.Builder pledge = getPledge(effect.getId());
        return nowMillis < effect.getWindow().getEndMillis()
                && (pledge.getStandDownAtMillis() == 0 || nowMillis < pledge.getStandDownAtMillis())
                && pledge.getEffectResponse() != EFFECT_RESPONSE_DECLINED
                && !pledge.getConditionLost();
    }

    ListEffectsResponse listActiveEffects(long nowMillis) {
        return ListEffectsResponse.newBuilder()
                .addAllEffects(effects.stream()
                        .filter(effect -> isActive(effect, nowMillis))
                        .toList())
                .setNextCursor(getCursorPrefix() + feed.size())
                .build();
    }

    ListEffectsResponse readFeed(int startPosition, int endPosition) {
        var page = ListEffectsResponse.newBuilder();
        feed.subList(startPosition, endPosition).forEach(page::mergeFrom);
        return page.setNextCursor(getCursorPrefix() + endPosition)
                .setHasMore(endPosition < feed.size())
                .build();
    }

    Pledge applyResponse(RespondToEffectRequest request, long nowMillis) {
        Pledge.Builder pledge = getPledge(request.getEffectId());
        if (request.getReason().length() > 1_024) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_TOO_LARGE, "reason");
        }
        boolean isClaim = !request.getInstance().isEmpty();
        if (request.getResponse() == EFFECT_RESPONSE_DECLINED) {
            declineEffect(request.getEffectId());
        } else if (pledge.getEffectResponse() == EFFECT_RESPONSE_DECLINED
                || (isClaim && !List.of("", request.getInstance()).contains(pledge.getInstance()))) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_STATE, "declined or claimed");
        } else {
            pledge.setEffectResponse(EFFECT_RESPONSE_ACKNOWLEDGED)
                    .setInstance(isClaim ? request.getInstance() : pledge.getInstance());
            if (pledge.getInstance().equals(request.getInstance())) {
                renewAcknowledgement(request.getEffectId(), request.getValidForMillis(), nowMillis);
            }
        }
        return pledge.build();
    }
}
