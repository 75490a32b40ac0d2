package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import com.google.protobuf.ByteString;
import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.cli.common.StatusText;
import dev.troth.client.TrothClient;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.OrganizationDirectory;
import dev.troth.node.deployment.ReplicaAddress;
import dev.troth.node.deployment.ReplicaDirectory;
import dev.troth.node.replica.admin.StartIdFile;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth replica}. */
@Command(
        name = "replica",
        description = "Inspect, add, replace, remove and recover an organization's replicas.",
        subcommands = {
            ReplicaCommand.StatusCommand.class,
            ScrubCommand.class,
            ReplicaCommand.BootstrapCommand.class,
            ReplicaCommand.CreateCommand.class,
            ReplicaCommand.AddCommand.class,
            ReplicaCommand.RemoveCommand.class,
            ReplicaCommand.RotateKeyCommand.class,
            ReplicaCommand.RenewTlsCommand.class,
            ReplicaCommand.DeclareDiskIntactCommand.class,
            ReplicaCommand.RecoverSiteCommand.class
        })
public final class ReplicaCommand {
    @Command(
            name = "status",
            description = "Show each member of the key set. The exit status is 0 only if all are ready.")
    static final class StatusCommand extends ClientCommand {
        @Option(names = "--wait", paramLabel = "DURATION", description = "Wait up to this long for all to be ready.")
        Duration wait = Duration.ZERO;

        @Override
        protected int execute(TrothClient client) {
            Predicate<ReplicaGroup.View> allReady =
                    view -> view.statuses().keySet().stream().allMatch(view::isReady);
            try (var group = new ReplicaGroup(connection, client, getOrganizationId())) {
                ReplicaGroup.View view = group.pollUntil(allReady, wait);
                StatusText.print(List.copyOf(view.statuses().values()), json, getOut());
                return allReady.test(view) ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
            }
        }
    }

    @Command(name = "renew-tls", description = "Generate a replica's TLS key and certificate, using the latest CA.")
    static final class RenewTlsCommand implements Callable<Integer> {
        @Parameters(paramLabel = "REPLICA_DIRECTORY", description = "A subdirectory of the organization's directory.")
        Path directory = Path.of("");

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            new OrganizationDirectory(ConfigFiles.getParent(directory))
                    .renewTlsIdentity(new ReplicaDirectory(directory));
            spec.commandLine().getOut().println("Renewed " + directory + ". The replica loads it within a second.");
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "create", description = "Generate the directory of a new replica, using the organization's CA.")
    static final class CreateCommand implements Callable<Integer> {
        @Parameters(
                paramLabel = "REPLICA_DIRECTORY",
                description = "A new subdirectory of the organization's directory. Its name is the replica's id.")
        Path directory = Path.of("");

