package dev.troth.node.replication;

import io.microraft.RaftEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A replica, as MicroRaft names it. MicroRaft iterates over hash maps of these, so the hash code must be stable. */
record ReplicaEndpoint(String id) implements RaftEndpoint {
    static List<RaftEndpoint> fromIds(Collection<String> ids) {
        return ids.stream().<RaftEndpoint>map(ReplicaEndpoint::new).toList();
    }

    /** A loop, because it runs for every message, mostly with cold caches, where a stream costs several times as much. */
    static List<String> toIds(Collection<RaftEndpoint> endpoints) {
        List<String> ids = new ArrayList<>(endpoints.size());
        for (RaftEndpoint endpoint : endpoints) {
            ids.add(toId(endpoint));
        }
        return ids;
    }

    static String toId(RaftEndpoint endpoint) {
        return (String) endpoint.getId();
    }

    @Override
    public Object getId() {
        return id;
    }
}
