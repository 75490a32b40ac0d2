package dev.troth.cli.admin;

import com.google.protobuf.ByteString;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.RulesOption;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.Federations;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth federation}. */
@Command(
        name = "federation",
        description = "Build the federation file from the organizations' public files.",
        subcommands = {
            FederationCommand.AssembleCommand.class,
            FederationCommand.ExtendCommand.class,
            FederationCommand.UpdateCaCommand.class
        })
public final class FederationCommand {
    abstract static class WriteCommand implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "FEDERATION_FILE")
        Path federationFile = Path.of("");

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "ORGANIZATION_FILE",
                description = "An organization.json.")
        List<Path> organizationFiles = new ArrayList<>();

        @Spec
        CommandSpec spec = CommandSpec.create();

        final List<Organization> readOrganizations() {
            return organizationFiles.stream()
                    .map(file -> Json.readFile(file, Organization.newBuilder()).build())
                    .toList();
        }

        /** Adds the organizations to {@code base}, and prints a digest for the organizations to compare. */
        final int writeFederation(Federation base) {
            List<Organization> organizations = new ArrayList<>(base.getOrganizationsList());
            readOrganizations().stream()
                    .filter(organization -> !base.getOrganizationsList().contains(organization))
                    .forEach(organizations::add);
            Rules rules = Rules.decode(base.getRulesVersion(), federationFile.toString());
            ConfigFiles.requireSingleLink(federationFile);
            ConfigFiles.writePublic(federationFile, Federations.assemble(base.getId(), rules, organizations));
            ByteString digest = Hashes.sha256(ByteString.copyFromUtf8(ConfigFiles.read(federationFile)));
            spec.commandLine()
                    .getOut()
                    .printf(
                            "%s lists %d organizations. SHA-256 %s%n",
                            federationFile, organizations.size(), Hashes.toHex(digest));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "assemble", description = "Write a new federation file.")
    static final class AssembleCommand extends WriteCommand {
        @Option(names = "--id", paramLabel = "ID", required = true, description = "Every certificate covers this id.")
        String federationId = "";

        @Mixin
        RulesOption rulesOption = new RulesOption();

        @Override
        public Integer call() {
            if (Files.exists(federationFile)) {
                throw new DeploymentException(
                        federationFile + " exists; `troth federation extend` adds organizations to it");
            }
            return writeFederation(Federation.newBuilder()
                    .setId(federationId)
                    .setRulesVersion(rulesOption.getRules().encode())
                    .build());
        }
    }

    @Command(name = "extend", description = "Add organizations to a federation file.")
    static final class ExtendCommand extends WriteCommand {
        @Override
        public Integer call() {
            return writeFederation(
                    Json.readFile(federationFile, Federation.newBuilder()).build());
        }
    }

    @Command(name = "update-ca", description = "Replace the TLS CAs of organizations that a federation file lists.")
    static final class UpdateCaCommand extends WriteCommand {
        @Override
        public Integer call() {
            Federation.Builder federation = Json.readFile(federationFile, Federation.newBuilder());
            for (Organization updated : readOrganizations()) {
                federation.getOrganizationsBuilderList().stream()
                        .filter(listed -> listed.getId().equals(updated.getId())
                                && listed.getKeySet().equals(updated.getKeySet()))
                        .findFirst()
                        .orElseThrow(() -> new DeploymentException(federationFile + " does not list organization="
                                + updated.getId() + " with the same initial key_set"))
                        .setCaCertificate(updated.getCaCertificate());
            }
            return writeFederation(federation.build());
        }
    }
}
