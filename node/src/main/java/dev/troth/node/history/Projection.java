package dev.troth.node.history;

import dev.troth.core.block.ChainState;
import dev.troth.core.store.RowSource;

/**
 * An index derived from certified blocks. Its rows are stored atomically with each checkpoint, outside the state digest.
 * Its methods are called on the publish executor.
 */
public interface Projection extends BlockListener {
    /** Returns the changes since the previous call. Called directly after {@link #onCertified} of a checkpoint block. */
    RowSource captureChanges();

    /** The store now holds the changes that were captured at {@code height}. */
    void onStored(long height);

    /** Discards what is in memory, and loads the store's rows as a start does. */
    @Override
    void onStateInstalled(ChainState state);
}
