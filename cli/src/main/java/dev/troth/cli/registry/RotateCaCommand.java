package dev.troth.cli.registry;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.client.RegistryClient;
import dev.troth.client.TrothClient;
import dev.troth.core.rules.Feature;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.OrganizationDirectory;
import dev.troth.node.deployment.ReplicaDirectory;
import dev.troth.proto.ChangeCaRequest;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.Registry;
import dev.troth.proto.RegistryMember;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth registry rotate-ca}. Each step is skipped if it is done, so repeating the command resumes a rotation. */
@Command(
        name = "rotate-ca",
        description = "Replace an organization's TLS CA and its replicas' certificates, with no restart anywhere.")
final class RotateCaCommand extends ClientCommand {
    /** A replica that loads a certificate reconnects, so only one at a time should. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(1_500);

    @Parameters(paramLabel = "DIRECTORY", description = "The organization's directory.")
    Path path = Path.of("");

    @Option(
            names = "--skip",
            paramLabel = "ID",
            split = ",",
            description =
                    "Do not wait for these members. They then need a relay, or the new CA in their federation file.")
    List<String> skippedIds = new ArrayList<>();

    @Mixin
    RegistryWait wait = new RegistryWait();

    @Override
    protected Reference getSubject() {
        return new Reference(new OrganizationDirectory(path).readOrganization().getId(), "");
    }

    @Override
    protected int execute(TrothClient client) throws InterruptedException {
        var directory = new OrganizationDirectory(path);
        String ownId = directory.readOrganization().getId();
        if (!ownId.equals(getOrganizationId())) {
            throw InputErrors.create("only " + ownId + " can certify its CA; give --organization " + ownId);
        }
        RegistryClient registry = client.getRegistryClient();
        if (await(client.getStatus()).getRulesVersion() < Feature.REGISTRY.getFirstVersion()) {
            throw InputErrors.create("this command needs rules version 6; use `troth organization rotate-ca`");
        }
        if (directory.listCaCertificates().size() == 1) {
            directory.addAuthority();
        }
        String latestCa = directory.listCaCertificates().getFirst();
        if (!fetchRecord(registry).getCaCertificate().equals(latestCa)) {
            certifyCas(registry, directory.readOrganization().getCaCertificate());
            updateClusterFiles(directory);
            BiPredicate<Registry, RegistryMember> lags = (current, member) ->
                    RegistryText.lacksRecord(current, member) && !skippedIds.contains(member.getId());
            List<String> laggingIds = RegistryWait.listMemberIds(wait.awaitMembers(registry, lags), lags);
            if (!laggingIds.isEmpty()) {
                getErr().println("troth: both CAs are certified, but " + String.join(", ", laggingIds)
                        + " must apply that before a replica uses the new one; repeat this command, or give --skip");
                return ExitStatus.FAILURE;
            }
            renewCertificates(directory);
            dropFormerCa(registry, latestCa);
        }
        directory.removeFormerAuthority();
        updateClusterFiles(directory);
        Registry result = wait.awaitMembers(
                registry,
                (current, member) -> RegistryText.lacksRecord(current, member) && !skippedIds.contains(member.getId()));
        print(result, out -> {
            out.println(ownId + " has replaced its CA. Back up the replicas' keys again.");
            RegistryText.print(result, out);
        });
        return ExitStatus.SUCCESS;
    }

    private void renewCertificates(OrganizationDirectory directory) throws InterruptedException {
        for (ReplicaDirectory replica : directory.listReplicas()) {
            if (!directory.hasLatestTlsIdentity(replica)) {
                directory.renewTlsIdentity(replica);
                getErr().println("Renewed " + replica.path());
                Thread.sleep(RENEWAL_INTERVAL);
            }
        }
    }

    /** The organization refuses while a running replica has the former certificate. */
    private void dropFormerCa(RegistryClient registry, String latestCa) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                certifyCas(registry, latestCa);
                return;
            } catch (ApiException e) {
                if (e.getError().getCode() != ERROR_CODE_INVALID_STATE || !wait.waitToRetry(startNanos)) {
                    throw e;
                }
            }
        }
    }

    private void updateClusterFiles(OrganizationDirectory directory) {
        Cluster cluster = connection.openCluster();
        if (cluster != null) {
            new PracticeRegistrar(cluster).updateFederationFile(directory.readOrganization());
        }
    }

    private static void certifyCas(RegistryClient registry, String pem) {
        await(registry.changeCa(ChangeCaRequest.newBuilder()
                .setCaCertificate(pem)
                .setIfVersion(fetchRecord(registry).getVersion())
                .build()));
    }

    private static MemberRecord fetchRecord(RegistryClient registry) {
        return RegistryText.getOwnRecord(await(registry.getRegistry()));
    }
}
