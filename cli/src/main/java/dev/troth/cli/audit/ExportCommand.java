package dev.troth.cli.audit;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.ArchiveExporter;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.cli.common.ConnectionOptions;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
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
            description = "Read this archive of the home, and contact no replica.")
    @Nullable
    Path archiveDirectory;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    void execute() throws VerificationException, IOException {
        String roundId = round.toId(connection.getOrganizationId(round.organizationId()));
        String homeId = Identifiers.getOrganizationId(roundId);
        Path directory = archiveDirectory != null ? archiveDirectory : findArchiveOfStoppedHome(homeId);
        ByteString bundle = directory != null ? readFromArchive(roundId, directory) : fetchFromHome(roundId, homeId);

        VerifiedRound verified = BundleVerifier.verify(connection.readFederation(), bundle);
        if (!verified.roundId().equals(roundId)) {
            throw new VerificationException("the bundle is of round " + verified.roundId() + ", not of " + roundId);
        }
        AuditFiles.writeFile(outputFile, bundle);
        getOut().println("wrote " + outputFile + " (" + bundle.size() + " bytes): " + BundleText.summarize(verified));
        if (!verified.isSettled()) {
            getErr().println(
                            "troth: the round is not settled, so `troth audit verify` accepts this bundle only with --allow-unsettled");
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

    private static ByteString readFromArchive(String roundId, Path directory) throws IOException {
        ArchiveExporter exporter = new ArchiveExporter(AuditFiles.openArchive(directory));
        ByteString.Output bundle = ByteString.newOutput();
        try {
            long lastEventHeight = exporter.findLastEventHeight(roundId);
            if (lastEventHeight == 0) {
                throw InputErrors.create(
                        directory + " has no round " + roundId + "; only the archive of a round's home has its log");
            }
            exporter.export(roundId, lastEventHeight, bundle);
        } catch (CorruptBlockException e) {
            throw InputErrors.create(
                    directory + ": " + e.getMessage() + "; give another replica's archive with --archive");
        }
        return bundle.toByteString();
    }
}
