package dev.troth.cli.audit;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.export.ArchiveExporter;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.cli.common.ConnectionOptions;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.node.deployment.BackupIndex;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth audit export}. */
@Command(
        name = "export",
        description = {
            "Write a round's self-contained audit bundle, after verifying it.",
            "It asks the round's home. With --dir, it reads the home's archive instead if no replica of the home runs."
        })
final class ExportCommand extends VerifyingCommand {
    @Parameters(paramLabel = "ROUND", description = "A round, such as org-01:evening-peak.")
    Reference round = Reference.UNSET;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The bundle file to write.")
    Path outputFile = Path.of("");

    @Option(
            names = "--archive",
            paramLabel = "DIRECTORY",
            description = "Read this archive of a replica or a backup, and contact no replica.")
    @Nullable
    Path archiveDirectory;

    @Option(
            names = "--participant",
            description = "Export the part of --organization, or of the archive's owner, without the round's home.")
    boolean participant;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    void execute() throws VerificationException, IOException {
        String roundId = round.toId(connection.getOrganizationId(round.organizationId()));
        ByteString file = readBundle(roundId);
        CheckedBundle bundle = CheckedBundle.verify(connection.readFederation(), file);
        if (!bundle.roundId().equals(roundId)) {
            throw new VerificationException("the bundle is of round " + bundle.roundId() + ", not of " + roundId);
        }
        if (BundleFormat.isParticipantBundle(file) != participant) {
            throw new VerificationException(
                    "the replica sent another kind of bundle than participant=" + participant + " requests");
        }
        try (OutputStream output = Files.newOutputStream(outputFile)) {
            file.writeTo(output);
        }
        getOut().println("wrote " + outputFile + " (" + file.size() + " bytes): " + bundle.summary());
        // The file is kept, because certified messages that disagree are the evidence of a fault.
        bundle.requireAgreement();
        if (!bundle.isSettled()) {
            getErr().println(
                            "troth: the round is not settled, so `troth audit verify` accepts this bundle only with --allow-unsettled");
        }
    }

    private ByteString readBundle(String roundId) throws IOException {
        if (archiveDirectory != null) {
            return readFromArchive(roundId, archiveDirectory);
        }
        String sourceId = participant ? connection.getOrganizationId(null) : Identifiers.getOrganizationId(roundId);
        Path directory = findArchiveIfStopped(sourceId);
        if (directory != null) {
            return readFromArchive(roundId, directory);
        }
        try (TrothClient client = connection.connect(sourceId)) {
            return TrothClient.await(client.exportRound(ExportRoundRequest.newBuilder()
                    .setRoundId(roundId)
                    .setParticipant(participant)
                    .build()));
        }
    }

    private @Nullable Path findArchiveIfStopped(String organizationId) {
        Cluster cluster = connection.openCluster();
        if (cluster == null) {
            return null;
        }
        ClusterOrganization organization = cluster.getOrganization(organizationId);
        return organization.replicas().stream().anyMatch(ClusterReplica::isRunning)
                ? null
                : AuditFiles.findArchive(organization).orElse(null);
    }

    private ByteString readFromArchive(String roundId, Path directory) throws IOException {
        var exporter = new ArchiveExporter(AuditFiles.openArchive(directory), roundId, readIndex(roundId, directory));
        ByteString.Output bundle = ByteString.newOutput();
        try {
            if (participant && exporter.getOrganizationId().equals(Identifiers.getOrganizationId(roundId))) {
                throw InputErrors.create(directory + " is the archive of the round's home; omit --participant");
            }
            if (!(participant ? exporter.exportAsParticipant(bundle) : exporter.exportAsHome(bundle))) {
                throw InputErrors.create(
                        directory + " has no round " + roundId
                                + (participant
                                        ? ""
                                        : "; only the archive of a round's home has its log, and any other needs --participant"));
            }
        } catch (CorruptBlockException e) {
            throw InputErrors.create(
                    directory + ": " + e.getMessage() + "; give another replica's archive with --archive");
        }
        return bundle.toByteString();
    }

    private IndexedHeights readIndex(String roundId, Path directory) {
        try {
            return BackupIndex.findRound(directory, roundId);
        } catch (DeploymentException e) {
            getErr().println("troth: searching the archive without its index: " + e.getMessage());
            return IndexedHeights.NONE;
        }
    }
}
