package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.runtime.Connection;
import dev.troth.proto.KeySet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Refuses the connections of replicas that another organization has removed, whose TLS certificates remain valid. A
 * replica that no known epoch lists is accepted, since its organization may have added it in an epoch that has not
 * arrived yet. Thread-safe.
 */
final class FormerMemberFilter {
    private final BlockHistory history;

    /** For each open connection, the key epoch of its organization in which it was last checked. */
    private final Map<Connection, Long> checkedEpochs = new LinkedHashMap<>();

    FormerMemberFilter(BlockHistory history) {
        this.history = history;
    }

    /** Passes {@code connection} to {@code acceptor}, or closes it. */
    Connection.Listener accept(Connection connection, Function<Connection, Connection.Listener> acceptor) {
        Connection.Listener listener = registerIfTrusted(connection) ? acceptor.apply(connection) : null;
        if (listener == null) {
            connection.close();
        }
        return new Connection.Listener() {
            @Override
            public void onFrame(Connection source, ByteString frame) {
                if (listener != null) {
                    listener.onFrame(source, frame);
                }
            }

            @Override
            public void onClosed(Connection closed) {
                if (listener != null) {
                    unregister(connection);
                    listener.onClosed(closed);
                }
            }
        };
    }

    /** Closes the connections of replicas that were removed after they connected. */
    void closeRevokedConnections() {
        findRevokedConnections().forEach(Connection::close);
    }

    private synchronized List<Connection> findRevokedConnections() {
        List<Connection> revoked = new ArrayList<>(checkedEpochs.keySet());
        revoked.removeIf(this::registerIfTrusted);
        return revoked;
    }

    private synchronized boolean registerIfTrusted(Connection connection) {
        ChainState state = history.getChainState();
        String peerId = connection.getRemoteOrganizationId();
        long epoch = state == null ? 0 : state.getInboxState().getKeySet(peerId).getEpoch();
        if (state != null
                && epoch != checkedEpochs.getOrDefault(connection, 0L)
                && isFormerMember(state.getInboxState(), peerId, connection.getRemoteReplicaId())) {
            return false;
        }
        checkedEpochs.put(connection, epoch);
        return true;
    }

    private synchronized void unregister(Connection connection) {
        checkedEpochs.remove(connection);
    }

    private static boolean isFormerMember(InboxState inbox, String peerId, String replicaId) {
        List<KeySet> keySets = KeySets.listEpochs(
                Objects.requireNonNull(KeySets.findInitialKeySet(inbox.getFederation(), peerId)),
                inbox.getKeyHistory(peerId));
        return !GroupMesh.getMemberIds(inbox.getKeySet(peerId)).contains(replicaId)
                && keySets.stream()
                        .anyMatch(keySet -> GroupMesh.getMemberIds(keySet).contains(replicaId));
    }
}
