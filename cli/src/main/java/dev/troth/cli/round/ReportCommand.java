package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.ReportDeliveryResponse;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth report}. */
@Command(name = "report", description = "Report or correct the energy that an effect delivered.")
public final class ReportCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "EFFECT", description = "A pledge's id, such as org-02:p1.")
    Reference effect = Reference.UNSET;

    @Option(names = "--kwh", paramLabel = "N", required = true, description = "The energy of the whole effect.")
    long deliveredKwh;

    @Option(names = "--if-version", paramLabel = "N", description = "The version of the report to correct.")
    int ifVersion;

    @Override
    protected Reference getSubject() {
        return effect;
    }

    @Override
    protected int execute(TrothClient client) {
        ReportDeliveryResponse response = await(client.reportDelivery(ReportDeliveryRequest.newBuilder()
                .setEffectId(resolveId(effect))
                .setDeliveredKwh(deliveredKwh)
                .setIfVersion(ifVersion)
                .build()));
        print(
                response,
                out -> out.println(response.getEffectId() + " delivered " + response.getDeliveredKwh()
                        + " kWh (version " + response.getDeliveryVersion() + ")"));
        return ExitStatus.SUCCESS;
    }
}
