package dev.troth.testkit.workload;

import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Resources, split evenly over the organizations, that make firm pledges of 100 to 1,000 kW. The traffic of the
 * organizations follows Zipf's law. In each window, a resource has exactly the capacity that it pledges.
 */
final class SyntheticPopulation implements Population {
    static final int DEFAULT_RESOURCE_COUNT = 4_000;

    private final int organizationCount;
    private final int resourcesPerOrganization;
    private final boolean scarce;
    private final ZipfSampler organizationSampler;
    private final ZipfSampler resourceSampler;

    /** If {@code scarce}, every tenth resource has only 70% of that capacity, so some pledges are refused. */
    SyntheticPopulation(int organizationCount, int resourceCount, boolean scarce) {
        this.organizationCount = organizationCount;
        this.resourcesPerOrganization = resourceCount / organizationCount;
        this.scarce = scarce;
        this.organizationSampler = new ZipfSampler(organizationCount);
        this.resourceSampler = new ZipfSampler(resourcesPerOrganization);
    }

    @Override
    public List<PlannedPledge> drawPledges(RandomGenerator random, long sendNanos, int roundIndex, boolean skewed) {
        int kw = random.nextInt(100, 1_001);
        int organizationIndex = organizationSampler.drawIndex(random);
        int rank = skewed ? resourceSampler.drawIndex(random) : random.nextInt(resourcesPerOrganization);
        int resourceIndex = organizationIndex * resourcesPerOrganization + rank;
        return List.of(new PlannedPledge(sendNanos, roundIndex, resourceIndex, kw, false, PlannedPledge.NO_NEIGHBOR));
    }

    @Override
    public List<PlannedResource> createResources(List<PlannedRound> rounds, List<PlannedPledge> pledges) {
        List<PlannedResource> resources = IntStream.range(0, organizationCount * resourcesPerOrganization)
                .mapToObj(index ->
                        new PlannedResource(index / resourcesPerOrganization, "res" + index, "", 1, new TreeMap<>()))
                .toList();
        for (PlannedPledge pledge : pledges) {
            resources
                    .get(pledge.resourceIndex())
                    .capacityKwByWindow()
                    .merge(rounds.get(pledge.roundIndex()).windowIndex(), (long) pledge.kw(), Long::sum);
        }
        for (int index = 0; scarce && index < resources.size(); index++) {
            if (index % resourcesPerOrganization % 10 == 9) {
                resources.get(index).capacityKwByWindow().replaceAll((_, kw) -> kw * 7 / 10);
            }
        }
        return resources;
    }
}
