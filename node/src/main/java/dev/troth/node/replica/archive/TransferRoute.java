package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.proto.BlockChunk;
import dev.troth.proto.TransferResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state of the transfers from one replica for one purpose. The size of a response and its timeout follow the measured
 * durations, so that a narrow link is neither occupied for long nor mistaken for a dead one. Not thread-safe.
 */
public final class TransferRoute {
    private static final int MIN_RESPONSE_BYTES = 16 << 10;
    private static final long TARGET_TRANSFER_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_ROUND_TRIP_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(8).toNanos();
    private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int TIMEOUT_FACTOR = 4;

    private int maxBytes = MIN_RESPONSE_BYTES;
    private long roundTripNanos = MAX_ROUND_TRIP_NANOS;
    private long timeoutNanos = MIN_TIMEOUT_NANOS;
    private int consecutiveTimeoutCount;

    // The received prefix of a block that arrives in chunks.
    private long partialHeight;
    private int partialChecksum;
    private ByteString partialBytes = ByteString.EMPTY;

    public int getMaxBytes() {
        return maxBytes;
    }

    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    int getOffset(long height) {
        return height == partialHeight ? partialBytes.size() : 0;
    }

    /** One timeout can be a message that a reconnection has lost. */
    boolean isResponsive() {
        return consecutiveTimeoutCount <= 1;
    }

    public void onTimeout() {
        consecutiveTimeoutCount++;
        timeoutNanos = Math.max(timeoutNanos, Math.min(2 * timeoutNanos, MAX_BACKOFF_NANOS));
        maxBytes = Math.max(maxBytes / 2, MIN_RESPONSE_BYTES);
    }

    public void onResponse(int responseBytes, long elapsedNanos) {
        consecutiveTimeoutCount = 0;
        boolean hasRoundTrip = roundTripNanos < MAX_ROUND_TRIP_NANOS;
        roundTripNanos = Math.min(roundTripNanos, elapsedNanos);
        timeoutNanos = Math.clamp(TIMEOUT_FACTOR * elapsedNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
        // The link is idle for one round trip between responses, so a response lasts at least as long.
        long targetNanos = Math.max(TARGET_TRANSFER_NANOS, roundTripNanos);
        long transferNanos = elapsedNanos - roundTripNanos;
        if (transferNanos > 3 * targetNanos) {
            maxBytes = Math.max(maxBytes / 2, MIN_RESPONSE_BYTES);
        } else if (transferNanos < targetNanos) {
            // Each step takes a round trip, and a delayed frame cancels one.
            long growthFactor = hasRoundTrip && 4 * transferNanos < targetNanos ? 4 : 2;
            maxBytes = Math.clamp(growthFactor * responseBytes, maxBytes, BlockTransferServer.MAX_READ_BYTES);
        }
    }

    /** Returns the serialized block if the response's chunk completes it. */
    @Nullable
    ByteString addChunk(TransferResponse response) {
        BlockChunk chunk = response.getChunk();
        if (response.getRequest().getFirstHeight() != partialHeight || chunk.getBlockChecksum() != partialChecksum) {
            partialHeight = response.getRequest().getFirstHeight();
            partialChecksum = chunk.getBlockChecksum();
            partialBytes = ByteString.EMPTY;
        }
        if (response.getRequest().getOffset() == partialBytes.size()) {
            partialBytes = partialBytes.concat(chunk.getData());
        }
        return partialBytes.size() >= chunk.getBlockSize() ? partialBytes : null;
    }

    void discardChunks(long height) {
        if (height == partialHeight) {
            partialBytes = ByteString.EMPTY;
        }
    }
}