        @Option(names = "--address", paramLabel = "HOST:PORT", required = true, description = "It also uses PORT + 1.")
        ReplicaAddress address = new ReplicaAddress(ClusterSpec.LOOPBACK_HOST, ClusterSpec.DEFAULT_BASE_PORT);

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            new OrganizationDirectory(ConfigFiles.getParent(directory))
                    .createReplica(String.valueOf(directory.getFileName()), address);
            spec.commandLine().getOut().println("Created " + directory + ". It joins with `troth replica add`.");
            return ExitStatus.SUCCESS;
        }
    }

    /** A change that names a replica by its directory. */
    abstract static class DirectoryChange extends KeySetChange {
        @Parameters(paramLabel = "REPLICA_DIRECTORY", description = "Holds the replica's node.json.")
        Path path = Path.of("");

        final ReplicaDirectory getDirectory() {
            return new ReplicaDirectory(path);
        }

        @Override
        protected final Reference getSubject() {
            NodeConfig config = getDirectory().readConfig();
            return new Reference(config.getOrganizationId(), config.getReplicaId());
        }
    }

    @Command(name = "add", description = "Add a replica to the key set, optionally in place of another.")
    static final class AddCommand extends DirectoryChange {
        @Option(names = "--replaces", paramLabel = "REPLICA", description = "A member to remove in the same epoch.")
        @Nullable
        Reference replaced;

        @Override
        List<Member> computeMembers(ReplicaGroup.View current) {
            resolveOwnName(getSubject());
            Member added = getDirectory().readMember();
            List<Member> members = new ArrayList<>(current.keySet().getMembersList());
            // A member may have rotated its key since it was added.
            boolean isMember = members.stream()
                    .anyMatch(member -> member.toBuilder()
                            .setPublicKey(added.getPublicKey())
                            .build()
                            .equals(added));
            if (isMember
                    && !getDirectory().hasKey(current.getMember(added.getId()).getPublicKey())) {
                throw InputErrors.create("replica=" + added.getId() + " is already a member, with a key that " + path
                        + " lacks; a new replica needs a new id, and --replaces " + added.getId());
            }
            if (replaced != null) {
                String replacedId = resolveOwnName(replaced);
                if (replacedId.equals(added.getId())) {
                    throw InputErrors.create(
                            "--replaces=" + replacedId + " is the replica to add; a replacement needs a new id");
                }
                if (!isMember || current.statuses().containsKey(replacedId)) {
                    members.remove(current.getMember(replacedId));
                }
            }
            if (!isMember) {
                getDirectory().requireMemberKey();
                for (Member member : members) {
                    if (member.getUrl().equals(added.getUrl())) {
                        throw InputErrors.create("replica=" + member.getId() + " already has url=" + added.getUrl());
                    }
                }
                members.add(added);
            }
            return members;
        }
    }

    @Command(name = "remove", description = "Remove a replica from the key set. At least 3 must remain.")
    static final class RemoveCommand extends KeySetChange {
        @Parameters(paramLabel = "REPLICA", description = "Such as org-01:replica-4.")
        Reference replica = Reference.UNSET;

        @Override
        protected Reference getSubject() {
            return replica;
        }

        @Override
        List<Member> computeMembers(ReplicaGroup.View current) {
            List<Member> members = new ArrayList<>(current.keySet().getMembersList());
            String replicaId = resolveOwnName(replica);
            boolean isVoter = current.statuses().values().stream()
                    .anyMatch(status -> status.getVoterIdsList().contains(replicaId));
            if (!members.removeIf(member -> member.getId().equals(replicaId))
                    && !isVoter
                    && !isConfigured(replicaId)
                    && !isFormerMember(replicaId)) {
                throw InputErrors.create("replica=" + replicaId + " is not one of "
                        + current.statuses().keySet() + ", and is not known as a former member");
            }
            return members;
        }

        private boolean isFormerMember(String replicaId) {
            try (TrothClient client =
                    connection.createBuilder(getOrganizationId()).build()) {
                return await(client.getStatus()).getFormerMemberIdsList().contains(replicaId);
            }
        }

        /** Tells a completed removal from a mistyped id for releases before 0.3.0, which report no former members. */
        private boolean isConfigured(String replicaId) {
            Cluster cluster = connection.openCluster();
            KeySet initial = KeySets.findInitialKeySet(connection.readFederation(), getOrganizationId());
            return (initial != null
                            && initial.getMembersList().stream()
                                    .map(Member::getId)
                                    .anyMatch(replicaId::equals))
                    || (cluster != null
                            && cluster.getOrganization(getOrganizationId()).replicas().stream()
                                    .anyMatch(other -> other.getId().equals(replicaId)));
        }
    }

    @Command(
            name = "rotate-key",
            description = "Give a running replica a new signing key. Run it on the replica's host.")
    static final class RotateKeyCommand extends DirectoryChange {
        @Override
        List<Member> computeMembers(ReplicaGroup.View current) {
            Member member = current.getMember(resolveOwnName(getSubject()));
            List<Member> members = new ArrayList<>(current.keySet().getMembersList());
            members.set(
                    members.indexOf(member),
                    member.toBuilder()
                            .setPublicKey(getDirectory().addSigningKey().getPublicKey())
                            .build());
            return members;
        }

        @Override
        void onLogged(KeySet next) {
            getErr().println("troth: earlier key backups lack the new key; run `troth backup create-keys` again.");
            try {
                next.getMembersList().stream()
                        .filter(member -> member.getId().equals(resolveOwnName(getSubject())))
                        .forEach(member -> getDirectory().writeMemberKey(member.getPublicKey()));
            } catch (DeploymentException e) {
                getErr().println("troth: the key is rotated, but member.json keeps the former one: " + e.getMessage());
            }
        }
    }

    @Command(
            name = "declare-disk-intact",
            description =
                    "End a replica's recovery wait. If its disk has lost anything, acknowledged data can be lost.")
    static final class DeclareDiskIntactCommand extends DeclarationCommand {
        @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "Logged for auditors.")
        String reason = "";

        @Option(names = "--accept-data-loss", description = "Continue although the replica knows that its log was cut.")
        boolean acceptsDataLoss;

        @Option(
                names = "--whole-group",
                description = "Also declare every other running replica that has kept its disk.")
        boolean coversWholeGroup;

        @Mixin
        LostPeerOption lostPeers = new LostPeerOption();

        @Override
        DeclareDiskIntactRequest.Builder createRequest() {
            return DeclareDiskIntactRequest.newBuilder()
                    .setReason(reason)
                    .setAcceptDataLoss(acceptsDataLoss)
                    .setWholeGroup(coversWholeGroup)
                    .addAllLostPeerIds(lostPeers.ids);
        }
    }

    @Command(
            name = "recover-site",
            description =
                    "Continue from a surviving replica after a majority is lost, if no peer has seen a block that it lacks.")
    static final class RecoverSiteCommand extends DeclarationCommand {
        @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "Logged for auditors.")
        String reason = "";

        @Option(
                names = "--accept-data-loss",
                description = "Required, and logged: the lost replicas may have certified blocks that nobody else saw.")
        boolean acceptsDataLoss;

        @Mixin
        LostPeerOption lostPeers = new LostPeerOption();

        @Override
        DeclareDiskIntactRequest.Builder createRequest() {
            return DeclareDiskIntactRequest.newBuilder()
                    .setReason(reason)
                    .setAcceptDataLoss(acceptsDataLoss)
                    .setRecoverSite(true)
                    .addAllLostPeerIds(lostPeers.ids);
        }
    }

    @Command(
            name = "bootstrap",
            description = "Begin the history of an organization that has never run. Run it once, for one replica.")
    static final class BootstrapCommand extends DeclarationCommand {
        @Override
        DeclareDiskIntactRequest.Builder createRequest() {
            return DeclareDiskIntactRequest.newBuilder()
                    .setReason("the organization has never run")
                    .setBootstrap(true);
        }
    }

    static final class LostPeerOption {
        @Option(
                names = "--retire-lost-peer",
                paramLabel = "ORGANIZATION",
                description = "Retire this peer permanently if its answer is needed and does not arrive. Repeatable.")
        List<String> ids = new ArrayList<>();
    }

    /** A statement to one running replica, signed with its key. */
    abstract static class DeclarationCommand extends ClientCommand {
        @Parameters(paramLabel = "REPLICA", description = "Such as org-01:replica-2.")
        Reference replica = Reference.UNSET;

        @Option(
                names = "--replica-directory",
                paramLabel = "DIRECTORY",
                description = "Holds the replica's node.json and keys. Default: the one in the cluster directory.")
        @Nullable
        Path replicaDirectory;

        abstract DeclareDiskIntactRequest.Builder createRequest();

        @Override
        protected Reference getSubject() {
            return replica;
        }

        @Override
        protected int execute(TrothClient client) {
            ReplicaDirectory directory = findDirectory(resolveOwnName(replica));
            try (TrothClient direct = connection
                    .createBuilder(getOrganizationId())
                    .setUrls(List.of(directory.readMember().getUrl()))
                    // No majority may be running. The caller holds this replica's keys, and is on its host.
                    .disableMembershipCheck()
                    .build()) {
                ReplicaStatus status = declareForCurrentStart(direct, directory);
                StatusText.print(List.of(status), json, getOut());
            } catch (ApiException e) {
                if (createRequest().getBootstrap()
                        || !e.getError().getMessage().contains(ApiErrors.UNLOGGED_DECLARATION)) {
                    throw e;
                }
                getErr().println(
                                "troth: the declaration has taken effect, and is logged once the organization has a leader."
                                        + " `troth replica status` shows whether another replica waits.");
            }
            return ExitStatus.SUCCESS;
        }

        /** A replica that was still starting when the request was signed has a new start id when it answers. */
        private ReplicaStatus declareForCurrentStart(TrothClient direct, ReplicaDirectory directory) {
            ByteString startId = readStartId(directory);
            try {
                return sendDeclaration(direct, directory, startId);
            } catch (ApiException e) {
                ByteString currentId = readStartId(directory);
                if (e.getError().getCode() != ErrorCode.ERROR_CODE_PERMISSION_DENIED || currentId.equals(startId)) {
                    throw e;
                }
                return sendDeclaration(direct, directory, currentId);
            }
        }

        private ReplicaStatus sendDeclaration(TrothClient direct, ReplicaDirectory directory, ByteString startId) {
            DeclareDiskIntactRequest request = createRequest()
                    .setSignedAtMillis(System.currentTimeMillis())
                    .setStartId(startId)
                    .build();
            return await(direct.declareDiskIntact(directory.readSigningKey().signDeclaration(request)));
        }

        /** Releases 0.1.0 and 0.2.0 neither write nor require a start id. */
        private static ByteString readStartId(ReplicaDirectory directory) {
            Path path = directory.getDataDirectory().resolve(StartIdFile.DIRECTORY_NAME);
            return Files.exists(path.resolve(StartIdFile.FILE_NAME))
                    ? StartIdFile.readId(LocalDisk.openReadOnly(path))
                    : ByteString.EMPTY;
        }

        private ReplicaDirectory findDirectory(String replicaId) {
            Cluster cluster = connection.openCluster();
            Path path = replicaDirectory == null && cluster != null
                    ? cluster.getDirectory().resolve(getOrganizationId()).resolve(replicaId)
                    : replicaDirectory;
            if (path == null) {
                throw InputErrors.create("give --replica-directory: the declaration is signed with the replica's key");
            }
            var directory = new ReplicaDirectory(path);
            NodeConfig config = directory.readConfig();
            if (!config.getOrganizationId().equals(getOrganizationId())
                    || !config.getReplicaId().equals(replicaId)) {
                throw InputErrors.create(path + " belongs to " + config.getOrganizationId() + ":"
                        + config.getReplicaId() + ", not to " + resolveId(replica));
            }
            return directory;
        }
    }
}
