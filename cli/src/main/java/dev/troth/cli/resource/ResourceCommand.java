package dev.troth.cli.resource;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.Resource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth resource}. */
@Command(
        name = "resource",
        description = "Register and inspect an organization's resources.",
        subcommands = {
            PutCommand.class,
            ResourceCommand.ShowCommand.class,
            ResourceCommand.ListCommand.class,
            ResourceCommand.DeleteCommand.class,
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

    @Command(name = "show", description = "Show a resource's escrow over time, and the rounds that hold it.")
    static final class ShowCommand extends SingleResourceCommand {
        @Override
        protected int execute(TrothClient client) {
            return printResource(await(client.getResource(GetResourceRequest.newBuilder()
                    .setName(resolveOwnName(resource))
                    .build())));
        }
    }

    @Command(name = "delete", description = "Delete a resource that is neither pledged nor committed.")
    static final class DeleteCommand extends SingleResourceCommand {
        @Option(names = "--if-version", paramLabel = "N", description = "Fail unless the resource has this version.")
        @Nullable
        Long expectedVersion;

        @Override
        protected int execute(TrothClient client) {
            String name = resolveOwnName(resource);
            long version = expectedVersion != null
                    ? expectedVersion
                    : await(client.getResource(GetResourceRequest.newBuilder()
                                    .setName(name)
                                    .build()))
                            .getVersion();
            return printResource(await(client.deleteResource(DeleteResourceRequest.newBuilder()
                    .setName(name)
                    .setIfVersion(version)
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
