package dev.troth.client;

import dev.troth.proto.Effect;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import java.time.Duration;
import java.util.List;

/**
 * A reader of an organization's durable effect feed. Not thread-safe.
 *
 * <p>To resume after a crash, act on the effects that {@link #poll} returned, then store {@link #getCursor}. A crash
 * between the two repeats those effects, so make the action idempotent on {@link Effect#getId}.
 */
public final class EffectFeed {
    private final TrothClient client;
    private final String resourceId;
    private String cursor;

    EffectFeed(TrothClient client, String resourceId, String cursor) {
        this.client = client;
        this.resourceId = resourceId;
        this.cursor = cursor;
    }

    /** Returns the next effects, or none if none arrives within {@code wait}. A failure leaves the cursor unchanged. */
    public List<Effect> poll(Duration wait) {
        ListEffectsResponse response = TrothClient.await(client.listEffects(ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setResource(resourceId)
                .setWaitMillis(wait.toMillis())
                .build()));
        cursor = response.getNextCursor();
        return response.getEffectsList();
    }

    /** Returns the position after the last effect returned. It is valid at every replica of the organization. */
    public String getCursor() {
        return cursor;
    }
}
