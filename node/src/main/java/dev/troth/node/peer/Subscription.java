package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.Slices;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Slice;
import dev.troth.proto.SliceFragment;
import dev.troth.proto.StreamHeartbeat;
import dev.troth.proto.StreamResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receiver's side of one subscription: its liveness, its byte counts and the slice that is being assembled. */
final class Subscription {
    /** Leaves room for the rest of a block in a frame between replicas. */
    private static final int MAX_SLICE_BYTES = Network.MAX_FRAME_BYTES - (8 << 20);

    /** An empty message takes one byte to send and over 40 to verify. A block sends far fewer than this. */
    private static final int MAX_SLICE_MESSAGE_COUNT = 1 << 21;

    private static final int MAX_MISSED_HEARTBEAT_COUNT = 3;

    /** Bytes outside the schema are not signed, so a relay could use them to pad the receiver's log. */
    private static final Parser<Slice> SLICE_PARSER = DiscardUnknownFieldsParser.wrap(Slice.parser());

    /** In order of preference. */
    enum RouteKind {
        DIRECT,
        PROXIED,
        RELAYED
    }

    /** {@code replicaIndex} selects the sender's replica at the relay. */
    record RelayRoute(int replicaIndex, RelayCipher.Decryptor decryptor) {}

    final long id;
    final ReplicaLink link;
    final boolean relayed;
    /** Null unless the subscription is relayed. */
    final @Nullable RelayRoute relay;

    /** The last heartbeat, or an instance that is not current before the first. */
    StreamHeartbeat heartbeat = StreamHeartbeat.getDefaultInstance();

    long heartbeatCount;
    long silentMillis;
    /** The time since the subscription started or last delivered new messages. */
    long unproductiveMillis;

    /** The time for which the route has reported a backlog, and sent none of it although its window is open. */
    long stalledMillis;
    /** The duration of the first request, handshakes included, until a later answer has measured the round trip. */
    long firstAnswerMillis;
    /** The duration of the first request, handshakes included. */
    long connectMillis;
    /** How long a relayed subscription may wait for its first heartbeat. */
    long connectTimeoutMillis;
    /** Set while bytes arrive that have not yet completed a frame of this subscription. */
    boolean awaitingFrame;

    long requestAgeMillis;

    /** Set from a request until the next heartbeat that answers one. */
    boolean awaitingAnswer;

    /** The time for which {@link #awaitingAnswer} has been set, since the last fragment: an answer queues behind those. */
    long unansweredMillis;

    long receivedBytes;
    /** The value of {@link #receivedBytes} up to which the last request let the sender send. */
    long limitBytes;

    /** The stream's cursor when the last heartbeat arrived. */
    long heartbeatCursor;

    /** Complete slices that are not verified yet, in the order of their arrival. */
    final List<Slice> unverifiedSlices = new ArrayList<>();

    /** Whether the sender has marked each of {@link #unverifiedSlices} as deferrable. */
    boolean areSlicesDeferrable;

    final QueueDetector queue = new QueueDetector();

    private long lastLinkHeartbeatCount;
    private ByteString partialSlice = ByteString.EMPTY;

    Subscription(long id, ReplicaLink link, @Nullable RelayRoute relay) {
        this.id = id;
        this.link = link;
        this.relayed = relay != null;
        this.relay = relay;
        lastLinkHeartbeatCount = relayed ? link.getOwnHeartbeatCount() : 0;
    }

    void onTick(long elapsedMillis) {
        awaitingFrame &= !hasLostSender();
        queue.onTick(elapsedMillis);
        silentMillis += elapsedMillis;
        unproductiveMillis += elapsedMillis;
        requestAgeMillis += elapsedMillis;
        unansweredMillis = awaitingAnswer ? unansweredMillis + elapsedMillis : 0;
    }

    /** Call it for each response to this subscription, even an empty one. */
    void onResponse() {
        lastLinkHeartbeatCount = link.getOwnHeartbeatCount();
    }

    /**
     * Returns whether the relay's own heartbeats arrive without any of the sender's between them. Both share one queue, so
     * the link's other bytes are then no sign that this subscription works.
     */
    boolean hasLostSender() {
        return relayed && link.getOwnHeartbeatCount() - lastLinkHeartbeatCount > MAX_MISSED_HEARTBEAT_COUNT;
    }

    RouteKind getKind() {
        if (relayed) {
            return RouteKind.RELAYED;
        }
        return link.getProxyId() == null ? RouteKind.DIRECT : RouteKind.PROXIED;
    }

    boolean isPreferredTo(Subscription other) {
        return getKind().compareTo(other.getKind()) < 0;
    }

    boolean hasHeartbeat() {
        return heartbeatCount > 0;
    }

    boolean isTransferring() {
        return awaitingFrame || !partialSlice.isEmpty();
    }

    int getPartialBytes() {
        return partialSlice.size();
    }

    /** Returns the fragment in {@code response}, which must be encrypted exactly if the subscription is relayed. */
    SliceFragment readFragment(StreamResponse response) throws VerificationException {
        if (response.hasEncryptedFragment() != relayed) {
            throw new VerificationException(
                    "a subscription with relayed=" + relayed + " received kind=" + response.getKindCase());
        }
        return relay == null
                ? response.getFragment()
                : relay.decryptor().decryptFragment(response.getEncryptedFragment());
    }

    /** Returns the unverified slice that {@code fragment} completes, or null if more fragments follow. */
    @Nullable
    Slice appendFragment(SliceFragment fragment) throws VerificationException {
        unansweredMillis = 0;
        stalledMillis = 0;
        receivedBytes += fragment.getData().size();
        if (fragment.getOffset() == 0) {
            partialSlice = ByteString.EMPTY;
        }
        if (fragment.getOffset() != partialSlice.size()) {
            throw new VerificationException(
                    "a fragment has offset " + fragment.getOffset() + ", expected " + partialSlice.size());
        }
        ByteString bytes = partialSlice.concat(fragment.getData());
        if (bytes.size() > MAX_SLICE_BYTES) {
            throw new VerificationException("a slice is larger than " + MAX_SLICE_BYTES + " bytes");
        }
        partialSlice = fragment.getLast() ? ByteString.EMPTY : bytes;
        return fragment.getLast() ? parseSlice(bytes) : null;
    }

    private static Slice parseSlice(ByteString bytes) throws VerificationException {
        Slice slice = Protobufs.parse(SLICE_PARSER, bytes, "a slice");
        if (Slices.getEndSequence(slice) - slice.getFirstSequence() > MAX_SLICE_MESSAGE_COUNT) {
            throw new VerificationException("a slice has more than " + MAX_SLICE_MESSAGE_COUNT + " messages");
        }
        return slice;
    }
}
