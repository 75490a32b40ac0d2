package dev.troth.node.replica.archive;

import dev.troth.core.block.SealedBlock;
import dev.troth.proto.Certificate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Delays the publication of a block that ends a key epoch, and of those after it, until its certificate is durable. Only
 * the old keys can sign that block again, and an operator deletes them once the new epoch shows. Runs on the publish
 * executor.
 */
public final class EpochEndBarrier {
    private record WaitingBlock(SealedBlock sealed, Certificate certificate) {}

    private final Executor executor;
    private final ArchivedHistory history;
    private final BiConsumer<SealedBlock, Certificate> output;

    /** The first one, if any, is being synced. */
    private final Deque<WaitingBlock> waitingBlocks = new ArrayDeque<>();

    public EpochEndBarrier(Executor executor, ArchivedHistory history, BiConsumer<SealedBlock, Certificate> output) {
        this.executor = executor;
        this.history = history;
        this.output = output;
    }

    public void onCertified(SealedBlock sealed, Certificate certificate) {
        waitingBlocks.add(new WaitingBlock(sealed, certificate));
        if (waitingBlocks.size() == 1) {
            releaseBlocks(0);
        }
    }

    private void releaseBlocks(long durableHeight) {
        while (!waitingBlocks.isEmpty()) {
            WaitingBlock block = waitingBlocks.getFirst();
            long height = block.sealed().getHeight();
            if (block.sealed().getHeader().hasNextKeySet() && height > durableHeight) {
                history.storeBeforePublishing(
                        height,
                        block.sealed().toArchived(block.certificate()),
                        () -> executor.execute(() -> releaseBlocks(height)));
                return;
            }
            waitingBlocks.removeFirst();
            output.accept(block.sealed(), block.certificate());
        }
    }
}
