package dev.troth.node.api;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the memory of the requests in flight, with a fair share for each token. Thread-safe.
 *
 * <p>A token may hold no more than the capacity that is still free (a dynamic threshold). One busy token therefore gets
 * half of the capacity, each of n busy tokens gets 1/(n+1), and the last share stays free for every other token.
 */
final class AdmissionControl {
    /** The estimated bytes of one pledge in flight, without its serialized request. */
    static final long PLEDGE_COST = 1 << 10;

    static final long REQUEST_COST = 8 << 10;
    static final long PAGE_COST = 256 << 10;
    static final long ARCHIVE_COST = 16 << 20;

    private final long capacityBytes;
    private final Map<String, Long> usedBytesByToken = new HashMap<>();
    private long usedBytes;
    private long refusedCount;

    AdmissionControl(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Throws OVERLOADED if the token would exceed its share. */
    synchronized void acquire(String tokenName, long bytes) {
        long tokenBytes = usedBytesByToken.getOrDefault(tokenName, 0L) + bytes;
        if (tokenBytes > capacityBytes - usedBytes - bytes) {
            refusedCount++;
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "the caller's requests in flight exceed its share of this replica; retry after a backoff");
        }
        usedBytesByToken.put(tokenName, tokenBytes);
        usedBytes += bytes;
    }

    synchronized void release(String tokenName, long bytes) {
        usedBytesByToken.computeIfPresent(tokenName, (_, held) -> held == bytes ? null : held - bytes);
        usedBytes -= bytes;
    }

    /** Holds {@code bytes} until the future that {@code action} returns completes. */
    <T> CompletableFuture<T> run(String tokenName, long bytes, Supplier<CompletableFuture<T>> action) {
        acquire(tokenName, bytes);
        return Futures.call(action).whenComplete((_, _) -> release(tokenName, bytes));
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    synchronized long getRefusedCount() {
        return refusedCount;
    }
}
