package dev.troth.core.actor;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.proto.EffectResponse;

/** The order of an agent's responses to an effect, which the escrow actor and the home both enforce. */
public final class EffectResponses {
    private EffectResponses() {}

    /** A decline is final, because the capacity may have been lowered since. A plant may trip after acknowledging. */
    public static boolean canFollow(EffectResponse previous, EffectResponse next) {
        return switch (next) {
            case EFFECT_RESPONSE_ACKNOWLEDGED, EFFECT_RESPONSE_EXPIRED -> previous == EFFECT_RESPONSE_UNSPECIFIED;
            case EFFECT_RESPONSE_DECLINED -> !isCancelling(previous);
            case EFFECT_RESPONSE_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    }

    /** Returns whether {@code response} says that the effect will not be delivered. */
    public static boolean isCancelling(EffectResponse response) {
        return response == EFFECT_RESPONSE_DECLINED || response == EFFECT_RESPONSE_EXPIRED;
    }
}
