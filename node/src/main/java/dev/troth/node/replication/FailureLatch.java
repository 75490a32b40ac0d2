package dev.troth.node.replication;

import org.jspecify.annotations.Nullable;

/**
 * Remembers the first failure of a callback. MicroRaft logs most of those and continues, which is unsafe after a failed
 * write, so the log checks this latch before it sends a message and after every task.
 */
final class FailureLatch {
    private @Nullable Throwable failure;

    void run(Runnable callback) {
        throwIfFailed();
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            failure = e;
            throw e;
        }
    }

    void throwIfFailed() {
        switch (failure) {
            case null -> {}
            case RuntimeException exception -> throw exception;
            default -> throw (Error) failure;
        }
    }
}
