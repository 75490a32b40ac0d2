package dev.troth.core.view;

import dev.troth.proto.Effect;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;

/** An effect that a block issued: its {@code effect_issued} event, with what the pledge's earlier events determine. */
public record IssuedEffect(
        String roundId, String resourceId, String pledgeName, long kw, Window window, boolean late, long pricePerMwh) {
    public Effect toProto() {
        String pledgeId = Identifiers.join(Identifiers.getOrganizationId(resourceId), pledgeName);
        return Effect.newBuilder()
                .setId(pledgeId)
                .setRoundId(roundId)
                .setPledgeId(pledgeId)
                .setResource(resourceId)
                .setKw(kw)
                .setWindow(window)
                .setLate(late)
                .setPricePerMwh(pricePerMwh)
                .build();
    }
}
