package dev.troth.cli.resource;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.core.validation.Defaults;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

    @Parameters(paramLabel = "FILE", description = "Columns: name, capacity_kw; optionally zone, product, agents.")
    Path file = Path.of("");

    @Option(
            names = "--decimal-mark",
            paramLabel = ".|,",
            description = "Needed if a number such as 1,234 is ambiguous.")
    @Nullable
    Character decimalMark;

    @Option(names = "--dry-run", description = "Print the resulting resources, and change nothing.")
    boolean dryRun;

    @Override
    protected int execute(TrothClient client) {
        ResourceSheet sheet = ResourceSheet.read(file, getOrganizationId(), decimalMark);
        sheet.notes().forEach(note -> getErr().println("troth: " + Text.sanitize(note)));
        Map<String, Resource> existing = ResourceCommand.fetchAllResources(client).stream()
                .collect(Collectors.toMap(resource -> Identifiers.getName(resource.getId()), resource -> resource));
        List<Resource> results = new ArrayList<>();
        List<PutResourceRequest> changes = new ArrayList<>();
        for (ResourceRow row : sheet.rows()) {
            Resource before = existing.getOrDefault(row.name(), Resource.getDefaultInstance());
            ResourceTerms after = Defaults.apply(row.applyTo(before.getTerms()));
            results.add(Resource.newBuilder()
                    .setId(Identifiers.join(getOrganizationId(), row.name()))
                    .setTerms(after)
                    .build());
            if (!after.equals(before.getTerms())) {
                changes.add(PutResourceRequest.newBuilder()
                        .setName(row.name())
                        .setTerms(after)
                        .setIfVersion(before.getVersion())
                        .build());
            }
        }
        if (dryRun) {
            print(
                    ListResourcesResponse.newBuilder().addAllResources(results),
                    out -> ResourceText.printTerms(results, out));
            return ExitStatus.SUCCESS;
        }
        int refusedCount = putResources(client, changes);
        getErr().printf(
                        "%d resources written, %d unchanged, %d refused%n",
                        changes.size() - refusedCount, results.size() - changes.size(), refusedCount);
        return refusedCount == 0 ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    /** Reports each refusal and returns their count. An unknown result ends the import, which can be repeated. */
    private int putResources(TrothClient client, List<PutResourceRequest> requests) {
        int refusedCount = 0;
        for (int start = 0; start < requests.size(); start += MAX_CONCURRENT_REQUEST_COUNT) {
            var batch = requests.subList(start, Math.min(requests.size(), start + MAX_CONCURRENT_REQUEST_COUNT));
            var results = batch.stream().map(client::putResource).toList();
            for (int index = 0; index < batch.size(); index++) {
                try {
                    await(results.get(index));
                } catch (ApiException e) {
                    if (e.getError().getRetryable()) {
                        throw e;
                    }
                    getErr().println("troth: " + batch.get(index).getName() + ": " + Text.formatError(e.getError()));
                    refusedCount++;
                }
            }
        }
        return refusedCount;
    }
}
