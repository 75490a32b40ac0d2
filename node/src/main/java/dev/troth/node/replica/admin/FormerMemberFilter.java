package dev.troth.node.replica.admin;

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
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Refuses the connections of replicas that another organization has removed, whose TLS certificates remain valid. A
 * replica that no known epoch lists is accepted, since its organization may have added it in an epoch that has not
 * arrived yet. Such an epoch may also list a former member again, so that can deliver a certified key history, and nothing
 * else. Thread-safe.
 */
public final class FormerMemberFilter {
    /** 2 s. A request follows the handshake at once, whatever the round trip. */
    private static final int MAX_REFUSED_TICK_COUNT = 20;

    private final BlockHistory history;
    private final BiConsumer<String, ByteString> keyHistoryReceiver;

    /** For each open connection, the key epoch of its organization in which it was last checked. */
    private final Map<Connection, Long> checkedEpochs = new LinkedHashMap<>();

    /** The connections of former members that have sent no frame yet, with their ages in ticks. */
    private final Map<Connection, Integer> refusedTickCounts = new LinkedHashMap<>();

    /** {@code keyHistoryReceiver} gets the organization's ID and the first frame of each refused connection. */
    public FormerMemberFilter(BlockHistory history, BiConsumer<String, ByteString> keyHistoryReceiver) {
        this.history = history;
        this.keyHistoryReceiver = keyHistoryReceiver;
    }

    /** Passes {@code connection} to {@code acceptor}, or closes it after its first frame. */
    public Connection.Listener accept(Connection connection, Function<Connection, Connection.Listener> acceptor) {
        Connection.Listener listener = registerIfTrusted(connection) ? acceptor.apply(connection) : null;
        if (listener == null) {
            registerRefused(connection);
        }
        return new Connection.Listener() {
            @Override
            public void onFrame(Connection source, ByteString frame) {
                if (listener != null) {
                    listener.onFrame(source, frame);
                } else if (unregister(connection)) {
                    connection.close();
                    keyHistoryReceiver.accept(connection.getRemoteOrganizationId(), frame);
                }
            }

            @Override
            public void onClosed(Connection closed) {
                var _ = unregister(connection);
                if (listener != null) {
                    listener.onClosed(closed);
                }
            }
        };
    }

    /** Call it on every tick. Closes the connections of replicas that were removed after they connected, and idle refused ones. */
    public void closeRevokedConnections() {
        findRevokedConnections().forEach(Connection::close);
    }

    private synchronized List<Connection> findRevokedConnections() {
        List<Connection> revoked = new ArrayList<>(checkedEpochs.keySet());
        revoked.removeIf(this::registerIfTrusted);
        refusedTickCounts.replaceAll((_, tickCount) -> tickCount + 1);
        refusedTickCounts.forEach((connection, tickCount) -> {
            if (tickCount >= MAX_REFUSED_TICK_COUNT) {
                revoked.add(connection);
            }
        });
        return revoked;
    }

    private synchronized void registerRefused(Connection connection) {
        refusedTickCounts.put(connection, 0);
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

    /** Returns whether {@code connection} was a refused one that had sent no frame. */
    private synchronized boolean unregister(Connection connection) {
        checkedEpochs.remove(connection);
        return refusedTickCounts.remove(connection) != null;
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
