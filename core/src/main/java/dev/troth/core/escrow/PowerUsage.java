package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Window;

/** The power in use on one resource, as a step function of time for each {@link UsageLevel}. */
sealed interface PowerUsage permits UsageSteps, UsageCache {
    /** A {@code precommittedKw} marks locked capacity as precommitted, and so does not change the level LOCKED. */
    void add(Window window, long reservedKw, long precommittedKw, long lockedKw);

    /** Returns the maximum in {@code window}, which must not be empty. */
    long getPeakKw(Window window, UsageLevel level);

    void prefetchWindow(Window window, Prefetcher prefetcher);
}
