package dev.troth.cli.resource;

import dev.troth.proto.ResourceTerms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One resource of a CSV file. A null component means that the file has no such column. */
record ResourceRow(
        String name,
        long capacityKw,
        @Nullable String product,
        @Nullable String zone,
        @Nullable List<String> agents) {

    ResourceTerms applyTo(ResourceTerms existing) {
        var terms = existing.toBuilder().setCapacityKw(capacityKw);
        if (product != null) {
            terms.setProduct(product);
        }
        if (zone != null) {
            terms.setZone(zone);
        }
        if (agents != null) {
            terms.clearAgents().addAllAgents(agents);
        }
        return terms.build();
    }
}
