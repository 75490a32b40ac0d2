package dev.troth.cli.audit;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.export.ArchiveExporter;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.audit.history.HistoryQueries;
import dev.troth.cli.common.ConnectionOptions;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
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
            description =
                    "Export what the owner of --archive, or --organization in --dir, exchanged with the round's home.")
    boolean participant;

    @Option(
            names = "--index",
            paramLabel = "FILE",
            description = "The archive's `troth history` index, which replaces a search through the blocks.")
    @Nullable
    Path indexFile;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    void execute() throws VerificationException, IOException {
        String roundId = round.toId(connection.getOrganizationId(round.organizationId()));
        String homeId = Identifiers.getOrganizationId(roundId);
        Path directory = archiveDirectory;
        if (directory == null) {
            directory = participant ? getParticipantArchive() : findArchiveOfStoppedHome(homeId);
        }
        ByteString bundle = directory != null ? readFromArchive(roundId, directory) : fetchFromHome(roundId, homeId);

        CheckedBundle verified = CheckedBundle.verify(connection.readFederation(), bundle);
        if (BundleFormat.isParticipantBundle(bundle) && !participant) {
            throw new VerificationException("the home sent a participant's bundle");
        }
        if (!verified.roundId().equals(roundId)) {
            throw new VerificationException("the bundle is of round " + verified.roundId() + ", not of " + roundId);
        }
        AuditFiles.writeFile(outputFile, bundle);
        getOut().println("wrote " + outputFile + " (" + bundle.size() + " bytes): " + verified.summary());
        // The file is kept, because certified messages that disagree are evidence.
        verified.requireAgreement();
        if (!verified.isSettled()) {
            getErr().println("troth: "
                    + (verified.hasOnlySummary()
                            ? "no message proves that the participant had no pledge"
                            : "the round is not settled")
                    + ", so `troth audit verify` accepts this bundle only with --allow-unsettled");
        }
    }

    private @Nullable Path findArchiveOfStoppedHome(String homeId) {
        Cluster cluster = connection.openCluster();
        if (cluster == null) {
            return null;
        }
        ClusterOrganization home = cluster.getOrganization(homeId);
        return home.replicas().stream().anyMatch(ClusterReplica::isRunning)
                ? null
                : AuditFiles.findArchive(home).orElse(null);
    }

    private ByteString fetchFromHome(String roundId, String homeId) {
        try (TrothClient client = connection.connect(homeId)) {
            return TrothClient.await(client.exportRound(
                    ExportRoundRequest.newBuilder().setRoundId(roundId).build()));
        }
    }

    private Path getParticipantArchive() {
        return Optional.ofNullable(connection.openCluster())
                .flatMap(cluster -> AuditFiles.findArchive(cluster.getOrganization(connection.getOrganizationId(null))))
                .orElseThrow(() -> InputErrors.create(
                        "--participant needs --archive; `troth backup create` copies one from a running organization"));
    }

    private IndexedHeights readIndex(String roundId, BlockArchive archive) throws IOException, VerificationException {
        if (indexFile == null) {
            return IndexedHeights.NONE;
        }
        try (var queries = new HistoryQueries(indexFile.toRealPath())) {
            queries.getLog().requirePrefixOf(archive::read, archive.getHeight());
            return queries.findHeights(roundId);
        }
    }

    private ByteString readFromArchive(String roundId, Path directory) throws IOException, VerificationException {
        BlockArchive archive = AuditFiles.openArchive(directory);
        ByteString.Output bundle = ByteString.newOutput();
        try {
            var exporter = new ArchiveExporter(archive, roundId, readIndex(roundId, archive));
            if (participant == exporter.getOrganizationId().equals(Identifiers.getOrganizationId(roundId))) {
                throw InputErrors.create(
                        participant
                                ? directory + " is the archive of the round's home; omit --participant"
                                : directory + " has no round " + roundId
                                        + "; only the archive of a round's home has its log, and any other needs --participant");
            }
            if (!(participant ? exporter.exportAsParticipant(bundle) : exporter.exportAsHome(bundle))) {
                throw InputErrors.create(directory + " has no round " + roundId);
            }
        } catch (CorruptBlockException e) {
            throw InputErrors.create(
                    directory + ": " + e.getMessage() + "; give another replica's archive with --archive");
        }
        return bundle.toByteString();
    }
}
