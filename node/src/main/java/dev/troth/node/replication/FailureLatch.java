package dev.troth.node.replication;

import org.jspecify.annotations.Nullable;

/**
 * Remembers the first exception of a callback. MicroRaft logs most of those and continues, which is unsafe after a
 * failed write, so the log checks this latch before it sends a message and after every task.
 */
final class FailureLatch {
    private @Nullable RuntimeException failure;

    void run(Runnable callback) {
        throwIfFailed();
        try {
            callback.run();
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }
}
