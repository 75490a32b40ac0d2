package dev.troth.node.history;

import dev.troth.core.block.ChainState;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's certified blocks. Any thread may call it, but the reads block on the disk. Reading a damaged block throws an
 * {@code UNAVAILABLE} {@code ApiException} and starts a repair from the other replicas.
 */
public interface BlockHistory {
    long getCertifiedHeight();

    /** Returns the state after the last certified block, or null before the first. */
    @Nullable
    ChainState getChainState();

    ArchivedBlock readBlock(long height);

    /** Returns the certificate that ends each past key epoch of {@code organizationId}, which may be this one. */
    List<Certificate> getKeyHistory(String organizationId);
}
