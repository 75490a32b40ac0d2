package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.ledger.stream.SliceSignatures;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Verifies the signatures of a block's slices before the block executes, which then finds them cached. Thread-safe. */
final class CertificatePrefetcher {
    /** A replica that is further behind executes each block as soon as it arrives, and gains nothing. */
    private static final int MAX_PENDING_BLOCKS = 4;

    /** Verifying one slice costs about as much as waking a thread for it. */
    private static final int MIN_SLICE_COUNT = 2;

    private final PeerContext context;
    private final Executor executor;
    private final Semaphore permits = new Semaphore(MAX_PENDING_BLOCKS);

    CertificatePrefetcher(PeerContext context, Executor executor) {
        this.context = context;
        this.executor = executor;
    }

    void submitBlock(ByteString blockBytes) {
        List<ByteString> slices = SliceSignatures.findSlices(blockBytes);
        if (slices.size() >= MIN_SLICE_COUNT && permits.tryAcquire()) {
            executor.execute(() -> {
                // Execution starts at the first slice. If it starts early, the two threads share the work.
                slices.reversed().forEach(slice -> SliceSignatures.verifyAhead(slice, context.getInboxState()));
                permits.release();
            });
        }
    }
}
