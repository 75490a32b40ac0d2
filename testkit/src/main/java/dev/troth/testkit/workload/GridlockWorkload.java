package dev.troth.testkit.workload;

import static dev.troth.testkit.workload.WorkloadBuilder.SECOND;

import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.workload.PlannedRound.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Resources of 40 MW that are each shared among 30 rounds with one deadline, while the last organization is paused.
 *
 * <p>On half of the resources, every round needs the 40 MW, so exactly one of the 30 must finalize. On the other half,
 * every round also has a firm pledge that meets its target. Steady traffic runs among the organizations that are not
 * paused.
 */
public final class GridlockWorkload {
    private static final int ROUNDS_PER_RESOURCE = 30;
    private static final int SHARED_KW = 40_000;
    private static final int FALLBACK_KW = 10_000;
    /** The shared pledges are sent in the first measured second, and are acknowledged well before the pause. */
    private static final long DEADLINE_OFFSET_NANOS = 3 * SECOND;

    private final int organizationCount;
    private final int pausedIndex;
    private final boolean pauses;
    private final Workload steady;
    private final SplittableRandom random;
    private final List<PlannedResource> resources;
    private final List<PlannedRound> rounds;
    private final List<PlannedPledge> pledges;

    private GridlockWorkload(Traffic traffic, Duration pause) {
        organizationCount = traffic.organizationIds().size();
        pausedIndex = organizationCount - 1;
        pauses = pause.isPositive();
        Traffic untouched = new Traffic(
                traffic.organizationIds().subList(0, pausedIndex),
                traffic.pledgesPerSecond(),
                traffic.meanRoundSize(),
                traffic.warmup(),
                traffic.ramp(),
                traffic.grid(),
                traffic.seed());
        steady = Workloads.createSteady(untouched, pause.plusNanos(DEADLINE_OFFSET_NANOS + 2 * SECOND));
        random = new SplittableRandom(traffic.seed());
        resources = new ArrayList<>(steady.resources());
        rounds = new ArrayList<>(steady.rounds());
        pledges = new ArrayList<>(steady.pledges());
    }

    /**
     * Generates the workload.
     *
     * @param pause zero for no fault
     * @param pauseOffset from the common deadline; just after it, the paused organization's rounds hold locks
     */
    public static Workload create(Traffic traffic, int resourceCount, Duration pause, Duration pauseOffset) {
        if (traffic.organizationIds().size() < 2) {
            throw new IllegalArgumentException("the gridlock workload needs at least 2 organizations");
        }
        return new GridlockWorkload(traffic, pause).build(resourceCount, pause, pauseOffset);
    }

    private Workload build(int resourceCount, Duration pause, Duration pauseOffset) {
        for (int index = 0; index < resourceCount; index++) {
            int ownerIndex = index / 2 % organizationCount;
            int sharedIndex = addResource(ownerIndex, "shared" + index, SHARED_KW);
            if (index % 2 == 0) {
                addContendedRounds(sharedIndex, ownerIndex);
            } else {
                addFallbackRounds(
                        sharedIndex,
                        addResource(index % pausedIndex, "firm" + index, ROUNDS_PER_RESOURCE * FALLBACK_KW));
            }
        }
        Fault fault = new Fault(
                Fault.Kind.PAUSE_ORGANIZATION, pausedIndex, getDeadlineNanos() + pauseOffset.toNanos(), pause);
        return new Workload(
                "gridlock",
                resources,
                rounds,
                WorkloadBuilder.sortBySendTime(pledges),
                pauses ? List.of(fault) : List.of(),
                steady.measureStartNanos(),
                steady.measureEndNanos(),
                Group.CONTENDED);
    }

    private void addContendedRounds(int sharedIndex, int ownerIndex) {
        for (int index = 0; index < ROUNDS_PER_RESOURCE; index++) {
            int homeIndex = random.nextInt(organizationCount);
            boolean blocked = pauses && (homeIndex == pausedIndex || ownerIndex == pausedIndex);
            addRound(homeIndex, SHARED_KW, blocked ? Group.BLOCKED : Group.CONTENDED);
            addPledgeToLastRound(sharedIndex, SHARED_KW, true);
        }
    }

    private void addFallbackRounds(int sharedIndex, int firmIndex) {
        for (int index = 0; index < ROUNDS_PER_RESOURCE; index++) {
            addRound(random.nextInt(pausedIndex), FALLBACK_KW, Group.FALLBACK);
            addPledgeToLastRound(sharedIndex, SHARED_KW, true);
            addPledgeToLastRound(firmIndex, FALLBACK_KW, false);
        }
    }

    private int addResource(int organizationIndex, String name, long capacityKw) {
        resources.add(new PlannedResource(organizationIndex, name, "", capacityKw, Collections.emptySortedMap()));
        return resources.size() - 1;
    }

    private void addRound(int homeIndex, long targetKw, Group group) {
        rounds.add(new PlannedRound(homeIndex, getDeadlineNanos(), 0, targetKw, group));
    }

    private void addPledgeToLastRound(int resourceIndex, int kw, boolean shared) {
        long sendNanos = steady.measureStartNanos() + random.nextLong(SECOND);
        pledges.add(
                new PlannedPledge(sendNanos, rounds.size() - 1, resourceIndex, kw, shared, PlannedPledge.NO_NEIGHBOR));
    }

    private long getDeadlineNanos() {
        return steady.measureStartNanos() + DEADLINE_OFFSET_NANOS;
    }
}
