package dev.troth.testkit.workload;

import static dev.troth.testkit.workload.WorkloadBuilder.SECOND;

import dev.troth.testkit.workload.PlannedRound.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Rounds with one deadline that each need several shared resources, beside steady traffic. A resource fits one pledge. */
public final class ContentionWorkload {
    private static final int PLEDGE_KW = 100;
    private static final int RANDOM_ROUND_COUNT = 300;
    private static final int PLEDGES_PER_ROUND = 40;
    private static final int ROUNDS_PER_RESOURCE = 30;
    private static final int CHAIN_LENGTH = 96;

    private final int organizationCount;
    private final Workload steady;
    private final SplittableRandom random;
    private final List<PlannedResource> resources;
    private final List<PlannedRound> rounds;
    private final List<PlannedPledge> pledges;

    private ContentionWorkload(Traffic traffic) {
        organizationCount = traffic.organizationIds().size();
        steady = Workloads.createSteady(traffic, Duration.ofSeconds(5));
        random = new SplittableRandom(traffic.seed());
        resources = new ArrayList<>(steady.resources());
        rounds = new ArrayList<>(steady.rounds());
        pledges = new ArrayList<>(steady.pledges());
    }

    /**
     * 300 rounds at random homes, each with a target of 80% of its capacity. {@code sharedPercent} of that capacity is on
     * random resources that are each offered to about 30 rounds, and the rest is firm.
     */
    public static Workload createRandom(Traffic traffic, int sharedPercent) {
        ContentionWorkload workload = new ContentionWorkload(traffic);
        int sharedCount = PLEDGES_PER_ROUND * sharedPercent / 100;
        List<Integer> resourceIndexes = new ArrayList<>();
        while (resourceIndexes.size() < RANDOM_ROUND_COUNT * sharedCount / ROUNDS_PER_RESOURCE) {
            resourceIndexes.add(workload.addResource(PLEDGE_KW));
        }
        for (int count = 0; count < RANDOM_ROUND_COUNT; count++) {
            int roundIndex = workload.addRound(
                    workload.random.nextInt(workload.organizationCount), PLEDGES_PER_ROUND * PLEDGE_KW * 4 / 5);
            Collections.shuffle(resourceIndexes, workload.random);
            resourceIndexes.subList(0, sharedCount).forEach(index -> workload.addSharedPledge(roundIndex, index));
            if (sharedCount < PLEDGES_PER_ROUND) {
                workload.addFirmPledge(roundIndex, (PLEDGES_PER_ROUND - sharedCount) * PLEDGE_KW);
            }
        }
        return workload.build();
    }

    /**
     * 96 rounds of one home. In the order of their ids, each shares one resource with either neighbor, and needs {@code
     * neededCount} of the two beside a firm pledge.
     */
    public static Workload createChain(Traffic traffic, int neededCount) {
        ContentionWorkload workload = new ContentionWorkload(traffic);
        List<Integer> roundIndexes = new ArrayList<>();
        while (roundIndexes.size() < CHAIN_LENGTH) {
            roundIndexes.add(workload.addRound(0, (1 + neededCount) * PLEDGE_KW));
        }
        // A round's id ends with its index in decimal.
        roundIndexes.sort(Comparator.comparing(String::valueOf));
        int resourceIndex = workload.addResource(PLEDGE_KW);
        for (int roundIndex : roundIndexes) {
            workload.addSharedPledge(roundIndex, resourceIndex);
            resourceIndex = workload.addResource(PLEDGE_KW);
            workload.addSharedPledge(roundIndex, resourceIndex);
            workload.addFirmPledge(roundIndex, PLEDGE_KW);
        }
        return workload.build();
    }

    private int addResource(int capacityKw) {
        resources.add(new PlannedResource(
                random.nextInt(organizationCount),
                "contended" + resources.size(),
                "",
                capacityKw,
                Collections.emptySortedMap()));
        return resources.size() - 1;
    }

    private int addRound(int homeIndex, int targetKw) {
        rounds.add(new PlannedRound(homeIndex, steady.measureStartNanos() + 3 * SECOND, 0, targetKw, Group.CONTENDED));
        return rounds.size() - 1;
    }

    private void addSharedPledge(int roundIndex, int resourceIndex) {
        addPledge(roundIndex, resourceIndex, PLEDGE_KW, /* shared= */ true);
    }

    private void addFirmPledge(int roundIndex, int kw) {
        addPledge(roundIndex, addResource(kw), kw, /* shared= */ false);
    }

    private void addPledge(int roundIndex, int resourceIndex, int kw, boolean shared) {
        long sendNanos = steady.measureStartNanos() + random.nextLong(SECOND);
        pledges.add(new PlannedPledge(sendNanos, roundIndex, resourceIndex, kw, shared, PlannedPledge.NO_NEIGHBOR));
    }

    private Workload build() {
        return new Workload(
                "gridlock",
                resources,
                rounds,
                WorkloadBuilder.sortBySendTime(pledges),
                List.of(),
                steady.measureStartNanos(),
                steady.measureEndNanos(),
                Group.CONTENDED);
    }
}
