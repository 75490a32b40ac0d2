package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.RespondToEffectRequest;
import java.util.ArrayDeque;
import java.util.Queue;

/** Acknowledges one organization's effects, as its agents would, with a bounded number of open calls. Thread-safe. */
final class EffectAcknowledger {
    private static final int MAX_OPEN_CALL_COUNT = 256;

    private final TrothClient client;
    private final Queue<String> unsentEffectIds = new ArrayDeque<>();
    private int openCallCount;
    private long acknowledgedCount;
    private boolean failed;

    EffectAcknowledger(TrothClient client) {
        this.client = client;
    }

    synchronized void addEffect(String effectId) {
        unsentEffectIds.add(effectId);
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
        if (!failed && openCallCount < MAX_OPEN_CALL_COUNT && !unsentEffectIds.isEmpty()) {
            openCallCount++;
            var _ = client.respondToEffect(RespondToEffectRequest.newBuilder()
                            .setEffectId(unsentEffectIds.remove())
                            .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                            .build())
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
