package dev.troth.cli.round;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Reference;
import dev.troth.cli.day.PledgeSubmission;
import dev.troth.cli.day.WindowOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.Escrow;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth pledge}. */
@Command(name = "pledge", description = "Pledge a resource's capacity to a round, and wait for the certified answer.")
public final class PledgeCommand extends RoundCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = "A new name. Repeating a command with it is safe.")
    Reference pledge = Reference.UNSET;

    @Option(names = "--resource", paramLabel = "RESOURCE", required = true, description = "Such as org-02:battery-7.")
    Reference resource = Reference.UNSET;

    @Option(
            names = "--power",
            paramLabel = "POWER",
            required = true,
            converter = Quantities.PowerConverter.class,
            description = "Such as 40MW.")
    long kw;

    @Option(names = "--shared", description = "Let the same capacity back other rounds until one of them takes it.")
    boolean shared;

    @Option(names = "--replaces", paramLabel = "PLEDGE", description = "An accepted pledge to replace atomically.")
    @Nullable
    Reference replaced;

    @Option(
            names = "--min-power",
            paramLabel = "POWER",
            converter = Quantities.PositivePowerConverter.class,
            description = "In a capped round or a market day, the least that may be called. Default: all of it.")
    long minKw;

    @Option(
            names = "--price-per-mwh",
            paramLabel = "INTEGER",
            description = "In a capped round or a market day, the price in minor currency units.")
    long pricePerMwh;

    @Option(names = "--standby", description = "If the cap leaves it out, let the round hold it and call it later.")
    boolean standby;

    @Mixin
    WindowOptions windows = new WindowOptions();

    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Override
    protected Reference getSubject() {
        return resource.organizationId() != null ? resource : pledge;
    }

    @Override
    protected int execute(TrothClient client) {
        var terms = PledgeTerms.newBuilder()
                .setResource(resolveId(resource))
                .setKw(kw)
                .setEscrow(shared ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM)
                .setReplaces(replaced == null ? "" : resolveId(replaced))
                .setMinKw(minKw)
                .setStandby(standby)
                .setPricePerMwh(pricePerMwh);
        conditions.buildCondition(getOrganizationId()).ifPresent(terms::setCondition);
        Supplier<RoundTerms> roundTerms = () -> await(client.getRound(GetRoundRequest.newBuilder()
                        .setRoundId(resolveId(round))
                        .setLimit(1)
                        .build()))
                .getTerms();
        windows.applyTo(terms, pledge.name(), roundTerms);
        SubmitPledgeRequest request = SubmitPledgeRequest.newBuilder()
                .setRoundId(resolveId(round))
                .setName(resolveOwnName(pledge))
                .setTerms(terms)
                .build();
        if (!windows.hasRuns()) {
            return printPledge(await(client.submitPledge(request)));
        }
        List<SubmitPledgeRequest> runs = windows.createRuns(request, roundTerms.get());
        return PledgeSubmission.submitPledges(
                client, runs, index -> runs.get(index).getName(), json, getOut(), getErr());
    }
}
