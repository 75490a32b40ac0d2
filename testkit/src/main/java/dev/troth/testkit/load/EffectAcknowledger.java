package dev.troth.testkit.load;

import dev.troth.client.BatchResult;
import dev.troth.client.TrothClient;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.RespondToEffectRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Acknowledges one organization's effects, as its agents would, with a bounded number of open calls. Thread-safe. */
final class EffectAcknowledger {
    private static final int MAX_BATCH_SIZE = 1_000;
    private static final int MAX_OPEN_BATCH_COUNT = 4;
    private static final int MAX_OPEN_SINGLE_COUNT = 256;

    private record UnsentEffect(String id, String roundId) {}

    private final TrothClient client;
    private final boolean usesBatches;
    private final Consumer<String> onAcknowledged;
    private final Queue<UnsentEffect> unsentEffects = new ArrayDeque<>();
    private int openCallCount;
    private long acknowledgedCount;
    private boolean failed;

    /** {@code onAcknowledged} receives the round id of each acknowledged effect. */
    EffectAcknowledger(TrothClient client, boolean usesBatches, Consumer<String> onAcknowledged) {
        this.client = client;
        this.usesBatches = usesBatches;
        this.onAcknowledged = onAcknowledged;
    }

    synchronized void addEffects(List<Effect> effects) {
        effects.forEach(effect -> unsentEffects.add(new UnsentEffect(effect.getId(), effect.getRoundId())));
        sendEffects();
    }

    /** Returns false for ever once a call has failed. */
    synchronized boolean isDrained() {
        return openCallCount == 0 && !failed;
    }

    synchronized long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    /** No effect waits for a batch to fill. */
    private void sendEffects() {
        int maxOpenCallCount = usesBatches ? MAX_OPEN_BATCH_COUNT : MAX_OPEN_SINGLE_COUNT;
        while (!failed && openCallCount < maxOpenCallCount && !unsentEffects.isEmpty()) {
            List<UnsentEffect> effects = new ArrayList<>();
            while (!unsentEffects.isEmpty() && effects.size() < (usesBatches ? MAX_BATCH_SIZE : 1)) {
                effects.add(unsentEffects.remove());
            }
            openCallCount++;
            var _ = startCall(effects)
                    .thenRun(() -> effects.forEach(effect -> onAcknowledged.accept(effect.roundId())))
                    .whenComplete((_, failure) -> finishCall(effects.size(), failure == null));
        }
    }

    private CompletableFuture<?> startCall(List<UnsentEffect> effects) {
        List<RespondToEffectRequest> requests = effects.stream()
                .map(effect -> RespondToEffectRequest.newBuilder()
                        .setEffectId(effect.id())
                        .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                        .build())
                .toList();
        return usesBatches
                ? client.respondToEffects(requests).thenAccept(results -> results.forEach(BatchResult::getOrThrow))
                : client.respondToEffect(requests.getFirst());
    }

    private synchronized void finishCall(int effectCount, boolean succeeded) {
        openCallCount--;
        acknowledgedCount += succeeded ? effectCount : 0;
        failed |= !succeeded;
        sendEffects();
    }
}
