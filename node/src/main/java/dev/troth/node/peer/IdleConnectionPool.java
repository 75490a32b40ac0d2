package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Member;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A follower's idle connections, one for each peer. Once elected, or as the leader's proxy, it uses them without a TCP or TLS handshake.
 * Thread-safe.
 */
final class IdleConnectionPool {
    private final Network network;
    private final Map<String, Spare> sparesByOrganization = new HashMap<>();

    IdleConnectionPool(Network network) {
        this.network = network;
    }

    /** Opens a spare connection to {@code member} unless there is one, and closes any to another member. */
    synchronized void openSpare(String organizationId, Member member) {
        Spare spare = sparesByOrganization.get(organizationId);
        if (spare == null || !spare.member.equals(member)) {
            sparesByOrganization.put(organizationId, new Spare(organizationId, member));
            if (spare != null) {
                spare.connection.close();
            }
        }
    }

    /** Like {@link Network#connect}, but hands over the spare connection if that is open and leads to {@code member}. */
    Connection takeConnection(String organizationId, Member member, Connection.Listener listener) {
        Connection spare = takeSpare(organizationId, member, listener);
        if (spare == null) {
            return network.connect(organizationId, member.getId(), member.getPeerAddress(), listener);
        }
        listener.onOpened(spare);
        return spare;
    }

    private synchronized @Nullable Connection takeSpare(
            String organizationId, Member member, Connection.Listener listener) {
        Spare spare = sparesByOrganization.get(organizationId);
        if (spare == null || !spare.opened || !spare.member.equals(member)) {
            return null;
        }
        sparesByOrganization.remove(organizationId);
        spare.delegate = listener;
        return spare.connection;
    }

    private synchronized void removeSpare(Spare spare) {
        sparesByOrganization.values().remove(spare);
    }

    private final class Spare implements Connection.Listener {
        final Member member;
        final Connection connection;
        volatile boolean opened;
        volatile Connection.@Nullable Listener delegate;

        Spare(String organizationId, Member member) {
            this.member = member;
            connection = network.connect(organizationId, member.getId(), member.getPeerAddress(), this);
        }

        @Override
        public void onOpened(Connection source) {
            opened = true;
        }

        @Override
        public void onFrame(Connection source, ByteString frame) {
            Connection.Listener listener = delegate;
            if (listener == null) {
                // A correct peer sends nothing before a subscription.
                source.close();
            } else {
                listener.onFrame(source, frame);
            }
        }

        @Override
        public void onClosed(Connection source) {
            removeSpare(this);
            Connection.Listener listener = delegate;
            if (listener != null) {
                listener.onClosed(source);
            }
        }
    }
}
