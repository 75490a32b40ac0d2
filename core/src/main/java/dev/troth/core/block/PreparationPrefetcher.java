package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.machine.InputKeys;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.stream.SliceVerdict;
import java.util.ArrayList;
import java.util.List;

/**
 * Announces together the reads that {@link BlockExecutor#prepare} will make for several blocks, so that a remote store answers them in
 * one round trip. It parses each block a second time, and changes no result. Called serially.
 */
public final class PreparationPrefetcher {
    private final StateReader store;
    private final BlockVerifier verifier;
    private long lastHeight;

    /** {@code store} holds the checkpoint of {@code loaded}. */
    public PreparationPrefetcher(ChainState loaded, StateReader store) {
        this.store = store;
        verifier = new BlockVerifier(loaded, store);
        lastHeight = loaded.getHeight();
    }

    /** {@code blocks} follow those of the previous call, or the checkpoint. */
    public void prefetchRows(List<ByteString> blocks) {
        List<byte[]> keys = new ArrayList<>();
        for (ByteString blockBytes : blocks) {
            VerifiedBlock verified = verifier.verify(++lastHeight, blockBytes);
            keys.addAll(InputKeys.listKeys(
                    verified.block(),
                    verified.listAcceptedSlices().stream()
                            .map(SliceVerdict.Accepted::delivery)
                            .toList(),
                    verified.inboxState()));
        }
        store.prefetchRows(keys);
    }
}
