package dev.troth.node.replication;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;

/** A replica, as MicroRaft names it. MicroRaft iterates over hash maps of these, so the hash code must be stable. */
record ReplicaEndpoint(String id) implements RaftEndpoint {
    static List<RaftEndpoint> fromIds(Collection<String> ids) {
        return ids.stream().<RaftEndpoint>map(ReplicaEndpoint::new).toList();
    }

    static List<String> toIds(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(ReplicaEndpoint::toId).toList();
    }

    static String toId(RaftEndpoint endpoint) {
        return (String) endpoint.getId();
    }

    @Override
    public Object getId() {
        return id;
    }
}
