package dev.troth.core.actor;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.proto.EffectResponse;

/** The order of an agent's responses to an effect, which the escrow actor and the home both enforce. */
public final class EffectResponses {
    private EffectResponses() {}

    /** A decline is final, because the capacity may have been lowered since. A plant may trip after acknowledging. */
    public static boolean canFollow(EffectResponse previous, EffectResponse next) {
        return switch (next) {
            case EFFECT_RESPONSE_ACKNOWLEDGED -> previous == EFFECT_RESPONSE_UNSPECIFIED;
            case EFFECT_RESPONSE_DECLINED -> previous != EFFECT_RESPONSE_DECLINED;
            case EFFECT_RESPONSE_UNSPECIFIED, EFFECT_RESPONSE_EXPIRED, UNRECOGNIZED -> false;
        };
    }
}
