package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.cli.day.IntervalOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code troth open}. */
@Command(name = "open", description = "Open a round.")
public final class OpenCommand extends RoundCommand {
    @Option(
            names = "--target",
            paramLabel = "POWER",
            converter = Quantities.PowerConverter.class,
            description = "The total needed, such as 800MW. Required without --targets.")
    @Nullable
    Long targetKw;

    @Option(names = "--deadline", paramLabel = "TIME", required = true, description = "When pledging ends.")
    String deadline = "";

    @Option(
            names = "--window",
            paramLabel = "START/END",
            required = true,
            description =
                    "The delivery window. END is a time or a duration: +10m/1h. A date alone, or tomorrow, is that local day.")
    String window = "";

    @Option(
            names = "--product",
            paramLabel = "NAME",
            converter = EmptyValues.NonEmptyNameConverter.class,
            description = "Default: shed.")
    String product = "";

    @Option(names = "--audience", paramLabel = "ID", split = ",", description = "Default: every organization.")
    List<String> audience = new ArrayList<>();

    @Option(
            names = "--grace",
            paramLabel = "DURATION",
            converter = EmptyValues.PositiveDurationConverter.class,
            description = "How long closing waits for a vote. Default: 3s, or 60s with --interval.")
    Duration grace = Duration.ZERO;

    @Option(
            names = "--priority-wait",
            paramLabel = "DURATION",
            converter = EmptyValues.PositiveDurationConverter.class,
            description = "How long closing waits for an earlier round that competes for shared capacity."
                    + " Needs rules version 6. Default: 250ms.")
    Duration priorityWait = Duration.ZERO;

    @Option(names = "--decide-by", paramLabel = "TIME", description = "Abort the round if it is undecided then.")
    @Nullable
    String decideBy;

    @Option(
            names = "--cap",
            paramLabel = "POWER",
            converter = Quantities.PowerConverter.class,
            description = "Call pledges in merit order up to this total, and release the rest.")
    @Nullable
    Long capKw;

    @Option(
            names = "--max",
            paramLabel = "POWER",
            converter = Quantities.PositivePowerConverter.class,
            description = "A hard limit on the decision and on every call of standby. It is the default of --cap.")
    long maxKw;

    @Option(names = "--max-price-per-mwh", paramLabel = "INTEGER", description = "Refuse a pledge with a higher price.")
    @Nullable
    Long maxPricePerMwh;

    @Option(names = "--zones", paramLabel = "ZONE", split = ",", description = "Refuse a pledge from any other zone.")
    List<String> zones = new ArrayList<>();

    @Option(
            names = "--standby",
            paramLabel = "POWER",
            converter = Quantities.PositivePowerConverter.class,
            description = "Keep this much of what the cap leaves out, to replace plants that decline or are silent.")
    long standbyKw;

    @Option(
            names = "--required",
            paramLabel = "POWER",
            converter = Quantities.PositivePowerConverter.class,
            description = "Stand down if less than this remains, until 30s before the window.")
    long requiredKw;

    @Option(
            names = "--acknowledge-within",
            paramLabel = "DURATION",
            converter = EmptyValues.PositiveDurationConverter.class,
            description = "Decline an effect that is not acknowledged in this time.")
    Duration acknowledgeWithin = Duration.ZERO;

    @Option(
            names = "--skip-firm-confirmation",
            description = "Close one round trip sooner, at the risk of counting a plant that is cut off.")
    boolean skipFirmConfirmation;

    @Option(
            names = "--registered-only",
            negatable = true,
            description = "Take only resources with leased meters. Default: yes, if the home has adopted a registrar.")
    @Nullable
    Boolean registeredOnly;

    @Mixin
    IntervalOptions intervals = new IntervalOptions();

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected void checkUsage(CommandLine commandLine) {
        if (targetKw == null && !intervals.hasTargetsFile()) {
            throw new ParameterException(commandLine, "Missing required option: '--target=POWER' or '--targets=FILE'");
        }
    }

    @Override
    protected int execute(TrothClient client) {
        var terms = RoundTerms.newBuilder()
                .setTargetKw(targetKw == null ? 0 : targetKw)
                .setDeadlineMillis(times.resolveMillis("--deadline", deadline))
                .setWindow(times.resolveWindow("--window", window))
                .setProduct(product)
                .addAllAudience(audience)
                .setGraceMillis(grace.toMillis())
                .setPriorityWaitMillis(priorityWait.toMillis())
                .setMaxKw(maxKw)
                .addAllZones(zones)
                .setStandbyKw(standbyKw)
                .setRequiredKw(requiredKw)
                .setAcknowledgeWithinMillis(acknowledgeWithin.toMillis())
                .setConfirmFirmPledges(!skipFirmConfirmation);
        if (maxPricePerMwh != null) {
            terms.setMaxPricePerMwh(maxPricePerMwh);
        }
        if (registeredOnly != null) {
            terms.setRegisteredOnly(registeredOnly);
        }
        if (decideBy != null) {
            terms.setDecideByMillis(times.resolveMillis("--decide-by", decideBy));
        }
        if (capKw != null) {
            if (capKw < terms.getTargetKw()) {
                // The API would read a cap of 0 as no cap.
                throw InputErrors.create(
                        "--cap=" + formatPower(capKw) + " is below --target=" + formatPower(terms.getTargetKw()));
            }
            terms.setCapKw(capKw);
        }
        intervals.applyTo(terms, times.findZone()).forEach(note -> getErr().println("troth: " + Text.sanitize(note)));
        return printRound(await(client.openRound(OpenRoundRequest.newBuilder()
                .setName(resolveOwnName(round))
                .setTerms(terms)
                .build())));
    }
}
