package dev.troth.node.replica;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's block archive, with the parts that write, scrub and repair it. */
record BlockStorage(BlockArchive archive, ArchivedHistory history, ArchiveRepair repair, ArchiveScrubber scrubber) {
    /** {@code loadedState} is that of the stored checkpoint, or null if there is none. */
    static BlockStorage open(
            Environment environment,
            ReplicaConfig config,
            SerialExecutor executor,
            GroupMesh links,
            ReplicatedLog log,
            @Nullable ChainState loadedState) {
        BlockArchive archive = BlockArchive.open(environment.openDisk(BlockArchive.DIRECTORY_NAME));
        var transfers = new BlockTransferClient(environment, links, () -> listFollowersFirst(links, log));
        var repair = new ArchiveRepair(environment, config, archive, transfers);
        return new BlockStorage(
                archive,
                new ArchivedHistory(archive, executor, repair, loadedState, height -> releaseLog(log, repair, height)),
                repair,
                new ArchiveScrubber(environment, archive, executor, repair));
    }

    void start() {
        history.start();
        repair.start(history::listKnownEpochEnds);
        scrubber.start();
    }

    private static List<String> listFollowersFirst(GroupMesh links, ReplicatedLog log) {
        String leaderId = log.getStatus().leaderId();
        return links.getConnectedReplicaIds().stream()
                .sorted(Comparator.comparing(id -> id.equals(leaderId)))
                .toList();
    }

    /**
     * Lets the log discard the blocks up to {@code durableHeight}, unless the archive lacks one that the log holds. A state
     * transfer skips such blocks, and this replica's copy may be one of those that committed them.
     */
    private static void releaseLog(ReplicatedLog log, ArchiveRepair repair, long durableHeight) {
        long missingHeight = repair.getLastMissingHeight();
        if (missingHeight == 0
                || (missingHeight <= log.getStatus().committedHeight() && log.readBlock(missingHeight) == null)) {
            log.setArchivedHeight(durableHeight);
        }
    }
}
