package dev.troth.node.history;

import dev.troth.core.block.ChainState;

/** Observes every certified block after the loaded checkpoint, in height order. */
@FunctionalInterface
public interface BlockListener {
    /** Called on the publish executor, which it must not block. After a restart it sees some blocks again. */
    void onCertified(CertifiedBlock block);

    /**
     * The replica has skipped to the checkpoint of {@code state}, which its store now holds, before it has answered any
     * request. The next block follows that checkpoint.
     */
    default void onStateInstalled(ChainState state) {}
}
