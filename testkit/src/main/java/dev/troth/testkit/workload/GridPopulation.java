package dev.troth.testkit.workload;

import static java.util.Objects.requireNonNull;

import dev.troth.grid.GridData;
import dev.troth.grid.GridResource;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The grid data set, at its real capacities. The skew comes from the sizes of its owners. A fifth of the draws are two
 * neighbors that pledge on each other, and a tenth of the pledges are shared.
 */
final class GridPopulation implements Population {
    /** Keeps the data set's aggregated rows from filling a round alone. */
    private static final long MAX_FLEXIBLE_KW = 40_000;

    private final List<String> organizationIds;
    private final GridData grid;
    private final Map<GridResource, Integer> indexes = new HashMap<>();

    GridPopulation(List<String> organizationIds) {
        this.organizationIds = organizationIds;
        this.grid = GridData.load(organizationIds);
        grid.getResources().forEach(resource -> indexes.put(resource, indexes.size()));
    }

    @Override
    public List<PlannedPledge> drawPledges(RandomGenerator random, long sendNanos, int roundIndex, boolean skewed) {
        int index = random.nextInt(grid.getResources().size());
        if (random.nextInt(5) != 0) {
            return List.of(drawPledge(random, sendNanos, roundIndex, index, PlannedPledge.NO_NEIGHBOR));
        }
        List<GridResource> neighbors = grid.getNeighbors(grid.getResources().get(index));
        int neighborIndex = requireNonNull(indexes.get(neighbors.get(random.nextInt(neighbors.size()))));
        return List.of(
                drawPledge(random, sendNanos, roundIndex, index, neighborIndex),
                drawPledge(random, sendNanos, roundIndex, neighborIndex, index));
    }

    @Override
    public List<PlannedResource> createResources(List<PlannedRound> rounds, List<PlannedPledge> pledges) {
        return grid.getResources().stream()
                .map(resource -> new PlannedResource(
                        organizationIds.indexOf(resource.organizationId()),
                        resource.name(),
                        resource.zone(),
                        resource.capacityKw(),
                        Collections.emptySortedMap()))
                .toList();
    }

    private PlannedPledge drawPledge(
            RandomGenerator random, long sendNanos, int roundIndex, int resourceIndex, int neighborIndex) {
        long flexibleKw = Math.min(grid.getResources().get(resourceIndex).capacityKw(), MAX_FLEXIBLE_KW);
        int kw = (int) (flexibleKw * random.nextInt(5, 31) / 100);
        return new PlannedPledge(sendNanos, roundIndex, resourceIndex, kw, random.nextInt(10) == 0, neighborIndex);
    }
}
