package dev.troth.node.peer;

import dev.troth.proto.Slice;

/** Learns of the slices that wait for a block. It runs on the receiving executor, and must not block. */
public interface SliceListener {
    /**
     * Also called again for a waiting slice once a client needs its sender's announcements.
     *
     * @param isDeferrable whether the slice may wait {@link PeerStreams#getMaxDeferral} for another input to start a block
     */
    void onSliceQueued(Slice slice, boolean isDeferrable);
}
