package dev.troth.cli.resource;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.Assignment;
import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Quantities;
import dev.troth.cli.common.Text;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.client.UnknownResultException;
import dev.troth.core.validation.Defaults;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code troth resource put}. */
@Command(name = "put", description = "Create a resource, or change the terms that are given and keep the others.")
final class PutCommand extends ResourceCommand.SingleResourceCommand {
    enum OptionalTerm {
        ZONE,
        ZONES,
        AGENTS,
        STEPS,
        BUDGETS
    }

    @Option(
            names = "--capacity",
            paramLabel = "POWER",
            converter = Quantities.PowerConverter.class,
            description = "Such as 40MW. Required for a new resource.")
    @Nullable
    Long capacityKw;

    @Option(
            names = "--product",
            paramLabel = "NAME",
            converter = EmptyValues.NonEmptyNameConverter.class,
            description = "Default for a new resource: shed.")
    @Nullable
    String product;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            converter = EmptyValues.NonEmptyNameConverter.class,
            description = "Its grid zone. --clear zone removes it.")
    @Nullable
    String zone;

    @Option(
            names = "--zones",
            paramLabel = "NAME",
            split = ",",
            description = "All further zones whose limits count it, such as lines.")
    List<String> zones = new ArrayList<>();

    @Option(names = "--agent", paramLabel = "NAME", split = ",", description = "All the agents that may pledge it.")
    List<String> agents = new ArrayList<>();

    @Option(
            names = "--step",
            paramLabel = "START/END=POWER",
            converter = Assignment.Converter.class,
            description = "Another capacity during a window. Replaces all earlier steps.")
    List<Assignment> steps = new ArrayList<>();

    @Option(
            names = "--energy-budget",
            paramLabel = "START/END=ENERGY",
            converter = Assignment.Converter.class,
            description = "The energy available during a period, such as +0s/1d=80MWh. Replaces all earlier budgets.")
    List<Assignment> energyBudgets = new ArrayList<>();

    @Option(
            names = "--clear",
            paramLabel = "zone|zones|agents|steps|budgets",
            split = ",",
            description = "Terms to remove.")
    List<OptionalTerm> clearedTerms = new ArrayList<>();

    @Option(
            names = "--if-version",
            paramLabel = "VERSION",
            description = "Change it only if it has this version; 0 if it must be new. Default: the version just read.")
    @Nullable
    Long expectedVersion;

    @Option(
            names = "--meter",
            paramLabel = "ID",
            split = ",",
            description = "Meters to lease first, from now on. It keeps those that it has.")
    List<String> meterIds = new ArrayList<>();

    @Option(names = "--meters-file", paramLabel = "FILE", description = "As --meter, with one id on each line.")
    @Nullable
    Path metersFile;

    @Mixin
    TimeOptions times = new TimeOptions();

    @Override
    protected int execute(TrothClient client) {
        String name = resolveOwnName(resource);
        Resource current = await(client.getResourceOrEmpty(name));
        ResourceTerms previousTerms = await(client.fetchEditableTerms(current));
        ResourceTerms.Builder editedTerms = previousTerms.toBuilder();
        applyOptions(editedTerms);
        if (previousTerms.getProduct().isEmpty() && capacityKw == null) {
            throw InputErrors.create(
                    "resource " + resolveId(resource) + " does not exist; give --capacity to create it");
        }
        long version = expectedVersion != null ? expectedVersion : current.getVersion();
        ResourceTerms resolvedTerms = Defaults.apply(editedTerms.build());
        if (version != 0 && version == current.getVersion()) {
            if (resolvedTerms.equals(previousTerms) && listGivenLimits().isEmpty()) {
                // An admin who puts the ceiling again lifts the limits that an agent has lowered.
                return printResource(leaseMeters(client, name) ? await(client.getResourceOrEmpty(name)) : current);
            }
            LimitKind.requireOthersKept(listGivenLimits(), previousTerms, current.getTerms());
            LimitKind.requireGivenApplied(listGivenLimits(), previousTerms, resolvedTerms, current.getTerms());
        }
        PutResourceRequest request = PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(editedTerms)
                .setIfVersion(version)
                .build();
        if (!meterIds.isEmpty() || metersFile != null) {
            await(client.checkResource(request));
        }
        boolean hasMeters = leaseMeters(client, name);
        try {
            Resource result = await(client.putResource(request));
            return printResource(hasMeters ? await(client.getResourceOrEmpty(name)) : result);
        } catch (UnknownResultException e) {
            getErr().println("troth: " + Text.formatUnknownResult(e));
            getErr().println("troth: repeat the command with --if-version=" + version
                    + ", so that it cannot undo a later change");
            return ExitStatus.UNKNOWN_RESULT;
        }
    }

    /** Returns whether the command names any meter. */
    private boolean leaseMeters(TrothClient client, String name) {
        List<String> ids = MeterCommand.readMeterIds(meterIds, metersFile);
        if (!ids.isEmpty()) {
            await(client.getRegistryClient()
                    .leaseMeters(LeaseMetersRequest.newBuilder()
                            .setName(name)
                            .addAllMeterIds(ids)
                            .build()));
        }
        return !ids.isEmpty();
    }

    private Set<LimitKind> listGivenLimits() {
        return Arrays.stream(LimitKind.values())
                .filter(kind -> switch (kind) {
                    case CAPACITY -> capacityKw != null;
                    case STEPS -> !steps.isEmpty() || clearedTerms.contains(OptionalTerm.STEPS);
                    case BUDGETS -> !energyBudgets.isEmpty() || clearedTerms.contains(OptionalTerm.BUDGETS);
                })
                .collect(Collectors.toSet());
    }

    private void applyOptions(ResourceTerms.Builder terms) {
        if (capacityKw != null) {
            terms.setCapacityKw(capacityKw);
        }
        if (product != null) {
            terms.setProduct(product);
        }
        if (zone != null || clearedTerms.contains(OptionalTerm.ZONE)) {
            terms.setZone(zone == null ? "" : zone);
        }
        if (!zones.isEmpty() || clearedTerms.contains(OptionalTerm.ZONES)) {
            terms.clearZones().addAllZones(zones);
        }
        if (!agents.isEmpty() || clearedTerms.contains(OptionalTerm.AGENTS)) {
            terms.clearAgents().addAllAgents(agents);
        }
        if (!steps.isEmpty() || clearedTerms.contains(OptionalTerm.STEPS)) {
            terms.clearSchedule();
            steps.forEach(step -> terms.addScheduleBuilder()
                    .setWindow(times.resolveEffectiveWindow("--step", step.key()))
                    .setCapacityKw(Quantities.parsePowerKw(step.value())));
        }
        if (!energyBudgets.isEmpty() || clearedTerms.contains(OptionalTerm.BUDGETS)) {
            terms.clearEnergyBudgets();
            energyBudgets.forEach(budget -> terms.addEnergyBudgetsBuilder()
                    .setPeriod(times.resolveEffectiveWindow("--energy-budget", budget.key()))
                    .setEnergyKwh(Quantities.parseEnergyKwh(budget.value())));
        }
    }
}
