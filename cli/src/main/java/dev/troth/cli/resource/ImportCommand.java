package dev.troth.cli.resource;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.cli.sheet.SheetTable;
import dev.troth.client.TrothClient;
import dev.troth.client.UnknownResultException;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.MeterChange;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth resource import}. */
@Command(
        name = "import",
        description = "Create or update resources from a CSV file. Terms that the file has no column for are kept.")
final class ImportCommand extends ClientCommand {
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 2_000;

    /** In meters. It is about half of what an organization lets await its registrar. */
    private static final int MAX_CONCURRENT_LEASE_WORK = 1_000;

    private static final int LEASE_WORK_PER_ROW = 4;

    @Parameters(
            paramLabel = "FILE",
            description = "Columns: name, capacity_kw; optionally zone, zones, product, agents, meter_ids.")
    Path file = Path.of("");

    @Option(
            names = "--decimal-mark",
            paramLabel = ".|,",
            description = "Needed if a number such as 1,234 is ambiguous.")
    @Nullable
    Character decimalMark;

    @Option(
            names = "--empty-cells",
            paramLabel = "keep|clear",
            description = "Needed if a cell is empty where the resource has a zone, a product or agents.")
    ResourceRow.@Nullable EmptyCells emptyCells;

    @Option(names = "--dry-run", description = "Check every row, print the resulting resources, and change nothing.")
    boolean dryRun;

    @Override
    protected int execute(TrothClient client) {
        ResourceSheet sheet = ResourceSheet.read(file, getOrganizationId(), decimalMark);
        sheet.notes().forEach(note -> getErr().println("troth: " + Text.sanitize(note)));
        Map<String, Resource> existing = ResourceCommand.fetchAllResources(client).stream()
                .collect(Collectors.toMap(resource -> Identifiers.getName(resource.getId()), resource -> resource));
        Map<String, Long> deletedVersions = fetchDeletedVersions(
                client,
                sheet.rows().stream()
                        .map(ResourceRow::name)
                        .filter(name -> !existing.containsKey(name))
                        .toList());
        boolean isAdmin = await(client.getStatus()).getCaller().getRole() == Role.ROLE_ADMIN;
        List<Resource> results = new ArrayList<>();
        List<PutResourceRequest> changes = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        for (ResourceRow row : sheet.rows()) {
            Resource before = existing.getOrDefault(row.name(), Resource.getDefaultInstance());
            ResourceTerms previousTerms = await(client.fetchEditableTerms(before));
            try {
                ResourceTerms terms = row.applyTo(previousTerms, emptyCells);
                if (terms.getCapacityKw() != previousTerms.getCapacityKw()) {
                    LimitKind.requireOthersKept(Set.of(LimitKind.CAPACITY), previousTerms, before.getTerms());
                }
                results.add(predictResource(before, terms, isAdmin)
                        .setId(Identifiers.join(getOrganizationId(), row.name()))
                        .build());
                if (!terms.equals(previousTerms)) {
                    changes.add(PutResourceRequest.newBuilder()
                            .setName(row.name())
                            .setTerms(terms)
                            .setIfVersion(deletedVersions.getOrDefault(row.name(), before.getVersion()))
                            .build());
                }
            } catch (IllegalArgumentException e) {
                errors.add(row.name() + ": " + e.getMessage());
            }
        }
        List<CheckResourceResponse> estimates = checkResources(client, changes, errors);
        if (!errors.isEmpty()) {
            throw new IllegalArgumentException(SheetTable.describeErrors(file.toString(), errors));
        }
        requireMemory(estimates);
        if (dryRun) {
            print(
                    ListResourcesResponse.newBuilder().addAllResources(results),
                    out -> ResourceText.printTerms(results, out));
            return ExitStatus.SUCCESS;
        }
        leaseMeters(client, sheet.rows());
        return putResources(client, changes, results.size() - changes.size());
    }

    /** Throws unless every row has its meters, so that no resource gets capacity for a meter of another. */
    private void leaseMeters(TrothClient client, List<ResourceRow> rows) {
        List<ResourceRow> meteredRows =
                rows.stream().filter(row -> !row.meterIds().isEmpty()).toList();
        List<String> errors = new ArrayList<>();
        for (int start = 0; start < meteredRows.size(); ) {
            List<CompletableFuture<MeterChange>> results = new ArrayList<>();
            for (int work = 0; work < MAX_CONCURRENT_LEASE_WORK && start + results.size() < meteredRows.size(); ) {
                ResourceRow row = meteredRows.get(start + results.size());
                work += LEASE_WORK_PER_ROW + row.meterIds().size();
                results.add(client.getRegistryClient()
                        .leaseMeters(LeaseMetersRequest.newBuilder()
                                .setName(row.name())
                                .addAllMeterIds(row.meterIds())
                                .build()));
            }
            for (CompletableFuture<MeterChange> result : results) {
                String name = meteredRows.get(start++).name();
                try {
                    await(result);
                } catch (ApiException e) {
                    if (e.getError().getCode() != ErrorCode.ERROR_CODE_ID_CONFLICT) {
                        throw e;
                    }
                    errors.add(name + ": " + Text.formatError(e.getError()));
                }
            }
        }
        if (!errors.isEmpty()) {
            throw new IllegalArgumentException(SheetTable.describeErrors(file.toString(), errors)
                    + (errors.size() < meteredRows.size() ? "\nThe meters of the other rows stay leased." : ""));
        }
    }

