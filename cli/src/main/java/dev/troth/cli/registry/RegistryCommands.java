package dev.troth.cli.registry;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.MemberState.MEMBER_STATE_RETIRED;

import com.google.protobuf.ByteString;
import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.TrothClient;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.Registrar;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryCommand;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth registry}. */
@Command(
        name = "registry",
        description = "Admit, suspend or retire a member everywhere at once, or rotate a CA. It needs rules version 6.",
        subcommands = {
            RegistryCommands.StatusCommand.class,
            ChangeCommands.AdmitCommand.class,
            ChangeCommands.SuspendCommand.class,
            ChangeCommands.ResumeCommand.class,
            ChangeCommands.RetireCommand.class,
            ChangeCommands.EndLeasesCommand.class,
            ChangeCommands.SetGovernanceCommand.class,
            ChangeCommands.SignCommand.class,
            ChangeCommands.SubmitCommand.class,
            RotateCaCommand.class,
            RegistryCommands.ExportCommand.class,
            RegistryCommands.CreateKeyCommand.class,
            RegistryCommands.InitCommand.class,
            RegistryCommands.AdoptCommand.class
        })
public final class RegistryCommands {
    @Command(
            name = "status",
            description =
                    "Show the members, and what each has applied. The exit status is 0 only if none is known to lag.")
    static final class StatusCommand extends RegistrarCommand {
        @Override
        protected int execute(TrothClient client) {
            Registry registry = await(client.getRegistryClient().getRegistry());
            print(registry, out -> RegistryText.print(registry, out));
            boolean isRegistrar = registry.getRegistrar().getOrganizationId().equals(getOrganizationId());
            boolean hasLag = registry.getMembersList().stream()
                    .filter(member -> member.getState() != MEMBER_STATE_RETIRED)
                    .anyMatch(member -> RegistryText.lacksChange(registry, member)
                            || RegistryText.lacksRecord(registry, member)
                            || (isRegistrar && !member.hasReport()));
            return hasLag ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
        }
    }

    @Command(name = "export", description = "Write a federation file with the present members and CAs.")
    static final class ExportCommand extends RegistrarCommand {
        @Parameters(paramLabel = "FILE", description = "For a new member, a client or an auditor.")
        Path file = Path.of("");

        @Override
        protected int execute(TrothClient client) {
            Federation federation = await(client.getFederation());
            ConfigFiles.requireSingleLink(file);
            ConfigFiles.writePublic(
                    file,
                    federation.toBuilder()
                            .clearOrganizations()
                            .addAllOrganizations(federation.getOrganizationsList().stream()
                                    .sorted(Comparator.comparing(Organization::getId))
                                    .toList()));
            print(
                    federation,
                    out -> out.printf(
                            "%s lists %d organizations. SHA-256 %s%n",
                            file, federation.getOrganizationsCount(), computeDigest(file)));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "create-key", description = "Generate a governance key: PATH.pem is private, and PATH.json public.")
    static final class CreateKeyCommand implements Callable<Integer> {
        @Parameters(paramLabel = "PATH", description = "Its last part is the key's name.")
        Path prefix = Path.of("");

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            spec.commandLine().getOut().println("Share only " + GovernanceFiles.generateKey(prefix) + ".");
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "init", description = "Write the registrar file, which each member adopts.")
    static final class InitCommand implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "FILE", description = "A new file.")
        Path file = Path.of("");

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "PUBLIC_KEY_FILE",
                description = "From `troth registry create-key`.")
        List<Path> publicFiles = new ArrayList<>();

        @Option(names = "--registrar", paramLabel = "ID", required = true, description = "A member of the federation.")
        String registrarId = "";

        @Option(
                names = "--threshold",
                paramLabel = "K",
                required = true,
                description = "The keys that must sign a change.")
        int threshold;

        @Option(
                names = "--meters-required-from",
                paramLabel = "TIME",
                description = "Rounds whose window starts earlier accept resources without meters. Default: none does.")
        @Nullable
        String metersRequiredFrom;

        @Mixin
        TimeOptions times = new TimeOptions();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            Registrar.Builder registrar = Registrar.newBuilder()
                    .setOrganizationId(registrarId)
                    .setGovernance(GovernanceFiles.readGovernance(threshold, publicFiles));
            if (metersRequiredFrom != null) {
                registrar.setMetersRequiredFromMillis(
                        times.resolveMillis("--meters-required-from", metersRequiredFrom));
            }
            GovernanceFiles.requireValid(RegistryCommand.newBuilder().setAdopt(registrar));
            GovernanceFiles.requireAbsent(file);
            ConfigFiles.writePublic(file, registrar);
            spec.commandLine().getOut().println("Wrote " + file + ". SHA-256 " + computeDigest(file));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "adopt",
            description = "Follow a registrar's changes from now on, permanently. Each member runs this once.")
    static final class AdoptCommand extends ClientCommand {
        @Parameters(paramLabel = "FILE", description = "The registrar file.")
        Path file = Path.of("");

        @Override
        protected int execute(TrothClient client) {
            Registrar registrar = Json.readFile(file, Registrar.newBuilder()).build();
            print(
                    await(client.getRegistryClient().adoptRegistrar(registrar)),
                    out -> out.println(getOrganizationId() + " has adopted " + registrar.getOrganizationId()));
            return ExitStatus.SUCCESS;
        }
    }

    private static String computeDigest(Path file) {
        return Hashes.toHex(Hashes.sha256(ByteString.copyFromUtf8(ConfigFiles.read(file))));
    }
}
