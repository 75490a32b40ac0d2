package dev.troth.node.group;

import com.google.protobuf.ByteString;

/**
 * Best-effort messages between the replicas of one organization. A message is dropped if its link is down or its queue
 * is full, and is never duplicated. Any thread may send.
 */
public interface GroupLinks {
    /** Sets the receiver for {@code channel}. Call it before the links start. */
    void register(GroupChannel channel, Receiver receiver);

    void send(String replicaId, GroupChannel channel, ByteString message);

    /** Sends to every other member. */
    void broadcast(GroupChannel channel, ByteString message);

    /** Called on an I/O thread, which the receiver must not block. */
    @FunctionalInterface
    interface Receiver {
        void receive(String senderId, ByteString message);
    }
}
