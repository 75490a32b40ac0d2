package dev.troth.node.replica;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Paces the blocks that a leader proposes beyond its full pipeline while execution or certification lags. They give each
 * input a block time near its arrival, so that the lag does not make it late.
 */
final class StallPacer {
    static final Duration INTERVAL = Duration.ofMillis(50);

    /** A block that is merely full executes in less. */
    private static final long MIN_STALL_NANOS = Duration.ofMillis(100).toNanos();

    /** While the leader's execution advances or is idle. Under saturation, more and smaller blocks would cost throughput. */
    private static final Duration LAG_INTERVAL = Duration.ofMillis(250);

    /** 10 s of blocks at {@link #INTERVAL}. Further ones have {@link #SLOW_INTERVAL}. */
    private static final int MAX_FAST_COUNT = 200;

    private static final Duration SLOW_INTERVAL = Duration.ofMillis(500);

    /** 30 s of blocks. With the pipeline's, they do not exceed {@link Readiness#MAX_LAG_BLOCKS}. */
    private static final int MAX_UNCERTIFIED_COUNT = 240;

    /** Of commands and offers: about 8,000 pledges. Under overload, more would only move the excess into the log. */
    private static final long MAX_REQUEST_BYTES = 1 << 20;

    /** An offer can only follow the earlier messages of its stream, of which a common deadline causes several MiB. */
    private static final long MAX_PAYLOAD_BYTES = 8 << 20;

    /** The round's name and the hash of its terms, which accompany each offer. */
    private static final int OFFER_ENVELOPE_BYTES = 64;

    private record StallBlock(long height, long payloadBytes, long requestBytes) {}

    private final Deque<StallBlock> uncertifiedBlocks = new ArrayDeque<>();
    private long payloadBytes;
    private long requestBytes;

    /**
     * @param elapsedNanos the time since the leader proposed its last block of either kind
     * @param stallNanos the time since the leader last finished the execution of a block, or 0 if none is left
     */
    boolean isDue(long elapsedNanos, long stallNanos) {
        int count = uncertifiedBlocks.size();
        Duration interval;
        if (count >= MAX_FAST_COUNT) {
            interval = SLOW_INTERVAL;
        } else if (stallNanos < MIN_STALL_NANOS) {
            interval = LAG_INTERVAL;
        } else {
            interval = count == 0 ? Duration.ZERO : INTERVAL;
        }
        return elapsedNanos >= interval.toNanos()
                && count < MAX_UNCERTIFIED_COUNT
                && requestBytes < MAX_REQUEST_BYTES
                && payloadBytes < MAX_PAYLOAD_BYTES;
    }

    void onProposed(long height, BlockDraft draft, long blockPayloadBytes) {
        long blockRequestBytes = draft.countCommandBytes();
        for (Slice slice : draft.block().getSlicesList()) {
            for (MessageBatch batch : slice.getBatchesList()) {
                blockRequestBytes += countOfferBytes(batch);
            }
        }
        uncertifiedBlocks.add(new StallBlock(height, blockPayloadBytes, blockRequestBytes));
        payloadBytes += blockPayloadBytes;
        requestBytes += blockRequestBytes;
    }

    void setCertifiedHeight(long height) {
        while (!uncertifiedBlocks.isEmpty() && uncertifiedBlocks.getFirst().height() <= height) {
            StallBlock certified = uncertifiedBlocks.removeFirst();
            payloadBytes -= certified.payloadBytes();
            requestBytes -= certified.requestBytes();
        }
    }

    int getUncertifiedCount() {
        return uncertifiedBlocks.size();
    }

    /** Reads only the tags of the messages. */
    private static long countOfferBytes(MessageBatch batch) {
        CodedInputStream input = batch.getMessageBytes().newCodedInput();
        long byteCount = 0;
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                int offset = input.getTotalBytesRead();
                input.skipField(tag);
                if (WireFormat.getTagFieldNumber(tag) == StreamMessage.OFFER_FIELD_NUMBER) {
                    byteCount += input.getTotalBytesRead() - offset + OFFER_ENVELOPE_BYTES;
                }
            }
            return byteCount;
        } catch (IOException malformed) {
            return batch.getMessageBytes().size();
        }
    }
}
