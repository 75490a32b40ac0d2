package dev.troth.openadr.dispatch;

import dev.troth.proto.EffectResponse;
import java.time.Instant;

/** One resource's effects in its organization's log. A method that cannot reach the log throws {@code ApiException}. */
interface EffectLog {
    /**
     * Reflects every effect and every decline of a current effect that was certified before this call. It first declines
     * each current effect that has lost its condition, because a VEN cannot be told anything but to deliver or not.
     */
    EffectSnapshot readSnapshot(Instant now);

    void recordResponse(String effectId, EffectResponse response, String reason);
}
