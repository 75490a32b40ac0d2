package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.OrganizationDirectory;
import dev.troth.node.deployment.ReplicaAddress;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth organization}. */
@Command(
        name = "organization",
        description = "Generate an organization's keys, replace its CA, admit or retire another one, or leave.",
        subcommands = {
            OrganizationCommand.InitCommand.class,
            OrganizationCommand.AdmitCommand.class,
            RetirementCommands.LeaveCommand.class,
            RetirementCommands.RetireCommand.class,
            OrganizationCommand.RotateCaCommand.class
        })
public final class OrganizationCommand {
    @Command(name = "init", description = "Generate an organization's CA, admin token and replica directories.")
    static final class InitCommand implements Callable<Integer> {
        @Parameters(paramLabel = "ID", description = "The organization's id, such as hiraeth-north.")
        String organizationId = "";

        @Option(names = "--output", paramLabel = "DIRECTORY", required = true, description = "A new directory.")
        Path directory = Path.of("");

        @Option(
                names = "--replicas",
                paramLabel = "HOST:PORT",
                split = ",",
                required = true,
                description = "3 to 5 addresses. A replica serves clients on PORT and other replicas on PORT + 1.")
        List<ReplicaAddress> addresses = new ArrayList<>();

        @Option(
                names = "--federation-file",
                paramLabel = "PATH",
                description = "Where a replica finds it, relative to its node.json. Default: ${DEFAULT-VALUE}.")
        String federationFile = "federation.json";

        @Option(
                names = "--data-directory",
                paramLabel = "PATH",
                description = "Where a replica stores its data, relative to its node.json. Default: ${DEFAULT-VALUE}.")
        String dataDirectory = "data";

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            if (Path.of(dataDirectory).isAbsolute()
                    && addresses.stream().map(ReplicaAddress::host).distinct().count() < addresses.size()) {
                throw new DeploymentException("replicas on one host cannot share --data-directory=" + dataDirectory);
            }
            var created = OrganizationDirectory.create(
                    directory,
                    organizationId,
                    addresses,
                    new OrganizationDirectory.ReplicaPaths(federationFile, dataDirectory));
            spec.commandLine()
                    .getOut()
                    .println("Created " + directory + ". Share only " + created.getPublicFile() + ".");
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "rotate-ca", description = "Add a new TLS CA beside the current one, or drop the former one.")
    static final class RotateCaCommand implements Callable<Integer> {
        @Parameters(paramLabel = "DIRECTORY", description = "The organization's directory.")
        Path directory = Path.of("");

        @Option(names = "--finish", description = "Drop the former CA, once no replica uses its certificates.")
        boolean finishes;

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            var organization = new OrganizationDirectory(directory);
            if (finishes) {
                organization.removeFormerAuthority();
            } else {
                organization.addAuthority();
            }
            spec.commandLine()
                    .getOut()
                    .println("Share " + organization.getPublicFile() + " for `troth federation update-ca`.");
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "admit", description = "Start exchanging messages with a new organization. Each member runs this.")
    static final class AdmitCommand extends ClientCommand {
        @Parameters(paramLabel = "FILE", description = "The new organization's organization.json.")
        Path publicFile = Path.of("");

        @Override
        protected int execute(TrothClient client) {
            Organization admitted = await(client.addOrganization(
                    Json.readFile(publicFile, Organization.newBuilder()).build()));
            print(admitted, out -> out.println(getOrganizationId() + " admitted " + admitted.getId()));
            return ExitStatus.SUCCESS;
        }
    }
}
