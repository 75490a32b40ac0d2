package dev.troth.testkit.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Draws rounds and their pledges from a {@link Population}. */
final class WorkloadBuilder {
    static final long MILLISECOND = 1_000_000L;
    static final long SECOND = 1_000 * MILLISECOND;
    static final long FIRST_SEND_LEAD_NANOS = PledgePeriod.DEFAULT.firstLead().toNanos();
    static final long LAST_SEND_LEAD_NANOS = PledgePeriod.DEFAULT.lastLead().toNanos();
    /** A round's target, as a share of the kW that are offered to it. */
    static final double REACHABLE_TARGET_RATIO = 0.8;

    private static final double UNREACHABLE_TARGET_RATIO = 1.2;
    /** Round sizes follow Zipf's law over each 25 rounds. The largest is 6.55 times the mean. */
    private static final int ROUND_SIZE_RANK_COUNT = 25;

    private static final double LARGEST_ROUND_RATIO = 262.0 / 40;

    /** The half-open interval [startNanos, endNanos). */
    record Interval(long startNanos, long endNanos) {
        boolean contains(long nanos) {
            return nanos >= startNanos && nanos < endNanos;
        }
    }

    private final Traffic traffic;
    private final Population population;
    private final SplittableRandom random;
    private final ZipfSampler homeSampler;
    private final List<PlannedRound> rounds = new ArrayList<>();
    private final List<PlannedPledge> pledges = new ArrayList<>();

    WorkloadBuilder(Traffic traffic, boolean scarce) {
        this(traffic, SyntheticPopulation.DEFAULT_RESOURCE_COUNT, scarce);
    }

    /** The grid data set ignores {@code resourceCount} and {@code scarce}. */
    WorkloadBuilder(Traffic traffic, int resourceCount, boolean scarce) {
        int organizationCount = traffic.organizationIds().size();
        this.traffic = traffic;
        this.population = traffic.grid()
                ? new GridPopulation(traffic.organizationIds())
                : new SyntheticPopulation(organizationCount, resourceCount, scarce);
        this.random = new SplittableRandom(traffic.seed());
        this.homeSampler = new ZipfSampler(organizationCount);
    }

    /** Adds evenly spaced rounds whose pledges arrive at the steady rate throughout {@code active}. */
    void addSteadyRounds(Interval active) {
        addRisingRounds(active, traffic.pledgesPerSecond(), PledgePeriod.DEFAULT);
    }

    /** As {@link #addSteadyRounds}, but after the warm-up the rate rises to {@code finalPledgesPerSecond}. */
    void addRisingRounds(Interval active, int finalPledgesPerSecond, PledgePeriod period) {
        long firstLeadNanos = period.firstLead().toNanos();
        long lastLeadNanos = period.lastLead().toNanos();
        for (long index = 0; ; index++) {
            long deadlineNanos = active.startNanos()
                    + lastLeadNanos
                    + index * traffic.meanRoundSize() * SECOND / finalPledgesPerSecond;
            if (deadlineNanos >= active.endNanos() + firstLeadNanos) {
                return;
            }
            double keptRatio = getRate(active, deadlineNanos, finalPledgesPerSecond) / finalPledgesPerSecond;
            if (keptRatio < 1 && random.nextDouble() > keptRatio) {
                continue;
            }
            // The stride is coprime with the rank count, so large and small rounds interleave.
            long rank = 1 + index * 7 % ROUND_SIZE_RANK_COUNT;
            int pledgeCount = (int) Math.round(LARGEST_ROUND_RATIO * traffic.meanRoundSize() / rank);
            Interval sendTimes = new Interval(deadlineNanos - firstLeadNanos, deadlineNanos - lastLeadNanos);
            addRound(PlannedRound.Group.STEADY, deadlineNanos, pledgeCount, sendTimes, active, drawTargetRatio());
        }
    }

