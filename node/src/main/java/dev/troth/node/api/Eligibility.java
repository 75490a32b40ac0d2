package dev.troth.node.api;

import com.google.common.collect.ImmutableSetMultimap;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import java.util.Set;

/** The products of one caller's resources, each with its zones. A resource without a zone has the empty one. */
record Eligibility(ImmutableSetMultimap<String, String> zonesByProduct) {
    static final Eligibility NONE = new Eligibility(ImmutableSetMultimap.of());

    boolean includesRound(RoundTerms round) {
        Set<String> zones = zonesByProduct.get(round.getProduct());
        return round.getZonesCount() == 0
                ? !zones.isEmpty()
                : round.getZonesList().stream().anyMatch(zones::contains);
    }

    /** Returns this instance if {@code resources} add nothing. */
    Eligibility addResources(Iterable<ResourceTerms> resources) {
        ImmutableSetMultimap.Builder<String, String> extended = null;
        for (ResourceTerms resource : resources) {
            if (!zonesByProduct.containsEntry(resource.getProduct(), resource.getZone())) {
                if (extended == null) {
                    extended = ImmutableSetMultimap.<String, String>builder().putAll(zonesByProduct);
                }
                extended.put(resource.getProduct(), resource.getZone());
            }
        }
        return extended == null ? this : new Eligibility(extended.build());
    }
}
