package dev.troth.testtools.bench;

import static java.util.Objects.requireNonNullElse;

import dev.troth.testkit.workload.PledgePeriod;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "steady", description = "Skewed pledges at a constant rate.")
class SteadyCommand extends RateCommand {
    @Option(
            names = "--final-rate",
            paramLabel = "N",
            description = "Raise the rate evenly from --rate to this over the measured time. Default: --rate.")
    @Nullable
    Integer finalPledgesPerSecond;

    @Option(
            names = "--first-pledge-lead",
            paramLabel = "DURATION",
            description = "A round receives pledges from this long before its deadline. The run lasts that much longer,"
                    + " and rounds are full only after a warm-up of that length. Default: 3250ms.")
    Duration firstPledgeLead = PledgePeriod.DEFAULT.firstLead();

    @Option(
            names = "--last-pledge-lead",
            paramLabel = "DURATION",
            description =
                    "A round receives pledges until this long before its deadline. With 0s, some are late. Default: 250ms.")
    Duration lastPledgeLead = PledgePeriod.DEFAULT.lastLead();

    @Mixin
    DurationOption duration = new DurationOption();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Override
    Workload createWorkload(Traffic traffic) {
        int finalRate = Ranges.requireInRange(
                "--final-rate",
                requireNonNullElse(finalPledgesPerSecond, traffic.pledgesPerSecond()),
                traffic.pledgesPerSecond(),
                Ranges.MAX_RATE);
        if (firstPledgeLead.compareTo(Duration.ofSeconds(Ranges.MAX_SECONDS)) > 0) {
            throw new IllegalArgumentException(
                    "--first-pledge-lead=" + firstPledgeLead + " must be at most " + Ranges.MAX_SECONDS + " s");
        }
        if (faults.action == FaultOptions.Action.RANDOM && directory != null) {
            throw new IllegalArgumentException("--fault=random erases data directories, so it contradicts --dir");
        }
        PledgePeriod period = new PledgePeriod(firstPledgeLead, lastPledgeLead);
        return faults.addFaults(
                Workloads.createRising(traffic, duration.toDuration(), finalRate, period), spec.name(), traffic);
    }
}
