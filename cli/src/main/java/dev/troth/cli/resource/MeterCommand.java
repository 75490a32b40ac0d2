package dev.troth.cli.resource;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.Table;
import dev.troth.cli.common.TimeOptions;
import dev.troth.cli.registry.RegistrarCommand;
import dev.troth.client.TrothClient;
import dev.troth.core.validation.Limits;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListMetersRequest;
import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.Meter;
import dev.troth.proto.MeterChange;
import dev.troth.proto.MeterLease;
import dev.troth.proto.ReleaseMetersRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth meter}. */
@Command(
        name = "meter",
        description = "Lease meters from the registrar, and move them between resources.",
        subcommands = {
            MeterCommand.LeaseCommand.class,
            MeterCommand.ReleaseCommand.class,
            MeterCommand.ListCommand.class,
            MeterCommand.ShowCommand.class
        })
public final class MeterCommand {
    /** Returns the distinct ids. It checks all of them first, because they are sent in several requests. */
    static List<String> readMeterIds(List<String> arguments, @Nullable Path file) {
        Set<String> meterIds = new LinkedHashSet<>();
        arguments.forEach(argument -> meterIds.add(requireMeterId("meter", argument)));
        if (file != null) {
            List<String> lines =
                    ConfigFiles.read(file).lines().map(String::strip).toList();
            if (lines.stream().allMatch(String::isEmpty)) {
                throw InputErrors.create(file + " has no meter id");
            }
            for (int index = 0; index < lines.size(); index++) {
                if (!lines.get(index).isEmpty()) {
                    meterIds.add(requireMeterId("line " + (index + 1) + " of " + file, lines.get(index)));
                }
            }
        }
        return List.copyOf(meterIds);
    }

    private static String requireMeterId(String source, String text) {
        if (!Identifiers.isValidName(text)) {
            throw InputErrors.createMismatch(source, "an id that matches [A-Za-z0-9._-]{1,64}", text);
        }
        return text;
    }

    private static List<Meter> fetchMeters(TrothClient client, String resourceName) {
        List<Meter> meters = new ArrayList<>();
        var request = ListMetersRequest.newBuilder().setName(resourceName);
        do {
            ListMetersResponse page = await(client.getRegistryClient().listMeters(request.build()));
            meters.addAll(page.getMetersList());
            request.setAfter(page.getNextCursor());
        } while (!request.getAfter().isEmpty());
        return meters;
    }

    private static void printLeases(List<Meter> meters, PrintWriter out) {
        var table = new Table("METER", "RESOURCE", "FROM", "UNTIL");
        for (Meter meter : meters) {
            for (MeterLease lease : meter.getLeasesList()) {
                table.addRow(
                        meter.getId(),
                        lease.getResource(),
                        Instant.ofEpochMilli(lease.getPeriod().getStartMillis()),
                        formatEnd(lease.getPeriod()));
            }
        }
        table.print(out);
    }

    private static String formatEnd(Window period) {
        return period.getEndMillis() == Limits.MAX_TIME_MILLIS
                ? "no end"
                : Instant.ofEpochMilli(period.getEndMillis()).toString();
    }

    abstract static class ChangeCommand extends ClientCommand {
        @Parameters(index = "0", paramLabel = "RESOURCE", description = "A resource, such as org-02:battery-7.")
        Reference resource = Reference.UNSET;

        @Parameters(index = "1..*", paramLabel = "METER", description = "Meter ids.")
        List<String> arguments = new ArrayList<>();

        @Option(names = "--meters-file", paramLabel = "FILE", description = "One meter id on each line.")
        @Nullable
        Path metersFile;

        @Mixin
        TimeOptions times = new TimeOptions();

        @Override
        protected Reference getSubject() {
            return resource;
        }

        final List<String> requireMeterIds() {
            List<String> meterIds = readMeterIds(arguments, metersFile);
            if (meterIds.isEmpty()) {
                throw InputErrors.create("give at least one METER, or --meters-file");
            }
            return meterIds;
        }

        final long resolveOptionalMillis(String option, @Nullable String text) {
            return text == null ? 0 : times.resolveMillis(option, text);
        }

