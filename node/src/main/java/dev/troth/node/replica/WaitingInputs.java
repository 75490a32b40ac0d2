package dev.troth.node.replica;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The highest priority among the inputs that wait for a block. Thread-safe. A producer queues its input and then calls
 * {@link #raisePriority}; the proposer calls {@link #clearPriority} and then takes the inputs, so it misses none.
 */
final class WaitingInputs {
    private @Nullable InputPriority priority;

    /** Returns whether the priority rose, so that the proposer must be woken. */
    synchronized boolean raisePriority(InputPriority queued) {
        if (priority != null && !queued.exceeds(priority)) {
            return false;
        }
        priority = queued;
        return true;
    }

    synchronized void clearPriority() {
        priority = null;
    }

    /** Returns null if nothing waits. The input that raised the priority may be in a block already. */
    synchronized @Nullable InputPriority findPriority(BooleanSupplier hasInputs) {
        if (priority != null && !hasInputs.getAsBoolean()) {
            priority = null;
        }
        return priority;
    }
}
