package dev.troth.cli.resource;

import dev.troth.core.validation.Defaults;
import dev.troth.proto.ResourceTerms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One resource of a CSV file. A null component means that the file has no such column. */
record ResourceRow(
        String name,
        long capacityKw,
        @Nullable String product,
        @Nullable String zone,
        @Nullable List<String> agents,
        @Nullable List<String> zones,
        List<String> meterIds) {
    ResourceRow(
            String name,
            long capacityKw,
            @Nullable String product,
            @Nullable String zone,
            @Nullable List<String> agents) {
        this(name, capacityKw, product, zone, agents, null, List.of());
    }

    /** What an empty cell does to a term that is set. */
    enum EmptyCells {
        KEEP,
        CLEAR
    }

    /** @throws IllegalArgumentException if {@code emptyCells} is null, and the result depends on it */
    ResourceTerms applyTo(ResourceTerms existing, @Nullable EmptyCells emptyCells) {
        if (emptyCells != null) {
            return mergeInto(existing, emptyCells == EmptyCells.CLEAR);
        }
        ResourceTerms kept = mergeInto(existing, false);
        if (!kept.equals(mergeInto(existing, true))) {
            throw new IllegalArgumentException("a cell is empty, but the resource has a value for it;"
                    + " give --empty-cells keep or --empty-cells clear");
        }
        return kept;
    }

    private ResourceTerms mergeInto(ResourceTerms existing, boolean emptyCellClears) {
        var terms = existing.toBuilder().setCapacityKw(capacityKw);
        if (product != null && (emptyCellClears || !product.isEmpty())) {
            terms.setProduct(product);
        }
        if (zone != null && (emptyCellClears || !zone.isEmpty())) {
            terms.setZone(zone);
        }
        if (agents != null && (emptyCellClears || !agents.isEmpty())) {
            terms.clearAgents().addAllAgents(agents);
        }
        if (zones != null && (emptyCellClears || !zones.isEmpty())) {
            terms.clearZones().addAllZones(zones);
        }
        return Defaults.apply(terms.build());
    }
}
