package dev.troth.cli.resource;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth resource}. */
@Command(
        name = "resource",
        description = "Register and inspect an organization's resources.",
        subcommands = {
            ResourceCommand.PutCommand.class,
            ResourceCommand.ShowCommand.class,
            ResourceCommand.ListCommand.class,
            ImportCommand.class
        })
public final class ResourceCommand {
    static List<Resource> fetchAllResources(TrothClient client) {
        List<Resource> resources = new ArrayList<>();
        String cursor = "";
        do {
            ListResourcesResponse page = await(client.listResources(
                    ListResourcesRequest.newBuilder().setAfter(cursor).build()));
            resources.addAll(page.getResourcesList());
            cursor = page.getNextCursor();
        } while (!cursor.isEmpty());
        return resources;
    }

    abstract static class SingleResourceCommand extends ClientCommand {
        @Parameters(paramLabel = "RESOURCE", description = "A resource, such as org-02:battery-7.")
        Reference resource = Reference.UNSET;

        @Override
        protected Reference getSubject() {
            return resource;
        }

        final int printResource(Resource result) {
            print(result, out -> ResourceText.print(result, out));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "put", description = "Create a resource, or replace all of its terms.")
    static final class PutCommand extends SingleResourceCommand {
        @Option(
                names = "--capacity",
                paramLabel = "POWER",
                required = true,
                converter = Quantities.PowerConverter.class,
                description = "Such as 40MW.")
        long capacityKw;

        @Option(names = "--product", paramLabel = "NAME", description = "Default: shed.")
        String product = "";

        @Option(names = "--zone", paramLabel = "NAME", description = "Its grid zone.")
        String zone = "";

        @Option(names = "--agent", paramLabel = "NAME", split = ",", description = "The agents that may pledge it.")
        List<String> agents = new ArrayList<>();

        @Option(names = "--step", paramLabel = "START/END=POWER", description = "Another capacity during a window.")
        Map<String, String> steps = new LinkedHashMap<>();

        @Option(
                names = "--energy-budget",
                paramLabel = "START/END=ENERGY",
                description = "The energy available during a period, such as +0s/1d=80MWh.")
        Map<String, String> energyBudgets = new LinkedHashMap<>();

        @Mixin
        TimeOptions times = new TimeOptions();

        @Override
        protected int execute(TrothClient client) {
            var terms = ResourceTerms.newBuilder()
                    .setCapacityKw(capacityKw)
                    .setProduct(product)
                    .setZone(zone)
                    .addAllAgents(agents);
            steps.forEach((window, power) -> terms.addScheduleBuilder()
                    .setWindow(times.resolveWindow("--step", window))
                    .setCapacityKw(Quantities.parsePowerKw(power)));
            energyBudgets.forEach((period, energy) -> terms.addEnergyBudgetsBuilder()
                    .setPeriod(times.resolveWindow("--energy-budget", period))
                    .setEnergyKwh(Quantities.parseEnergyKwh(energy)));
            return printResource(await(client.putResource(PutResourceRequest.newBuilder()
                    .setName(resolveOwnName(resource))
                    .setTerms(terms)
                    .build())));
        }
    }

    @Command(name = "show", description = "Show a resource's escrow over time, and the rounds that hold it.")
    static final class ShowCommand extends SingleResourceCommand {
        @Override
        protected int execute(TrothClient client) {
            return printResource(await(client.getResource(GetResourceRequest.newBuilder()
                    .setName(resolveOwnName(resource))
                    .build())));
        }
    }

    @Command(name = "list", description = "List the organization's resources.")
    static final class ListCommand extends ClientCommand {
        @Override
        protected int execute(TrothClient client) {
            List<Resource> resources = fetchAllResources(client);
            print(
                    ListResourcesResponse.newBuilder().addAllResources(resources),
                    out -> ResourceText.printTerms(resources, out));
            return ExitStatus.SUCCESS;
        }
    }
}
