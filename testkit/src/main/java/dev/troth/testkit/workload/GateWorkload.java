package dev.troth.testkit.workload;

import static dev.troth.testkit.workload.WorkloadBuilder.LAST_SEND_LEAD_NANOS;
import static dev.troth.testkit.workload.WorkloadBuilder.MILLISECOND;
import static dev.troth.testkit.workload.WorkloadBuilder.REACHABLE_TARGET_RATIO;

import dev.troth.testkit.workload.PlannedRound.Group;
import dev.troth.testkit.workload.WorkloadBuilder.Interval;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A market's consecutive gates amid steady traffic. Each gate has the preload of its rounds, the warm-up, and a measured
 * interval with the common deadline in its middle. No resource lacks capacity.
 *
 * @param roundCount for each gate
 * @param marketTerms the gates' rounds have a cap, {@code max_kw} and standby, and their pledges have prices
 */
public record GateWorkload(int gateCount, int roundCount, int preloadPledgesPerSecond, boolean marketTerms) {
    /** A capped round is offered twice its target, so about half of its pledges are surplus or standby. */
    private static final double CAPPED_TARGET_RATIO = 0.5;

    private static final int MIN_PRICE_PER_MWH = 20;
    private static final int MAX_PRICE_PER_MWH = 400;

    public Workload create(Traffic traffic, Duration duration) {
        long preloadNanos =
                MILLISECOND * Math.ceilDiv(1_000L * roundCount * traffic.meanRoundSize(), preloadPledgesPerSecond);
        long startNanos = preloadNanos + traffic.warmup().toNanos();
        long periodNanos = startNanos - traffic.ramp().toNanos() + duration.toNanos();
        Interval measured = new Interval(startNanos, startNanos + (gateCount - 1) * periodNanos + duration.toNanos());
        WorkloadBuilder builder = new WorkloadBuilder(traffic, false);
        builder.addSteadyRounds(new Interval(preloadNanos, measured.endNanos()));
        long preloadStartNanos = 0;
        for (int gateIndex = 0; gateIndex < gateCount; gateIndex++) {
            Interval preload = new Interval(preloadStartNanos, preloadStartNanos + preloadNanos);
            long gateStartNanos = startNanos + gateIndex * periodNanos;
            long deadlineNanos = gateStartNanos + Math.max(duration.toNanos() / 2, LAST_SEND_LEAD_NANOS);
            for (int index = 0; index < roundCount; index++) {
                double targetRatio =
                        builder.drawTargetRatio(marketTerms ? CAPPED_TARGET_RATIO : REACHABLE_TARGET_RATIO);
                builder.addRound(Group.ALIGNED, deadlineNanos, traffic.meanRoundSize(), preload, preload, targetRatio);
            }
            preloadStartNanos = gateStartNanos + duration.toNanos();
        }
        Workload plain = builder.build("gates", measured, Group.ALIGNED);
        return new Workload(
                marketTerms ? "market" : plain.name(),
                raiseCapacities(plain),
                marketTerms ? addCaps(plain) : plain.rounds(),
                marketTerms ? addBids(plain, new SplittableRandom(traffic.seed()).split()) : plain.pledges(),
                plain.faults(),
                plain.measureStartNanos(),
                plain.measureEndNanos(),
                plain.primaryGroup());
    }

    /** Returns resources whose constant capacity covers the pledges of their busiest window. */
    private static List<PlannedResource> raiseCapacities(Workload workload) {
        List<Map<Integer, Long>> pledgedKwByWindow = workload.resources().stream()
                .<Map<Integer, Long>>map(_ -> new HashMap<>())
                .toList();
        for (PlannedPledge pledge : workload.pledges()) {
            pledgedKwByWindow
                    .get(pledge.resourceIndex())
                    .merge(workload.rounds().get(pledge.roundIndex()).windowIndex(), (long) pledge.kw(), Long::sum);
        }
        return IntStream.range(0, pledgedKwByWindow.size())
                .mapToObj(index -> {
                    PlannedResource resource = workload.resources().get(index);
                    return new PlannedResource(
                            resource.organizationIndex(),
                            resource.name(),
                            resource.zone(),
                            pledgedKwByWindow.get(index).values().stream().reduce(resource.capacityKw(), Math::max),
                            Collections.emptySortedMap());
                })
                .toList();
    }

    /** The cap is the target, {@code max_kw} is 5% above it, and standby is a fifth of it. */
    private static List<PlannedRound> addCaps(Workload workload) {
        return workload.rounds().stream()
                .map(round -> round.group() == Group.ALIGNED
                        ? round.withCap(new PlannedRound.Cap(
                                round.targetKw(), round.targetKw() * 21 / 20, round.targetKw() / 5))
                        : round)
                .toList();
    }

    /** Half of the pledges can be lowered to a quarter of their kW. */
    private static List<PlannedPledge> addBids(Workload workload, SplittableRandom random) {
        return workload.pledges().stream()
                .map(pledge -> workload.rounds().get(pledge.roundIndex()).group() == Group.ALIGNED
                        ? pledge.withBid(new PlannedPledge.Bid(
                                random.nextInt(MIN_PRICE_PER_MWH, MAX_PRICE_PER_MWH),
                                random.nextBoolean() ? pledge.kw() / 4 : 0))
                        : pledge)
                .toList();
    }
}
