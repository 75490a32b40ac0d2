package dev.troth.node.transfer;

import dev.troth.proto.Certificate;
import java.util.List;
import java.util.function.Consumer;

/** The replica that a {@link StateTransfer} supplies with a checkpoint. Any thread may call these methods. */
public interface StateInstaller {
    /** Returns whether this process may still skip blocks. */
    boolean canSkipBlocks();

    /**
     * Makes the replica continue from the checkpoint at {@code height}, if it can do so now.
     *
     * @param keyHistory the certificate that ends each key epoch up to {@code height}, and possibly later ones
     * @param storeWriter replaces the store's contents with that checkpoint
     * @param resultListener gets false if nothing has changed, or else true after {@code storeWriter} has run
     */
    void tryInstall(long height, List<Certificate> keyHistory, Runnable storeWriter, Consumer<Boolean> resultListener);
}
