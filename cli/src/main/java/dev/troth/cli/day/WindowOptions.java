package dev.troth.cli.day;

import static java.util.Objects.requireNonNull;

import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.MarketDays;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code troth pledge} for a round with intervals. */
public final class WindowOptions {
    @Option(
            names = "--window",
            paramLabel = "START/END",
            description =
                    "In a round with intervals, the ones that it covers. Default: all. A time without a date is in the round's window.")
    @Nullable
    String window;

    @Option(
            names = "--run",
            paramLabel = "DURATION",
            converter = EmptyValues.PositiveDurationConverter.class,
            description =
                    "Offer every run of this length within the window, as pledges NAME.1, NAME.2 and so on of one group.")
    @Nullable
    Duration runLength;

    @Option(
            names = "--step",
            paramLabel = "DURATION",
            converter = EmptyValues.PositiveDurationConverter.class,
            description = "The distance between the starts of those runs. Default: one interval.")
    @Nullable
    Duration step;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            converter = EmptyValues.NonEmptyNameConverter.class,
            description =
                    "Makes it an alternative to the resource's other pledges of this group. Default with --run: NAME.")
    @Nullable
    String group;

    @Option(
            names = "--max-count",
            paramLabel = "COUNT",
            description = "The most pledges of the group that may be called.")
    @Nullable
    Integer maxCount;

    @Option(
            names = "--max-energy",
            paramLabel = "ENERGY",
            description = "The most that they may have together, such as 20MWh.")
    @Nullable
    String maxEnergy;

    @Mixin
    TimeOptions times = new TimeOptions();

    public boolean hasRuns() {
        return runLength != null;
    }

    /** Reads {@code round} only for a window without a date. */
    public void applyTo(PledgeTerms.Builder terms, String pledgeName, Supplier<RoundTerms> round) {
        if (window != null) {
            terms.setWindow(times.resolveWindowWithin(
                    "--window", window, () -> round.get().getWindow()));
        }
        if (step != null && runLength == null) {
            throw InputErrors.create("--step needs --run");
        }
        if (group == null && runLength == null) {
            if (maxCount != null || maxEnergy != null) {
                throw InputErrors.create("--max-count and --max-energy need --group or --run");
            }
            return;
        }
        terms.getGroupBuilder().setName(group == null ? pledgeName : group);
        if (maxCount != null) {
            terms.getGroupBuilder().setMaxCount((int) requirePositive("--max-count", maxCount));
        }
        if (maxEnergy != null) {
            terms.getGroupBuilder().setMaxKwh(requirePositive("--max-energy", Quantities.parseEnergyKwh(maxEnergy)));
        }
    }

    /** Returns a copy of {@code request} for each run. Requires {@link #hasRuns}. */
    public List<SubmitPledgeRequest> createRuns(SubmitPledgeRequest request, RoundTerms round) {
        if (!round.hasIntervals() || !request.getTerms().getReplaces().isEmpty()) {
            throw InputErrors.create("--run needs a round with intervals, and excludes --replaces");
        }
        List<PledgeTerms> runs = MarketDays.createRuns(
                round,
                request.getTerms(),
                countIntervals("--run", requireNonNull(runLength), round),
                step == null ? 1 : countIntervals("--step", step, round));
        String lastName = request.getName() + "." + runs.size();
        if (!Identifiers.isValidName(lastName)) {
            throw InputErrors.create("NAME is too long for --run: " + lastName + " exceeds "
                    + Identifiers.MAX_NAME_LENGTH + " characters");
        }
        return IntStream.range(0, runs.size())
                .mapToObj(index -> request.toBuilder()
                        .setName(request.getName() + "." + (index + 1))
                        .setTerms(runs.get(index))
                        .build())
                .toList();
    }

    private static int countIntervals(String option, Duration duration, RoundTerms round) {
        long intervalMillis = round.getIntervals().getDurationMillis();
        if (duration.toMillis() % intervalMillis != 0) {
            throw InputErrors.create(option + "=" + duration + " is not a multiple of the round's intervals of "
                    + Times.formatDuration(intervalMillis));
        }
        return Math.clamp(duration.toMillis() / intervalMillis, 1, Integer.MAX_VALUE);
    }

    /** The API would read 0 as no limit. */
    private static long requirePositive(String option, long limit) {
        if (limit < 1) {
            throw InputErrors.create(option + " must be positive, but is " + limit);
        }
        return limit;
    }
}
