package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Member;
import dev.troth.proto.MemberNotice;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's idle connections, one for each peer. Once elected, as the leader's proxy or as a relay, it uses them without a
 * TCP or TLS handshake. Until then they carry only the peers' {@link MemberNotice}s. Thread-safe.
 */
final class SpareConnections {
    private static final int MAX_NOTICE_BYTES = 1024;

    /** Between two calls of {@link #openSpare} for one peer. Each notice costs a message to every other replica. */
    private static final int MAX_NOTICE_COUNT = 64;

    private final Network network;
    private final Map<String, Spare> sparesByOrganization = new HashMap<>();
    private volatile Consumer<MemberNotice> noticeListener = _ -> {};

    SpareConnections(Network network) {
        this.network = network;
    }

    /** {@code listener} is called on an I/O thread. */
    void setNoticeListener(Consumer<MemberNotice> listener) {
        noticeListener = listener;
    }

    /** Opens a spare connection to {@code member} unless there is one, and closes any to another member. */
    synchronized void openSpare(String organizationId, Member member) {
        Spare spare = sparesByOrganization.get(organizationId);
        if (spare == null || !spare.member.equals(member)) {
            sparesByOrganization.put(organizationId, new Spare(organizationId, member));
            if (spare != null) {
                spare.connection.close();
            }
        } else {
            spare.noticeCount.set(0);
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
        final AtomicInteger noticeCount = new AtomicInteger();
        volatile boolean opened;
        volatile Connection.@Nullable Listener delegate;

        Spare(String organizationId, Member member) {
            this.member = member;
            connection = network.connect(organizationId, member.getId(), member.getPeerAddress(), this);
        }

        @Override
        public void onOpened(Connection source) {
            source.send(StreamRequest.newBuilder().setWatchMembers(true).build().toByteString());
            opened = true;
        }

        @Override
        public void onFrame(Connection source, ByteString frame) {
            Connection.Listener listener = delegate;
            if (listener != null) {
                listener.onFrame(source, frame);
            } else if (!acceptNotice(source, frame)) {
                source.close();
            }
        }

        /** A correct peer sends nothing else before a subscription. */
        private boolean acceptNotice(Connection source, ByteString frame) {
            if (frame.size() > MAX_NOTICE_BYTES || noticeCount.incrementAndGet() > MAX_NOTICE_COUNT) {
                return false;
            }
            try {
                StreamResponse response = StreamResponse.parseFrom(frame);
                if (response.hasMemberNotice()) {
                    noticeListener.accept(response.getMemberNotice().toBuilder()
                            .setOrganizationId(source.getRemoteOrganizationId())
                            .build());
                }
                return response.hasMemberNotice();
            } catch (InvalidProtocolBufferException _) {
                return false;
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
