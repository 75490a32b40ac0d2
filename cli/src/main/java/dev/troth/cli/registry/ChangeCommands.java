package dev.troth.cli.registry;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.MemberState.MEMBER_STATE_ACTIVE;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.TimeOptions;
import dev.troth.client.RegistryClient;
import dev.troth.client.TrothClient;
import dev.troth.client.UnknownResultException;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.Federations;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryChange;
import dev.troth.proto.RegistryCommand;
import dev.troth.proto.SignedChange;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that create, sign and submit a change of the registry. */
final class ChangeCommands {
    private ChangeCommands() {}

    abstract static class SubmittingCommand extends RegistrarCommand {
        @Mixin
        RegistryWait wait = new RegistryWait();

        /** The change stands once the registrar has it, so a member that lags is no failure. */
        final int submitChange(RegistryClient client, SignedChange signed) throws InterruptedException {
            RegistryChange change = signed.getChange();
            try {
                await(client.submitChange(signed));
            } catch (UnknownResultException e) {
                // A repeated attempt is refused as a replay of the first.
                if (!await(client.getRegistry()).getHeadHash().equals(Hashes.sha256(change.toByteString()))) {
                    throw e;
                }
            }
            Cluster cluster = connection.openCluster();
            if (cluster != null && change.hasAdmit()) {
                new PracticeRegistrar(cluster).updateFederationFile(change.getAdmit());
            }
            Registry registry = wait.awaitMembers(client, RegistryText::lacksChange);
            print(registry, out -> {
                out.println("Accepted " + RegistryText.describeChange(change));
                RegistryText.print(registry, out);
            });
            List<String> laggingIds = RegistryWait.listMemberIds(registry, RegistryText::lacksChange);
            if (!laggingIds.isEmpty()) {
                getErr().println("troth: " + String.join(", ", laggingIds)
                        + " will apply the change on reaching the registrar; see `troth registry status`");
            }
            return ExitStatus.SUCCESS;
        }
    }

    abstract static class NewChangeCommand extends SubmittingCommand {
        @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "Every member logs it.")
        String reason = "";

        @Option(
                names = "--key",
                paramLabel = "FILE",
                description =
                        "A private governance key that signs. Default, without --output: those of the cluster directory.")
        List<Path> keyFiles = new ArrayList<>();

        @Option(
                names = "--output",
                paramLabel = "FILE",
                description = "Write the change there for `troth registry sign` and `submit`, and send nothing.")
        @Nullable
        Path outputFile;

        abstract void setAction(RegistryChange.Builder change, Registry registry);

