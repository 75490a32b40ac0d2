package dev.troth.core.view;

import dev.troth.proto.EffectWarning;
import dev.troth.protocol.Identifiers;

/**
 * A warning about one effect.
 *
 * @param shared all fields but the effect's id, resource and kW; many effects of a round have one instance
 */
public record IssuedWarning(EffectWarning shared, String resourceId, String pledgeName, long kw) {
    public EffectWarning toProto() {
        return shared.toBuilder()
                .setEffectId(Identifiers.join(Identifiers.getOrganizationId(resourceId), pledgeName))
                .setResource(resourceId)
                .setKw(kw)
                .build();
    }
}
