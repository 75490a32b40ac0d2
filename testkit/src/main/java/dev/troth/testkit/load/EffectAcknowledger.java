package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.RespondToEffectRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Acknowledges one organization's effects, as its agents would, with a bounded number of open calls. Thread-safe. */
final class EffectAcknowledger {
    private static final int MAX_OPEN_CALL_COUNT = 256;

    private record UnsentEffect(String id, String roundId) {}

    private final TrothClient client;
    private final Consumer<String> onAcknowledged;
    private final Queue<UnsentEffect> unsentEffects = new ArrayDeque<>();
    private int openCallCount;
    private long acknowledgedCount;
    private boolean failed;

    /** {@code onAcknowledged} receives the round id of each acknowledged effect. */
    EffectAcknowledger(TrothClient client, Consumer<String> onAcknowledged) {
        this.onAcknowledged = onAcknowledged;
        this.client = client;
    }

    synchronized void addEffect(String effectId, String roundId) {
        unsentEffects.add(new UnsentEffect(effectId, roundId));
        sendNextEffect();
    }

    /** Returns false for ever once a call has failed. */
    synchronized boolean isDrained() {
        return openCallCount == 0 && !failed;
    }

    synchronized long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    private void sendNextEffect() {
        if (!failed && openCallCount < MAX_OPEN_CALL_COUNT && !unsentEffects.isEmpty()) {
            UnsentEffect effect = unsentEffects.remove();
            openCallCount++;
            var _ = client.respondToEffect(RespondToEffectRequest.newBuilder()
                            .setEffectId(effect.id())
                            .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                            .build())
                    .thenRun(() -> onAcknowledged.accept(effect.roundId()))
                    .whenComplete((_, failure) -> finishCall(failure == null));
        }
    }

    private synchronized void finishCall(boolean succeeded) {
        openCallCount--;
        acknowledgedCount += succeeded ? 1 : 0;
        failed |= !succeeded;
        sendNextEffect();
    }
}
