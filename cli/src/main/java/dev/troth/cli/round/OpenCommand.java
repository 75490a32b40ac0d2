package dev.troth.cli.round;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code troth open}. */
@Command(name = "open", description = "Open a round.")
public final class OpenCommand extends RoundCommand {
    @Option(
            names = "--target",
            paramLabel = "POWER",
            required = true,
            converter = Quantities.PowerConverter.class,
            description = "The total needed, such as 800MW.")
    long targetKw;

    @Option(names = "--deadline", paramLabel = "TIME", required = true, description = "When pledging ends.")
    String deadline = "";

    @Option(
            names = "--window",
            paramLabel = "START/END",
            required = true,
            description = "The delivery window. END is a time or a duration: +10m/1h.")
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
            description = "How long closing waits for a vote. Default: 3s.")
    Duration grace = Duration.ZERO;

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
            names = "--skip-firm-confirmation",
            description = "Close one round trip sooner, at the risk of counting a plant that is cut off.")
    boolean skipFirmConfirmation;

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected int execute(TrothClient client) {
        var terms = RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(times.resolveMillis("--deadline", deadline))
                .setWindow(times.resolveWindow("--window", window))
                .setProduct(product)
                .addAllAudience(audience)
                .setGraceMillis(grace.toMillis())
                .setConfirmFirmPledges(!skipFirmConfirmation);
        if (decideBy != null) {
            terms.setDecideByMillis(times.resolveMillis("--decide-by", decideBy));
        }
        if (capKw != null) {
            if (capKw < targetKw) {
                // The API would read a cap of 0 as no cap.
                throw InputErrors.create("--cap=" + formatPower(capKw) + " is below --target=" + formatPower(targetKw));
            }
            terms.setCapKw(capKw);
        }
        return printRound(await(client.openRound(OpenRoundRequest.newBuilder()
                .setName(resolveOwnName(round))
                .setTerms(terms)
                .build())));
    }
}