        @Override
        protected int execute(TrothClient client) throws InterruptedException {
            Registry registry = await(client.getRegistryClient().getRegistry());
            if (!registry.hasRegistrar()) {
                throw InputErrors.create(getOrganizationId() + " has adopted no registrar");
            }
            RegistryChange.Builder change = RegistryChange.newBuilder()
                    .setFederationId(registry.getFederationId())
                    .setVersion(registry.getVersion() + 1)
                    .setPreviousHash(registry.getHeadHash())
                    .setReason(reason);
            setAction(change, registry);
            SignedChange unsigned = SignedChange.newBuilder().setChange(change).build();
            GovernanceFiles.requireValid(RegistryCommand.newBuilder().setSubmitChange(unsigned));
            if (outputFile != null) {
                GovernanceFiles.requireAbsent(outputFile);
                ConfigFiles.writePublic(outputFile, GovernanceFiles.addSignatures(unsigned, keyFiles));
                getOut().println("Wrote " + RegistryText.describeChange(change.build()));
                return ExitStatus.SUCCESS;
            }
            Cluster cluster = connection.openCluster();
            List<Path> signerFiles = keyFiles.isEmpty() && cluster != null
                    ? new PracticeRegistrar(cluster).listPrivateKeys(registry.getGovernance())
                    : keyFiles;
            return submitChange(client.getRegistryClient(), GovernanceFiles.addSignatures(unsigned, signerFiles));
        }
    }

    abstract static class MemberChangeCommand extends NewChangeCommand {
        @Parameters(paramLabel = "ID", description = "The member.")
        String memberId = "";
    }

    @Command(name = "admit", description = "Admit a new organization at every member.")
    static final class AdmitCommand extends NewChangeCommand {
        @Parameters(paramLabel = "FILE", description = "The new organization's organization.json.")
        Path publicFile = Path.of("");

        @Override
        void setAction(RegistryChange.Builder change, Registry registry) {
            Organization admitted =
                    Json.readFile(publicFile, Organization.newBuilder()).build();
            Federation federation = connection.readFederation();
            // An admission is permanent, so it gets the checks of a federation file, such as that for a used address.
            var _ = Federations.assemble(
                    federation.getId(),
                    Rules.NEWEST,
                    Stream.concat(
                                    federation.getOrganizationsList().stream()
                                            .filter(listed -> !listed.getId().equals(admitted.getId())),
                                    Stream.of(admitted))
                            .toList());
            change.setAdmit(admitted);
        }
    }

    @Command(name = "suspend", description = "Refuse a member's new rounds, pledges and leases. Its effects stand.")
    static final class SuspendCommand extends MemberChangeCommand {
        @Override
        void setAction(RegistryChange.Builder change, Registry registry) {
            change.setSuspend(memberId);
        }
    }

    @Command(name = "resume", description = "End a member's suspension.")
    static final class ResumeCommand extends MemberChangeCommand {
        @Override
        void setAction(RegistryChange.Builder change, Registry registry) {
            change.setResume(memberId);
        }
    }

    @Command(name = "retire", description = "Retire a member at every other one, permanently.")
    static final class RetireCommand extends MemberChangeCommand {
        @Option(names = "--force", description = "Retire it although it is not suspended, and may have open rounds.")
        boolean force;

        @Override
        void setAction(RegistryChange.Builder change, Registry registry) {
            if (!force
                    && registry.getMembersList().stream()
                            .anyMatch(member ->
                                    member.getId().equals(memberId) && member.getState() == MEMBER_STATE_ACTIVE)) {
                throw InputErrors.create(memberId + " is active, and a retirement abandons its undecided rounds;"
                        + " suspend it until they have ended, or give --force");
            }
            change.setRetire(memberId);
        }
    }

    @Command(name = "end-leases", description = "End the meter leases of a retired member.")
    static final class EndLeasesCommand extends MemberChangeCommand {
        @Option(
                names = "--at",
                paramLabel = "TIME",
                required = true,
                description = "After its last commitment, which the registrar cannot know.")
        String time = "";

        @Mixin
        TimeOptions times = new TimeOptions();

        @Override
        void setAction(RegistryChange.Builder change, Registry registry) {
            change.getEndLeasesBuilder().setOrganizationId(memberId).setAtMillis(times.resolveMillis("--at", time));
        }
    }

    @Command(name = "set-governance", description = "Replace the governance keys. The current ones sign this change.")
    static final class SetGovernanceCommand extends NewChangeCommand {
        @Parameters(paramLabel = "PUBLIC_KEY_FILE", arity = "1..*", description = "From `troth registry create-key`.")
        List<Path> publicFiles = new ArrayList<>();

        @Option(names = "--threshold", paramLabel = "K", required = true, description = "The keys that must sign.")
        int threshold;

        @Override
        void setAction(RegistryChange.Builder change, Registry registry) {
            change.setSetGovernance(GovernanceFiles.readGovernance(threshold, publicFiles));
        }
    }

    @Command(name = "sign", description = "Add a signature to a change's file. It needs no connection.")
    static final class SignCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "From a change's --output.")
        Path file = Path.of("");

        @Option(names = "--key", paramLabel = "FILE", required = true, description = "A private governance key.")
        List<Path> keyFiles = new ArrayList<>();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            SignedChange change = Json.readFile(file, SignedChange.newBuilder()).build();
            GovernanceFiles.requireValid(RegistryCommand.newBuilder().setSubmitChange(change));
            SignedChange signed = GovernanceFiles.addSignatures(change, keyFiles);
            ConfigFiles.writePublic(file, signed);
            spec.commandLine()
                    .getOut()
                    .println("Signed " + RegistryText.describeChange(signed.getChange()) + ". Signatures: "
                            + signed.getSignaturesCount());
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "submit", description = "Send a signed change to the registrar.")
    static final class SubmitCommand extends SubmittingCommand {
        @Parameters(paramLabel = "FILE", description = "From `troth registry sign`.")
        Path file = Path.of("");

        @Override
        protected int execute(TrothClient client) throws InterruptedException {
            return submitChange(
                    client.getRegistryClient(),
                    Json.readFile(file, SignedChange.newBuilder()).build());
        }
    }
}
