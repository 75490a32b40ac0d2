package dev.troth.node.peer;

import dev.troth.proto.StreamRequest;

/** A subscription that this replica serves or relays. Every method runs on the sending executor. */
interface StreamSession {
    /** Takes the request that created the subscription, and each renewal. */
    void onRequest(StreamRequest request);

    /** Called once per heartbeat interval. */
    default void onTick() {}

    /** Called when a block has extended this organization's stream to the subscription's receiver. */
    default void onBatchCertified() {}

    void close();
}
