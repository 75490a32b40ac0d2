package dev.troth.testkit.load;

import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.ExecutedBlock;
import dev.troth.core.block.PreparedBlock;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.store.RocksStateStore;
import dev.troth.proto.ArchivedBlock;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Executes recorded blocks from an empty store on the calling thread, and measures each stage. */
final class MeasuredExecutor implements AutoCloseable {
    private final StateStore store;
    private final LocalDisk archiveDisk;
    private final BlockArchive archive;
    private final BlockExecutor executor;
    private final List<ArchivedBlock> unwrittenBlocks = new ArrayList<>();
    private long unwrittenBytes;
    private long height;
    private long storedHeight;

    MeasuredExecutor(Path directory) {
        archiveDisk = new LocalDisk(directory.resolve(BlockArchive.DIRECTORY_NAME));
        store = new RocksStateStore(directory.resolve("state"));
        archive = BlockArchive.open(archiveDisk);
        executor = BlockExecutor.load(store);
    }

    /** Returns what {@link #executeBlock} needs of {@code block}: its inputs and its certificate. */
    static ArchivedBlock recordBlock(CertifiedBlock block) {
        return ArchivedBlock.newBuilder()
                .setBlock(block.archived().getBlock())
                .setCertificate(block.certificate())
                .build();
    }

    static long getTimeMillis(ArchivedBlock block) {
        return Certificates.getTrustedHeader(block.getCertificate()).getTimeMillis();
    }

    static long sumCollectionMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    /** Returns the number of events. Archiving fails unless the header is the recorded one. */
    int executeBlock(ArchivedBlock block, StageCosts costs) {
        PreparedBlock prepared =
                costs.measureStage("prepare", () -> executor.prepare(++height, block.getBlock(), storedHeight));
        ExecutedBlock executed = costs.measureStage("fold", () -> executor.execute(prepared));
        SealedBlock sealed = costs.measureStage("seal", () -> executor.seal(executed));
        costs.measureStage("archive", () -> archiveBlock(sealed.toArchived(block.getCertificate())));
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            var rows = costs.measureStage("rows", checkpoint::getRows);
            costs.measureStage("store", () -> store.write(rows));
            storedHeight = checkpoint.getHeight();
        }
        return sealed.getOutput().events().getCount();
    }

    long sumArchiveBytes() {
        long size = 0;
        for (String name : archiveDisk.listFiles()) {
            try (DiskFile file = archiveDisk.open(name)) {
                size += file.getSize();
            }
        }
        return size;
    }

    @Override
    public void close() {
        archive.close();
        store.close();
    }

    private void archiveBlock(ArchivedBlock block) {
        unwrittenBlocks.add(block);
        unwrittenBytes += block.getSerializedSize();
        if (unwrittenBytes >= BlockArchive.FULL_RECORD_SIZE) {
            archive.appendAll(unwrittenBlocks);
            unwrittenBlocks.clear();
            unwrittenBytes = 0;
        }
    }
}
