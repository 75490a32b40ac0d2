package dev.troth.testkit.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** A set of resources, and how their agents pledge. */
sealed interface Population permits SyntheticPopulation, GridPopulation {
    /**
     * Returns one pledge, or two that depend on each other.
     *
     * @param skewed whether a few resources are far busier than the rest
     */
    List<PlannedPledge> drawPledges(RandomGenerator random, long sendNanos, int roundIndex, boolean skewed);

    /** Returns the resources, in index order, with capacities that suit the planned pledges. */
    List<PlannedResource> createResources(List<PlannedRound> rounds, List<PlannedPledge> pledges);
}
