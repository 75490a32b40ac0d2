package dev.troth.core.view;

import dev.troth.proto.Resource;
import dev.troth.proto.Window;

/** A resource as it was when it was read. Any thread may use it. */
public interface ResourceView {
    /** Returns whether {@link #toProto} may take more than about a millisecond. */
    boolean isLarge();

    /** Computes the escrow intervals, without what has ended by {@code clockMillis}. Do not call it on the fold thread. */
    Resource toProto(long clockMillis);

    /** As {@link #toProto(long)}, at the time of the last block. */
    default Resource toProto() {
        return toProto(0);
    }

    /** Returns the largest firm pledge that {@code window} admits. Do not call it on the fold thread. */
    long computeFreeKw(Window window);

    /** As {@link #computeFreeKw}, for a round's only shared pledge. */
    long computeFreeSharedKw(Window window);

    /** Returns whether the resource's log has yet to repeat an outcome. The amounts include that outcome already. */
    boolean hasDeferredHolds();

    /** Returns the height of the block that has the resource's last event. */
    long getLastEventHeight();
}
