package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.FailureNotice;
import dev.troth.proto.Member;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A follower's idle connections, one for each peer. Once elected, or as the leader's proxy, it uses them without a TCP or TLS handshake.
 * Until then they carry the peers' failure notices. Thread-safe.
 */
final class IdleConnectionPool {
    private static final int MAX_NOTICE_BYTES = 1 << 10;
    private static final ByteString WATCH_REQUEST =
            StreamRequest.newBuilder().setWatchesFailures(true).build().toByteString();

    private final Network network;
    private final Map<String, Spare> sparesByOrganization = new HashMap<>();

    private volatile @Nullable BiConsumer<String, FailureNotice> noticeListener;

    IdleConnectionPool(Network network) {
        this.network = network;
    }

    /** Each later spare asks its peer for notices. {@code listener} gets them with the peer's id, on an I/O thread. */
    void setNoticeListener(BiConsumer<String, FailureNotice> listener) {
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

    private static @Nullable FailureNotice parseNotice(ByteString frame) {
        try {
            StreamResponse response =
                    StreamResponse.parseFrom(frame.size() <= MAX_NOTICE_BYTES ? frame : ByteString.EMPTY);
            return response.hasFailureNotice() ? response.getFailureNotice() : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private final class Spare implements Connection.Listener {
        final Member member;
        final String organizationId;
        final Connection connection;
        volatile boolean opened;
        volatile Connection.@Nullable Listener delegate;

        Spare(String organizationId, Member member) {
            this.organizationId = organizationId;
            this.member = member;
            connection = network.connect(organizationId, member.getId(), member.getPeerAddress(), this);
        }

        @Override
        public void onOpened(Connection source) {
            if (noticeListener != null) {
                source.send(WATCH_REQUEST);
            }
            opened = true;
        }

        @Override
        public void onFrame(Connection source, ByteString frame) {
            Connection.Listener listener = delegate;
            if (listener == null) {
                FailureNotice notice = parseNotice(frame);
                if (notice != null && noticeListener != null) {
                    noticeListener.accept(organizationId, notice);
                } else {
                    // A correct peer sends nothing else before a subscription.
                    source.close();
                }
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
