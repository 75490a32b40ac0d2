package dev.troth.core.view;

import dev.troth.proto.Resource;
import dev.troth.proto.Window;

/** A resource as it was when it was read. Any thread may use it. */
public interface ResourceView {
    /** Returns whether {@link #toProto} may take more than about a millisecond. */
    boolean isLarge();

    /** Computes the escrow intervals. Do not call it on the fold thread. */
    Resource toProto();

    /** Returns the largest firm pledge that {@code window} admits. Do not call it on the fold thread. */
    long computeFreeKw(Window window);

    /** Returns the height of the block that has the resource's last event. */
    long getLastEventHeight();
}
