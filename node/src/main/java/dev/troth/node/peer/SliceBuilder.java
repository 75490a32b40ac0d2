package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.stream.Slices;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.Certificate;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects consecutive batches of one stream until they fill a slice. */
final class SliceBuilder {
    /** A receipt lists every batch from its own to the end of its slice, so this limit bounds a receipt's size. */
    static final int MAX_BATCH_COUNT = 128;

    /** A slice is the unit of fair sharing in the receiver's blocks. One block's batches may be larger: they cannot be split. */
    private static final int TARGET_BYTES = 256 << 10;

    /** A serialized slice, and the sequence number that follows its last message. */
    record EncodedSlice(ByteString bytes, long endSequence) {}

    private final ChainState state;
    private final List<OutgoingBatch> batches = new ArrayList<>();
    private long byteCount;

    /** The index in {@link #batches} of the last block's first batch. */
    private int lastBlockIndex;

    /** {@code state} must be at least as recent as every batch that is added. */
    SliceBuilder(ChainState state) {
        this.state = state;
    }

    /** Returns {@link Slices#join}'s result, or null if that would exceed the limits of a slice. */
    static @Nullable Slice join(Slice first, Slice second) {
        boolean fits = first.getBatchesCount() + second.getBatchesCount() <= MAX_BATCH_COUNT
                && first.getSerializedSize() + second.getSerializedSize() <= TARGET_BYTES;
        return fits ? Slices.join(first, second) : null;
    }

    /** Adds the stream's batches of the block at {@code height}, and returns whether the slice can take more. */
    boolean add(long height, List<OutgoingBatch> blockBatches) {
        lastBlockIndex = batches.size();
        for (OutgoingBatch batch : blockBatches) {
            batches.add(batch);
            byteCount += batch.getSerializedSize();
        }
        return byteCount < TARGET_BYTES
                && batches.size() < MAX_BATCH_COUNT
                && Collections.binarySearch(state.getEpochEndHeights(), height) < 0;
    }

    /** Takes the heads and the certificate of the last batch's block. */
    EncodedSlice build(StreamHeads heads, Certificate certificate, List<Certificate> keyHistory) {
        Slice slice = Slices.build(
                state.getOrganizationId(),
                batches.subList(0, lastBlockIndex),
                batches.getLast().getReceiver(),
                heads,
                certificate,
                keyHistory);
        return new EncodedSlice(slice.toByteString(), Slices.getEndSequence(slice));
    }
}
