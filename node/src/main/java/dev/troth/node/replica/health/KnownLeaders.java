package dev.troth.node.replica.health;

import dev.troth.node.replication.LogStatus;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The terms whose leaders this process has known. A block of such a term shows that the group has been running, or that its
 * leader has checked it for a rollback. Thread-safe.
 */
public final class KnownLeaders {
    private final AtomicLong firstTerm = new AtomicLong(Long.MAX_VALUE);

    public void recordStatus(LogStatus status) {
        if (status.leaderId() != null) {
            firstTerm.accumulateAndGet(status.term(), Math::min);
        }
    }

    public boolean includesTerm(long term) {
        return term >= firstTerm.get();
    }
}
