import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Rounds and pledges with the distributions of {@code troth bench steady} and {@code troth bench stampede}. */
final class Workload {
    static final int RESOURCE_COUNT = 4_000;

    private static final long SECOND = RunClock.SECOND;
    private static final long FIRST_SEND_LEAD_NANOS = 13 * SECOND / 4;
    private static final long LAST_SEND_LEAD_NANOS = SECOND / 4;

    /** A stampede starts after the rounds of its warm-up have closed. */
    private static final long STAMPEDE_DELAY_NANOS = 7 * SECOND / 2;

    private static final int MAX_STAMPEDE_WARMUP_RATE = 10_000;
    private static final int MEAN_ROUND_SIZE = 40;

    /** Ascending by send time. */
    final List<Pledge> pledges = new ArrayList<>();

    /** Ascending by deadline. */
    final List<Round> rounds = new ArrayList<>();

    final long measureStartNanos;
    final long measureEndNanos;

    private final SplittableRandom random;
    private final IntSupplier organizationSampler;

    Workload(Options options) {
        random = new SplittableRandom(options.seed());
        measureStartNanos = options.warmupSeconds() * SECOND + (options.stampede() ? STAMPEDE_DELAY_NANOS : 0);
        measureEndNanos = measureStartNanos + (options.stampede() ? 2 : options.measuredSeconds()) * SECOND;
        organizationSampler = createZipfSampler(options.organizationCount());
        int resourceCount = RESOURCE_COUNT / options.organizationCount();
        if (options.stampede()) {
            int pledgeCount = options.stampedePledgeCount();
            addSteadyRounds(
                    Math.min(MAX_STAMPEDE_WARMUP_RATE, pledgeCount),
                    measureStartNanos - STAMPEDE_DELAY_NANOS,
                    resourceCount);
            addRound(
                    measureEndNanos,
                    pledgeCount,
                    measureStartNanos,
                    measureEndNanos,
                    measureEndNanos,
                    0.8,
                    () -> random.nextInt(resourceCount));
        } else {
            addSteadyRounds(options.pledgesPerSecond(), measureEndNanos, resourceCount);
        }
        pledges.sort(Comparator.comparingLong(pledge -> pledge.sendNanos));
        for (int index = 0; index < pledges.size(); index++) {
            pledges.get(index).id = index;
        }
    }

    private void addSteadyRounds(int pledgesPerSecond, long endNanos, int resourceCount) {
        IntSupplier resourceSampler = createZipfSampler(resourceCount);
        for (long index = 0; ; index++) {
            long deadlineNanos = LAST_SEND_LEAD_NANOS + index * MEAN_ROUND_SIZE * SECOND / pledgesPerSecond;
            if (deadlineNanos >= endNanos + FIRST_SEND_LEAD_NANOS) {
                return;
            }
            // Sizes follow Zipf's law over each 25 rounds, from 262 down to 10. A fifth of the targets are unreachable.
            int pledgeCount = (int) Math.round(262.0 / (1 + index * 7 % 25));
            addRound(
                    deadlineNanos,
                    pledgeCount,
                    deadlineNanos - FIRST_SEND_LEAD_NANOS,
                    deadlineNanos - LAST_SEND_LEAD_NANOS,
                    endNanos,
                    random.nextInt(5) == 0 ? 1.2 : 0.8,
                    resourceSampler);
        }
    }

    /** Draws send times uniformly from [firstSendNanos, lastSendNanos), and keeps those in [0, endNanos). */
    private void addRound(
            long deadlineNanos,
            int pledgeCount,
            long firstSendNanos,
            long lastSendNanos,
            long endNanos,
            double targetRatio,
            IntSupplier resourceSampler) {
        Round round = new Round();
        round.id = rounds.size();
        round.homeId = organizationSampler.getAsInt();
        round.deadlineNanos = deadlineNanos;
        round.windowId = (int) (deadlineNanos / SECOND) + random.nextInt(4);
        for (int index = 0; index < pledgeCount; index++) {
            Pledge pledge = new Pledge();
            pledge.round = round;
            pledge.sendNanos = random.nextLong(firstSendNanos, lastSendNanos);
            pledge.kw = random.nextInt(100, 1_001);
            pledge.organizationId = organizationSampler.getAsInt();
            pledge.resourceId = resourceSampler.getAsInt();
            if (pledge.sendNanos >= 0 && pledge.sendNanos < endNanos) {
                pledges.add(pledge);
                round.targetKw += (long) (pledge.kw * targetRatio);
            }
        }
        if (round.targetKw > 0) {
            rounds.add(round);
        }
    }

    /** Samples 0 to {@code count - 1}, with a probability proportional to 1 / (index + 1). */
    private IntSupplier createZipfSampler(int count) {
        double[] cumulative =
                IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
        return () -> {
            int index = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[count - 1]));
            return index < 0 ? -index - 1 : index;
        };
    }
}