    /** The listing omits a deleted resource, and a put creates it again only with its version. */
    private static Map<String, Long> fetchDeletedVersions(TrothClient client, List<String> unlistedNames) {
        Map<String, Long> versions = new HashMap<>();
        for (List<String> batch : splitIntoBatches(unlistedNames)) {
            var results = batch.stream()
                    .map(name -> client.getResource(
                            GetResourceRequest.newBuilder().setName(name).build()))
                    .toList();
            for (int index = 0; index < batch.size(); index++) {
                try {
                    Resource resource = await(results.get(index));
                    if (resource.getDeleted()) {
                        versions.put(batch.get(index), resource.getVersion());
                    }
                } catch (ApiException e) {
                    // A new resource is not found. The row's check reports any other final refusal.
                    if (e.getError().getRetryable()) {
                        throw e;
                    }
                }
            }
        }
        return versions;
    }

    /** Returns the terms and the ceiling after a put of {@code editedTerms}. */
    private static Resource.Builder predictResource(Resource before, ResourceTerms editedTerms, boolean isAdmin) {
        ResourceTerms previousCeiling = before.hasCeiling() ? before.getCeiling() : before.getTerms();
        ResourceTerms ceiling = isAdmin ? editedTerms : previousCeiling;
        ResourceTerms inForce = isAdmin && editedTerms.getCapacityKw() == previousCeiling.getCapacityKw()
                ? LimitKind.copyLimits(before.getTerms(), editedTerms)
                : editedTerms;
        Resource.Builder result = Resource.newBuilder().setTerms(inForce);
        return ceiling.equals(inForce) ? result : result.setCeiling(ceiling);
    }

    /** Each row may fit alone, and a partial import would keep the memory that it took. */
    private void requireMemory(List<CheckResourceResponse> estimates) {
        long addedBytes = estimates.stream()
                .mapToLong(CheckResourceResponse::getAddedBytes)
                .sum();
        long freeBytes = estimates.stream()
                .filter(estimate -> estimate.getAddedBytes() > 0)
                .mapToLong(CheckResourceResponse::getFreeBytes)
                .min()
                .orElse(0);
        if (addedBytes > freeBytes) {
            throw new IllegalArgumentException("nothing was imported from " + file + ": its rows need " + addedBytes
                    + " bytes of memory, but the limit on resources and the heap of " + getOrganizationId() + " leave "
                    + freeBytes + "; see docs/limits.md");
        }
    }

    /** Returns the responses of the valid requests, and adds a line to {@code refusals} for each other one. */
    private static List<CheckResourceResponse> checkResources(
            TrothClient client, List<PutResourceRequest> requests, List<String> refusals) {
        List<CheckResourceResponse> estimates = new ArrayList<>();
        for (List<PutResourceRequest> batch : splitIntoBatches(requests)) {
            var results = batch.stream().map(client::checkResource).toList();
            for (int index = 0; index < batch.size(); index++) {
                try {
                    estimates.add(await(results.get(index)));
                } catch (ApiException e) {
                    if (e.getError().getRetryable()) {
                        throw e;
                    }
                    refusals.add(batch.get(index).getName() + ": " + Text.formatError(e.getError()));
                }
            }
        }
        return estimates;
    }

    /** Names each row that was not written. After an unknown result it sends no further batch. */
    private int putResources(TrothClient client, List<PutResourceRequest> requests, int unchangedCount) {
        int writtenCount = 0;
        int unknownCount = 0;
        for (List<PutResourceRequest> batch : splitIntoBatches(requests)) {
            if (unknownCount > 0) {
                batch.forEach(request -> reportRow(request, "not sent"));
                continue;
            }
            var results = batch.stream().map(client::putResource).toList();
            for (int index = 0; index < batch.size(); index++) {
                try {
                    await(results.get(index));
                    writtenCount++;
                } catch (UnknownResultException e) {
                    reportRow(batch.get(index), Text.formatUnknownResult(e));
                    unknownCount++;
                } catch (ApiException e) {
                    reportRow(batch.get(index), Text.formatError(e.getError()));
                }
            }
        }
        String summary = writtenCount + " resources written, " + unchangedCount + " unchanged";
        if (writtenCount == requests.size()) {
            getErr().println(summary);
            return ExitStatus.SUCCESS;
        }
        getErr().printf(
                        "troth: the import is INCOMPLETE: %s, %d unknown, %d not written%n",
                        summary, unknownCount, requests.size() - writtenCount - unknownCount);
        return unknownCount > 0 ? ExitStatus.UNKNOWN_RESULT : ExitStatus.FAILURE;
    }

    private void reportRow(PutResourceRequest request, String problem) {
        getErr().println("troth: " + request.getName() + ": " + problem);
    }

    private static <T> List<List<T>> splitIntoBatches(List<T> items) {
        return items.stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_REQUEST_COUNT))
                .toList();
    }
}
