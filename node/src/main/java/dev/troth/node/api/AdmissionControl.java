package dev.troth.node.api;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * One pool of memory, with a fair share for each token. Thread-safe.
 *
 * <p>A token may hold no more than the capacity that is still free (a dynamic threshold). One busy token therefore gets
 * half of the capacity, each of n busy tokens gets 1/(n+1), and the last share stays free for every other token.
 */
final class AdmissionControl {
    /** A pool grows for the sake of many small holders. What each holds beyond this must fit in the nominal capacity. */
    private static final long SMALL_HOLDER_BYTES = 64 << 10;

    private final String contents;
    private final long capacityBytes;
    private final DoubleSupplier usableFraction;
    private final Map<String, Long> usedBytesByToken = new HashMap<>();
    private long usedBytes;
    private long largeHolderBytes;
    private long refusedCount;

    AdmissionControl(String contents, long capacityBytes) {
        this(contents, capacityBytes, () -> 1);
    }

    /**
     * @param contents names what the pool holds, for its error message
     * @param usableFraction the part of {@code capacityBytes} that fits in the heap now, or a multiple. One charge may exceed that part, so
     *     that the largest request still passes alone
     */
    AdmissionControl(String contents, long capacityBytes, DoubleSupplier usableFraction) {
        this.usableFraction = usableFraction;
        this.contents = contents;
        this.capacityBytes = capacityBytes;
    }

    /** Throws OVERLOADED if the token would exceed its share. */
    void acquire(String tokenName, long bytes) {
        acquire(tokenName, bytes, 0);
    }

    /** As {@link #acquire(String, long)}, in a pool that is smaller by {@code reservedBytes}. */
    synchronized void acquire(String tokenName, long bytes, long reservedBytes) {
        long tokenBytes = usedBytesByToken.getOrDefault(tokenName, 0L) + bytes;
        long usableBytes = (long) (usableFraction.getAsDouble() * (capacityBytes - reservedBytes));
        if (tokenBytes > Math.max(usableBytes, capacityBytes - reservedBytes) - usedBytes - bytes
                || (tokenBytes > SMALL_HOLDER_BYTES
                        && tokenBytes > capacityBytes - reservedBytes - largeHolderBytes - bytes)
                || tokenBytes - bytes > usableBytes - usedBytes) {
            refusedCount++;
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "the caller's " + contents + " exceed its share of this replica; retry after a backoff");
        }
        usedBytesByToken.put(tokenName, tokenBytes);
        usedBytes += bytes;
        largeHolderBytes += Math.clamp(tokenBytes - SMALL_HOLDER_BYTES, 0, bytes);
    }

    synchronized void release(String tokenName, long bytes) {
        largeHolderBytes -= Math.clamp(usedBytesByToken.getOrDefault(tokenName, 0L) - SMALL_HOLDER_BYTES, 0, bytes);
        usedBytesByToken.computeIfPresent(tokenName, (_, held) -> held == bytes ? null : held - bytes);
        usedBytes -= bytes;
    }

    /** Holds {@code bytes} until the future that {@code action} returns completes, even if the result is cancelled. */
    <T> CompletableFuture<T> run(
            String tokenName, long bytes, long reservedBytes, Supplier<CompletableFuture<T>> action) {
        acquire(tokenName, bytes, reservedBytes);
        // A stage that is cancelled skips its action, so the caller gets a copy.
        return Futures.call(action)
                .whenComplete((_, _) -> release(tokenName, bytes))
                .copy();
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    synchronized long getRefusedCount() {
        return refusedCount;
    }
}
