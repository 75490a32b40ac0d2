package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Connection;
import dev.troth.proto.Member;
import dev.troth.proto.TunnelFrame;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the leader reach a peer over the network links of another replica of its organization, the proxy. The proxy copies
 * frames between a {@link Tunnel} and its own connection to the peer, on the I/O threads, and parses none. Thread-safe.
 */
final class Tunnels {
    private static final long MAX_QUEUED_REQUEST_BYTES = 1 << 20;

    private record Key(String replicaId, long tunnelId) {}

    private static final Comparator<Key> KEY_ORDER =
            Comparator.comparing(Key::replicaId).thenComparingLong(Key::tunnelId);

    private record Upstream(Connection connection, Forwarder forwarder) {}

    private final PeerContext context;
    private final GroupLinks links;
    private final Map<Key, Tunnel> tunnels = new ConcurrentSkipListMap<>(KEY_ORDER);
    private final Map<Key, Upstream> upstreams = new ConcurrentSkipListMap<>(KEY_ORDER);

    Tunnels(PeerContext context, GroupLinks links) {
        this.context = context;
        this.links = links;
        links.register(GroupChannel.PEER_TUNNEL, this::onMessage);
    }

    /**
     * Connects to {@code member} through {@code proxyId}. The connection opens at once, and stays silent if the proxy is
     * down or runs a release without tunnels.
     */
    Connection connect(String proxyId, String organizationId, Member member, Connection.Listener listener) {
        var key = new Key(proxyId, context.getEnvironment().getRandom().nextLong());
        TunnelFrame.Target target = TunnelFrame.Target.newBuilder()
                .setOrganizationId(organizationId)
                .setReplicaId(member.getId())
                .build();
        Tunnel tunnel = createTunnel(key, target);
        tunnel.setListener(listener);
        listener.onOpened(tunnel);
        sendFrame(
                proxyId,
                TunnelFrame.newBuilder()
                        .setTunnelId(key.tunnelId())
                        .setOpen(target)
                        .build());
        return tunnel;
    }

    void onTick(long elapsedMillis) {
        tunnels.values().forEach(tunnel -> tunnel.onTick(elapsedMillis));
        tunnels.values().removeIf(Tunnel::isClosed);
        upstreams.keySet().retainAll(tunnels.keySet());
        upstreams.values().forEach(upstream -> upstream.forwarder().reportProgress(upstream.connection()));
    }

    private void onMessage(String senderId, ByteString message) {
        TunnelFrame frame = GroupMessages.parse(TunnelFrame.parser(), senderId, message);
        if (frame == null) {
            return;
        }
        var key = new Key(senderId, frame.getTunnelId());
        Tunnel tunnel = tunnels.get(key);
        if (tunnel != null) {
            tunnel.onFrame(frame);
        } else if (frame.hasOpen()) {
            startProxying(key, frame.getOpen());
        } else if (!frame.hasClose()) {
            sendFrame(senderId, Tunnel.createCloseFrame(frame.getTunnelId()));
        }
    }

    private void startProxying(Key key, TunnelFrame.Target target) {
        Tunnel tunnel = createTunnel(key, target);
        Member member = findMember(target);
        if (member == null) {
            tunnel.close();
            return;
        }
        var forwarder = new Forwarder(tunnel);
        Connection upstream =
                context.getIdleConnectionPool().takeConnection(target.getOrganizationId(), member, forwarder);
        upstreams.put(key, new Upstream(upstream, forwarder));
        tunnel.setListener(new Forwarder(upstream));
    }

    /** The address comes from a key set that this replica verified, so a tunnel can lead only to a peer's current member. */
    private @Nullable Member findMember(TunnelFrame.Target target) {
        var state = context.getInboxState();
        if (!state.hasPeer(target.getOrganizationId())) {
            return null;
        }
        return context.listPeerMembers(target.getOrganizationId()).stream()
                .filter(member -> member.getId().equals(target.getReplicaId()))
                .findFirst()
                .orElse(null);
    }

    private Tunnel createTunnel(Key key, TunnelFrame.Target target) {
        var tunnel = new Tunnel(key.tunnelId(), target, frame -> sendFrame(key.replicaId(), frame));
        tunnels.put(key, tunnel);
        return tunnel;
    }

    private void sendFrame(String replicaId, TunnelFrame frame) {
        links.send(replicaId, GroupChannel.PEER_TUNNEL, frame.toByteString());
    }

    private record Forwarder(Connection destination, PartialFrameDetector partialFrames)
            implements Connection.Listener {
        Forwarder(Connection destination) {
            this(destination, new PartialFrameDetector());
        }

        /** An empty response tells the leader that a frame is arriving. */
        void reportProgress(Connection source) {
            if (partialFrames.pollProgress(source)) {
                destination.send(ByteString.EMPTY);
            }
        }

        @Override
        public void onFrame(Connection source, ByteString frame) {
            partialFrames.onFrame(source);
            if (destination.getQueuedBytes() < MAX_QUEUED_REQUEST_BYTES) {
                destination.send(frame);
            } else {
                source.close();
            }
        }

        @Override
        public void onClosed(Connection source) {
            destination.close();
        }
    }
}
