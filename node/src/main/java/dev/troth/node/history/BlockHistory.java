package dev.troth.node.history;

import dev.troth.core.block.ChainState;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A replica's certified blocks. Any thread may call it, but the reads block on the disk. Reading a damaged block throws an
 * {@code UNAVAILABLE} {@code ApiException} and starts a repair from the other replicas.
 */
public interface BlockHistory {
    long getCertifiedHeight();

    /** Returns the height up to which the blocks survive a power loss, without a gap. It does not block. */
    long getDurableHeight();

    /** Returns the state after the last certified block, or null before the first. */
    @Nullable
    ChainState getChainState();

    /** If the block {@link #isOffloaded}, this can block on the history stores for seconds, and fail with {@code UNAVAILABLE}. */
    ArchivedBlock readBlock(long height);

    /** Returns whether the block is in the history stores. Performs no I/O. */
    default boolean isOffloaded(long height) {
        return false;
    }

    /** Returns the executor for a {@link #readBlock}: {@code localExecutor}, or one that no local read waits for. */
    default Executor selectExecutor(long height, Executor localExecutor) {
        return localExecutor;
    }

    /** Returns the certificate that ends each past key epoch of {@code organizationId}, which may be this one. */
    List<Certificate> getKeyHistory(String organizationId);
}
