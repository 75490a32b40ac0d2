package dev.troth.testkit.workload;

import java.util.SortedMap;

/**
 * A resource to create before the run.
 *
 * @param capacityKw applies in every window that {@code capacityKwByWindow} omits
 */
public record PlannedResource(
        int organizationIndex,
        String name,
        String zone,
        long capacityKw,
        SortedMap<Integer, Long> capacityKwByWindow) {}
