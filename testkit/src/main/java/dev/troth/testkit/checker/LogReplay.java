package dev.troth.testkit.checker;

import dev.troth.checker.HistoryChecker;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.StateStore;
import dev.troth.proto.ArchivedBlock;

/**
 * Re-executes one organization's blocks as they stream past. It stores each checkpoint at once, where a replica lags,
 * so it also shows that the result does not depend on what is in memory.
 */
public final class LogReplay implements HistoryChecker.Replay {
    private final StateStore store = new MemoryStateStore();
    private final BlockExecutor executor = BlockExecutor.load(store);
    private long height;
    private long storedHeight;

    @Override
    public boolean reproduces(ArchivedBlock block) {
        height++;
        SealedBlock sealed = executor.seal(executor.execute(executor.prepare(height, block.getBlock(), storedHeight)));
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            store.write(checkpoint.getRows());
            storedHeight = height;
        }
        return sealed.getHeaderBytes().equals(block.getCertificate().getHeader())
                && sealed.toArchived(block.getCertificate()).equals(block);
    }
}