    /** In the ramp, the rate rises with the square of the time, so it stays low while the replicas interpret code. */
    private double getRate(Interval active, long nanos, int finalPledgesPerSecond) {
        double elapsedNanos = (double) (nanos - active.startNanos());
        long rampNanos = traffic.ramp().toNanos();
        long warmupNanos = traffic.warmup().toNanos();
        int initialRate = traffic.pledgesPerSecond();
        if (elapsedNanos < rampNanos) {
            return initialRate * Math.pow(elapsedNanos / rampNanos, 2);
        }
        long riseNanos = Math.max(1, active.endNanos() - active.startNanos() - warmupNanos);
        return initialRate
                + (finalPledgesPerSecond - initialRate) * Math.clamp((elapsedNanos - warmupNanos) / riseNanos, 0, 1);
    }

    /** A fifth of the rounds cannot reach their target. */
    double drawTargetRatio() {
        return drawTargetRatio(REACHABLE_TARGET_RATIO);
    }

    double drawTargetRatio(double reachableRatio) {
        return random.nextInt(5) == 0 ? UNREACHABLE_TARGET_RATIO : reachableRatio;
    }

    /** Draws send times uniformly from {@code sendTimes}, and drops the pledges that fall outside {@code active}. */
    void addRound(
            PlannedRound.Group group,
            long deadlineNanos,
            int pledgeCount,
            Interval sendTimes,
            Interval active,
            double targetRatio) {
        int homeIndex = homeSampler.drawIndex(random);
        int windowIndex = (int) (deadlineNanos / SECOND) + random.nextInt(4);
        if (group == PlannedRound.Group.ALIGNED) {
            // Thousands of rounds in four windows would exhaust fixed capacities.
            windowIndex += random.nextInt(96);
        }
        long targetKw = 0;
        for (PlannedPledge pledge : drawPledges(rounds.size(), pledgeCount, sendTimes, group)) {
            if (active.contains(pledge.sendNanos())) {
                pledges.add(pledge);
                targetKw += (long) (pledge.kw() * targetRatio);
            }
        }
        if (targetKw > 0) {
            long wholeDeadlineNanos = Math.ceilDiv(deadlineNanos, MILLISECOND) * MILLISECOND;
            rounds.add(new PlannedRound(homeIndex, wholeDeadlineNanos, windowIndex, targetKw, group));
        }
    }

    /** Adds pledges to the last round without raising its target. */
    void addPledgesToLastRound(int pledgeCount, Interval sendTimes) {
        pledges.addAll(drawPledges(
                rounds.size() - 1, pledgeCount, sendTimes, rounds.getLast().group()));
    }

    void setHomeOfLastRound(int homeIndex) {
        PlannedRound last = rounds.removeLast();
        rounds.add(
                new PlannedRound(homeIndex, last.deadlineNanos(), last.windowIndex(), last.targetKw(), last.group()));
    }

    Workload build(String name, Interval measured, PlannedRound.Group primaryGroup) {
        return new Workload(
                name,
                population.createResources(rounds, pledges),
                List.copyOf(rounds),
                sortBySendTime(pledges),
                List.of(),
                measured.startNanos(),
                measured.endNanos(),
                primaryGroup);
    }

    static List<PlannedPledge> sortBySendTime(List<PlannedPledge> pledges) {
        PlannedPledge[] sorted = pledges.toArray(PlannedPledge[]::new);
        Arrays.parallelSort(sorted, Comparator.comparingLong(PlannedPledge::sendNanos));
        return List.of(sorted);
    }

    private List<PlannedPledge> drawPledges(int roundIndex, int count, Interval sendTimes, PlannedRound.Group group) {
        List<PlannedPledge> drawn = new ArrayList<>(count + 1);
        while (drawn.size() < count) {
            long sendNanos = random.nextLong(sendTimes.startNanos(), sendTimes.endNanos());
            drawn.addAll(population.drawPledges(random, sendNanos, roundIndex, group != PlannedRound.Group.STAMPEDE));
        }
        return drawn;
    }
}
