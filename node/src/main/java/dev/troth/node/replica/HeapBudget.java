package dev.troth.node.replica;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;

/**
 * Relates the state's memory to this replica's heap. The limits of the rules are equal on every replica and assume 8 GiB,
 * so a smaller heap has to refuse commands before they reach the log. Thread-safe.
 */
public final class HeapBudget {
    /** The heap of an idle replica, with its young generation. */
    private static final long BASE_BYTES = 128 << 20;
    /** Of the rest. The charges exceed the live data, which leaves memory for requests and blocks in progress. */
    private static final int STATE_PERCENT = 90;

    private final long heapBytes;
    private final long maxChargedBytes;
    private volatile long chargedBytes;
    private volatile long remainingGroupBytes = Long.MAX_VALUE;

    public HeapBudget(long heapBytes) {
        this.heapBytes = heapBytes;
        maxChargedBytes = (heapBytes - Math.min(BASE_BYTES, heapBytes / 2)) / 100 * STATE_PERCENT;
    }

    /** Returns the heap whose budget {@code chargedBytes} fill. */
    static long computeHeapBytes(long chargedBytes) {
        return BASE_BYTES + chargedBytes * 100 / STATE_PERCENT;
    }

    public void setChargedBytes(long bytes) {
        chargedBytes = bytes;
    }

    /** Sets what is left of the budget that a majority of the replicas can hold. */
    public void setRemainingGroupBytes(long bytes) {
        remainingGroupBytes = bytes;
    }

    /** Returns whether commands that add to the state are refused. */
    public boolean isExhausted() {
        return chargedBytes >= maxChargedBytes || remainingGroupBytes <= 0;
    }

    public long getFreeBytes() {
        return Math.max(0, maxChargedBytes - chargedBytes);
    }

    public long getMaxChargedBytes() {
        return maxChargedBytes;
    }

    /** Returns what the API's pools may hold together: half of the heap that the state leaves. */
    public long getApiBytes() {
        return Math.max(heapBytes - chargedBytes, BASE_BYTES) / 2;
    }

    public ApiError createRefusal() {
        String limit = chargedBytes >= maxChargedBytes
                ? "the " + (maxChargedBytes >> 20) + " MiB that this replica's heap of " + (heapBytes >> 20)
                        + " MiB allows"
                : "what the heaps of a majority of the replicas allow, beside the pledges that may be in flight";
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_OVERLOADED,
                "rounds, resources and pledges have reached " + limit
                        + "; retry after rounds have settled, or give the replicas a larger heap");
    }
}
