package dev.troth.ledger.stream;

import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamHead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A slice whose Merkle trees are computed at most once, for both verification and receipts. Thread-safe. */
public final class HashedSlice {
    private final Slice slice;
    private final long endSequence;
    private @Nullable List<HashedBatch> batches;

    HashedSlice(Slice slice, @Nullable List<HashedBatch> batches) {
        this.slice = slice;
        this.endSequence = Slices.getEndSequence(slice);
        this.batches = batches;
    }

    public Slice getSlice() {
        return slice;
    }

    boolean containsSequence(long sequence) {
        return sequence >= slice.getFirstSequence() && sequence < endSequence;
    }

    synchronized List<HashedBatch> getBatches() {
        if (batches == null) {
            List<HashedBatch> computed = new ArrayList<>(slice.getBatchesCount());
            StreamHead head =
                    StreamHashes.createHead(slice.getReceiver(), slice.getFirstSequence(), slice.getPreviousHash());
            for (MessageBatch batch : slice.getBatchesList()) {
                computed.add(HashedBatch.compute(head, batch, Batches.getMessages(batch)));
                head = computed.getLast().end();
            }
            batches = computed;
        }
        return batches;
    }
}
