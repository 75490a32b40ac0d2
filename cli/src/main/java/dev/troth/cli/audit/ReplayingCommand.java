package dev.troth.cli.audit;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that replays archives from genesis and reports its progress. */
abstract class ReplayingCommand extends VerifyingCommand {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One replay is a pipeline that keeps about this many cores busy. */
    private static final int CORES_PER_REPLAY = 4;

    private static final long HEAP_BYTES_PER_REPLAY = 4L << 30;

    /** Receives one archive's blocks on a thread of its own, and then its result, in the order of the archives. */
    interface ReplayListener {
        void addBlock(SealedBlock block);

        default void finish(ArchiveReplay.Result result) throws VerificationException {}
    }

    private record Replayed(ReplayListener listener, ArchiveReplay.Result result, double seconds) {}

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

    private volatile long lastProgressNanos;
    private volatile boolean hasEnded;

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

    /** Replays several archives at once, and throws the failure of the first one that fails in their order. */
    final void replayArchives(List<BlockArchive> archives, Function<BlockArchive, ReplayListener> createListener)
            throws VerificationException, IOException {
        Federation trusted = federation.readFederation();
        Runtime runtime = Runtime.getRuntime();
        int threadCount = Math.clamp(
                runtime.maxMemory() / HEAP_BYTES_PER_REPLAY,
                1,
                Math.ceilDiv(runtime.availableProcessors(), CORES_PER_REPLAY));
        lastProgressNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            List<Future<Replayed>> replays = archives.stream()
                    .map(archive ->
                            threads.submit(() -> replayArchive(trusted, archive, createListener.apply(archive))))
                    .toList();
            try {
                for (Future<Replayed> replay : replays) {
                    Replayed replayed = awaitReplay(replay);
                    printResult(replayed.result(), replayed.seconds());
                    replayed.listener().finish(replayed.result());
                }
            } finally {
                hasEnded = true;
                replays.forEach(replay -> replay.cancel(false));
            }
        }
    }

    private Replayed replayArchive(Federation trusted, BlockArchive archive, ReplayListener listener)
            throws VerificationException, IOException {
        try (ScratchStore scratch = new ScratchStore(scratchDirectory)) {
            long startNanos = System.nanoTime();
            ArchiveReplay.Result result =
                    ArchiveReplay.replay(trusted, archive::read, archive.getHeight(), scratch.getStore(), block -> {
                        if (hasEnded) {
                            throw new CancellationException();
                        }
                        listener.addBlock(block);
                        printProgress(block, archive.getHeight());
                    });
            return new Replayed(listener, result, (System.nanoTime() - startNanos) / 1e9);
        }
    }

    private static Replayed awaitReplay(Future<Replayed> replay) throws VerificationException, IOException {
        try {
            return Uninterruptibles.getUninterruptibly(replay);
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, VerificationException.class);
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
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
