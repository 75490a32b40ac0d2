import java.util.concurrent.atomic.AtomicInteger;

/** A planned round, and the progress of its settlement. Its id is its index in the workload. */
final class Round {
    int id;
    int homeId;
    int windowId;
    long deadlineNanos;
    long targetKw;

    /** Counts the closing itself as one. */
    final AtomicInteger pendingSettlementCount = new AtomicInteger(1);

    /** 0 until every participant has settled. */
    volatile long effectNanos;
}
