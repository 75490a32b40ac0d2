package dev.troth.testkit.workload;

import static dev.troth.testkit.workload.WorkloadBuilder.FIRST_SEND_LEAD_NANOS;
import static dev.troth.testkit.workload.WorkloadBuilder.MILLISECOND;

import dev.troth.testkit.workload.WorkloadBuilder.Interval;
import java.time.Duration;
import java.util.List;

/**
 * The steady workload with shorter rounds, for a simulation in which a virtual second takes a minute. The rate, the round
 * sizes and the skew are the same, but a round collects its pledges in 0.3 s instead of 3 s.
 */
public final class GrowthWorkload {
    /** A round is opened this long before its deadline, so that its announcement precedes its first pledge. */
    public static final Duration ROUND_LIFETIME = Duration.ofMillis(1_100);

    private static final int TIME_COMPRESSION = 10;
    private static final int MEAN_ROUND_SIZE = 40;
    /** Lets a round's last pledge reach its home, since compression shortens the lead of that pledge too. */
    private static final long DEADLINE_DELAY_NANOS = 125 * MILLISECOND;
    /** Rounds of full size close, and their outcomes are applied, from this time on. */
    private static final long WARMUP_NANOS = FIRST_SEND_LEAD_NANOS / TIME_COMPRESSION + 2 * DEADLINE_DELAY_NANOS;

    private GrowthWorkload() {}

    /** Pledges end with the measurement. Rounds are opened until then, so the last of them get none. */
    public static Workload create(
            List<String> organizationIds, int agentCount, int pledgesPerSecond, Duration duration, long seed) {
        long endNanos = WARMUP_NANOS + duration.toNanos();
        var traffic = new Traffic(
                organizationIds,
                pledgesPerSecond / TIME_COMPRESSION,
                MEAN_ROUND_SIZE,
                Duration.ZERO,
                Duration.ZERO,
                /* grid= */ false,
                seed);
        var active = new Interval(0, (endNanos + ROUND_LIFETIME.toNanos()) * TIME_COMPRESSION);
        var builder = new WorkloadBuilder(traffic, agentCount, /* scarce= */ false);
        builder.addSteadyRounds(active);
        Workload steady = builder.build("growth", active, PlannedRound.Group.STEADY);
        return new Workload(
                steady.name(),
                steady.resources(),
                steady.rounds().stream()
                        .map(GrowthWorkload::compressRound)
                        .takeWhile(round -> round.deadlineNanos() < endNanos + ROUND_LIFETIME.toNanos())
                        .toList(),
                steady.pledges().stream()
                        .map(GrowthWorkload::compressPledge)
                        .takeWhile(pledge -> pledge.sendNanos() < endNanos)
                        .toList(),
                List.of(),
                WARMUP_NANOS,
                endNanos,
                steady.primaryGroup());
    }

    private static PlannedRound compressRound(PlannedRound round) {
        long deadlineNanos = round.deadlineNanos() / TIME_COMPRESSION / MILLISECOND * MILLISECOND;
        return new PlannedRound(
                round.homeIndex(),
                deadlineNanos + DEADLINE_DELAY_NANOS,
                round.windowIndex(),
                round.targetKw(),
                round.group());
    }

    private static PlannedPledge compressPledge(PlannedPledge pledge) {
        return new PlannedPledge(
                pledge.sendNanos() / TIME_COMPRESSION,
                pledge.roundIndex(),
                pledge.resourceIndex(),
                pledge.kw(),
                pledge.shared(),
                pledge.neighborIndex());
    }
}
