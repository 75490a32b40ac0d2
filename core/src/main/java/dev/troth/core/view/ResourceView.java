package dev.troth.core.view;

import dev.troth.proto.Resource;
import dev.troth.proto.Window;

/** A resource as it was when it was read. Any thread may use it. */
public interface ResourceView {
    /** Returns whether {@link #toProto} may take more than about a millisecond. */
    boolean isLarge();

    /** Computes the escrow intervals. Do not call it on the fold thread. */
    Resource toProto();

    /** As {@link #toProto()}, with the {@code free_kw} of a valid round's {@code window}. */
    Resource toProto(Window window);
}
