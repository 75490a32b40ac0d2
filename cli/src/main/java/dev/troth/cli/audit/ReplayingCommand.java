package dev.troth.cli.audit;

import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.cli.common.FederationOptions;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.Federation;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that replays archives from genesis and reports its progress. */
abstract class ReplayingCommand extends VerifyingCommand {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Mixin
    FederationOptions federation = new FederationOptions();

    @Option(
            names = "--archive",
            paramLabel = "DIRECTORY",
            description =
                    "A replica's archive, or its node.json; repeatable. Default: each organization's longest complete one under --dir.")
    List<Path> archiveDirectories = new ArrayList<>();

    @Option(
            names = "--scratch-dir",
            paramLabel = "DIRECTORY",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Holds the replayed state until the command ends. Default: ${DEFAULT-VALUE}.")
    Path scratchDirectory = Path.of("");

    private long lastProgressNanos;

    /** Opens the archives that --archive names or, without it, those of one organization or all under --dir. */
    final List<BlockArchive> openArchives(@Nullable String organizationId) {
        if (!archiveDirectories.isEmpty()) {
            return archiveDirectories.stream().map(AuditFiles::openArchive).toList();
        }
        Cluster cluster = federation.openCluster();
        if (cluster == null) {
            throw InputErrors.create("give --dir, or --federation with --archive");
        }
        List<ClusterOrganization> organizations =
                organizationId == null ? cluster.getOrganizations() : List.of(cluster.getOrganization(organizationId));
        return organizations.stream()
                .map(organization -> AuditFiles.findArchive(organization)
                        .orElseThrow(() ->
                                InputErrors.create(cluster.getDirectory() + " has no archive of " + organization.id())))
                .map(AuditFiles::openArchive)
                .toList();
    }

    final ArchiveReplay.Result replayArchive(BlockArchive archive, Consumer<SealedBlock> listener)
            throws VerificationException, IOException {
        Federation trusted = federation.readFederation();
        try (ScratchStore scratch = new ScratchStore(scratchDirectory)) {
            long startNanos = System.nanoTime();
            lastProgressNanos = startNanos;
            ArchiveReplay.Result result = ArchiveReplay.replay(
                    trusted,
                    archive::read,
                    archive.getHeight(),
                    scratch.getStore(),
                    listener.andThen(block -> printProgress(block, archive.getHeight())));
            printResult(result, (System.nanoTime() - startNanos) / 1e9);
            return result;
        }
    }

    private void printProgress(SealedBlock block, long lastHeight) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = nowNanos;
            getErr().println(block.getHeader().getOrganizationId() + ": block " + block.getHeight() + " of "
                    + lastHeight + " (" + 100 * block.getHeight() / lastHeight + "%)");
        }
    }

    private void printResult(ArchiveReplay.Result result, double seconds) {
        ChainState end = result.chainState();
        getOut().println(end.getOrganizationId() + ": " + end.getHeight() + " blocks, " + result.eventCount()
                + " events and "
                + result.checkpointCount() + " checkpoints match; header " + Hashes.toHex(end.getHeaderHash())
                + ", state digest "
                + (result.stateDigest().isEmpty() ? "none" : Hashes.toHex(result.stateDigest())));
        getErr().println(String.format(
                Locale.ROOT,
                "%s: replayed in %.2f s, %.0f events/s",
                end.getOrganizationId(),
                seconds,
                result.eventCount() / seconds));
    }
}