        static String formatCount(List<String> meterIds) {
            return meterIds.size() == 1 ? "meter " + meterIds.getFirst() : meterIds.size() + " meters";
        }
    }

    @Command(name = "lease", description = "Lease meters to a resource for a period of delivery time.")
    static final class LeaseCommand extends ChangeCommand {
        @Option(names = "--from", paramLabel = "TIME", description = "Default: now.")
        @Nullable
        String start;

        @Option(names = "--until", paramLabel = "TIME", description = "Default: no end.")
        @Nullable
        String end;

        @Override
        protected int execute(TrothClient client) {
            List<String> meterIds = requireMeterIds();
            MeterChange change = await(client.getRegistryClient()
                    .leaseMeters(LeaseMetersRequest.newBuilder()
                            .setName(resolveOwnName(resource))
                            .addAllMeterIds(meterIds)
                            .setStartMillis(resolveOptionalMillis("--from", start))
                            .setEndMillis(resolveOptionalMillis("--until", end))
                            .build()));
            print(
                    change,
                    out -> out.printf(
                            "%s has leased %s from %s%s%n",
                            change.getResource(),
                            formatCount(meterIds),
                            Instant.ofEpochMilli(change.getPeriod().getStartMillis()),
                            end == null ? "" : " until " + formatEnd(change.getPeriod())));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "release", description = "End a resource's leases, so that another resource can lease the meters.")
    static final class ReleaseCommand extends ChangeCommand {
        @Option(names = "--at", paramLabel = "TIME", description = "Of delivery. Default: now.")
        @Nullable
        String time;

        @Option(
                names = "--remaining",
                paramLabel = "POWER",
                converter = Quantities.PowerConverter.class,
                description =
                        "Required if the resource keeps other meters: what those can deliver. Lower its capacity to that first.")
        @Nullable
        Long remainingKw;

        @Option(names = "--all", description = "Every meter of the resource.")
        boolean releasesAll;

        @Override
        protected int execute(TrothClient client) {
            String name = resolveOwnName(resource);
            if (releasesAll && (!arguments.isEmpty() || metersFile != null)) {
                throw InputErrors.create("give either --all or meter ids");
            }
            List<String> meterIds = releasesAll
                    ? fetchMeters(client, name).stream().map(Meter::getId).toList()
                    : requireMeterIds();
            if (meterIds.isEmpty()) {
                getErr().println(resolveId(resource) + " has no meter");
                return ExitStatus.SUCCESS;
            }
            var request = ReleaseMetersRequest.newBuilder()
                    .setName(name)
                    .addAllMeterIds(meterIds)
                    .setAtMillis(resolveOptionalMillis("--at", time));
            if (releasesAll) {
                // Meters remain only between its requests.
                request.setRemainingKw(Limits.MAX_CAPACITY_KW);
            } else if (remainingKw != null) {
                request.setRemainingKw(remainingKw);
            }
            MeterChange change = await(client.getRegistryClient().releaseMeters(request.build()));
            print(
                    change,
                    out -> out.printf(
                            "%s has released %s from %s%n",
                            change.getResource(),
                            formatCount(meterIds),
                            Instant.ofEpochMilli(change.getPeriod().getStartMillis())));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "list", description = "List the meters of a resource whose leases have not all ended.")
    static final class ListCommand extends ResourceCommand.SingleResourceCommand {
        @Override
        protected int execute(TrothClient client) {
            List<Meter> meters = fetchMeters(client, resolveOwnName(resource));
            print(ListMetersResponse.newBuilder().addAllMeters(meters), out -> printLeases(meters, out));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "show", description = "Ask the registrar which resources have leased a meter.")
    static final class ShowCommand extends RegistrarCommand {
        @Parameters(paramLabel = "METER", description = "A meter id.")
        String meterId = "";

        @Override
        protected int execute(TrothClient client) {
            Meter meter = await(client.getRegistryClient().getMeter(meterId));
            print(meter, out -> printLeases(List.of(meter), out));
            return ExitStatus.SUCCESS;
        }
    }
}
