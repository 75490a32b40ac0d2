package dev.troth.grid;

import dev.troth.protocol.Identifiers;

/**
 * One plant, factory or battery.
 *
 * @param name unique in the whole data set
 * @param kind {@code plant}, {@code factory} or {@code battery}
 */
public record GridResource(String organizationId, String name, String kind, long capacityKw, String zone) {
    public String getId() {
        return Identifiers.join(organizationId, name);
    }
}
