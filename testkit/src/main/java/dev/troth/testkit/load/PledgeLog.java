package dev.troth.testkit.load;

import dev.troth.client.PledgeResponse;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Receipt;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The reply to each planned pledge, in primitive arrays that cost the garbage collector nothing during a run. Each
 * index is written once, from any thread; {@link #getReplyCount} publishes the writes.
 */
final class PledgeLog {
    /** Every receipt is received, but millions of them would not fit the heap. */
    private static final int MAX_KEPT_RECEIPT_COUNT = 200_000;

    private final long[] replyNanos;
    private final byte[] statusNumbers;
    private final byte[] errorCodeNumbers;
    private final int receiptStride;
    private final @Nullable Receipt[] receipts;
    private final Map<ErrorCode, String> exampleErrorMessages = new ConcurrentHashMap<>();
    private final LongAdder missingReceiptCount = new LongAdder();
    private final AtomicInteger replyCount = new AtomicInteger();

    PledgeLog(int pledgeCount) {
        replyNanos = new long[pledgeCount];
        statusNumbers = new byte[pledgeCount];
        errorCodeNumbers = new byte[pledgeCount];
        receiptStride = pledgeCount / MAX_KEPT_RECEIPT_COUNT + 1;
        receipts = new Receipt[pledgeCount / receiptStride + 1];
    }

    void record(int index, PledgeResponse response, long nowNanos) {
        ApiError error = response.error();
        if (error != null) {
            errorCodeNumbers[index] = (byte) error.getCodeValue();
            exampleErrorMessages.putIfAbsent(error.getCode(), error.getMessage());
        } else if (response.isAccepted() && response.receipt() == null) {
            missingReceiptCount.increment();
        }
        if (index % receiptStride == 0) {
            receipts[index / receiptStride] = response.receipt();
        }
        statusNumbers[index] = (byte) response.status().getNumber();
        replyNanos[index] = nowNanos;
        replyCount.incrementAndGet();
    }

    int getReplyCount() {
        return replyCount.get();
    }

    long getMissingReceiptCount() {
        return missingReceiptCount.sum();
    }

    /** Returns {@code nowNanos} for an unanswered pledge, so that a missing reply cannot improve a percentile. */
    long getReplyNanos(int index, long nowNanos) {
        return replyNanos[index] == 0 ? nowNanos : replyNanos[index];
    }

    PledgeStatus getStatus(int index) {
        return PledgeStatus.forNumber(statusNumbers[index]);
    }

    boolean isAccepted(int index) {
        return statusNumbers[index] == PledgeStatus.PLEDGE_STATUS_ACCEPTED_VALUE;
    }

    ErrorCode getErrorCode(int index) {
        return ErrorCode.forNumber(errorCodeNumbers[index]);
    }

    String getExampleErrorMessage(ErrorCode code) {
        return exampleErrorMessages.getOrDefault(code, "");
    }

    @Nullable
    Receipt getKeptReceipt(int index) {
        return index % receiptStride == 0 ? receipts[index / receiptStride] : null;
    }
}
