package dev.troth.core.actor;

import static dev.troth.proto.StreamControl.STREAM_CONTROL_ACKNOWLEDGE;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.stream.Delivery;
import dev.troth.proto.StreamControl;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.StreamRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactional outbox: the positions of the streams to and from each organization, and the messages that the
 * executing block sends. Messages to this organization are also queued for delivery in the same block.
 */
public final class Streams {
    /** Acknowledgements that no message carries are sent at multiples of this, so one block serves every peer. */
    private static final long ACKNOWLEDGE_INTERVAL_MILLIS = 1_000;

    private static final class Peer {
        long sentCount;
        long receivedCount;
        long acknowledgeAtMillis = TimerQueue.NEVER;
        List<Supplier<StreamMessage>> batch = new ArrayList<>();
    }

    private final String organizationId;
    private final NavigableMap<String, Peer> peers = new TreeMap<>();
    private final Deque<InboundMessage> localMessages = new ArrayDeque<>();

    public Streams(String organizationId, List<StreamRow> rows) {
        this.organizationId = organizationId;
        for (StreamRow row : rows) {
            Peer peer = getPeer(row.getPeerId());
            peer.sentCount = row.getSentCount();
            peer.receivedCount = row.getReceivedCount();
            peer.acknowledgeAtMillis = row.hasAcknowledgeAtMillis() ? row.getAcknowledgeAtMillis() : TimerQueue.NEVER;
        }
    }

    public void send(String receiver, String roundId, StreamMessage message) {
        send(receiver, roundId, () -> message);
    }

    /** Builds a message to another organization off the fold thread, so {@code source} must read immutable values. */
    public void send(String receiver, String roundId, Supplier<StreamMessage> source) {
        Peer peer = getPeer(receiver);
        peer.sentCount++;
        if (receiver.equals(organizationId)) {
            StreamMessage message = source.get();
            localMessages.addLast(new InboundMessage(organizationId, peer.receivedCount++, roundId, message));
            peer.batch.add(() -> message);
        } else {
            peer.batch.add(source);
        }
    }

    public void sendControl(String receiver, StreamControl control) {
        send(receiver, "", StreamMessage.newBuilder().setControl(control).build());
    }

    public @Nullable InboundMessage pollLocalMessage() {
        return localMessages.pollFirst();
    }

    /**
     * Advances the cursor of the stream that {@code delivery} continues.
     *
     * @param needsAcknowledgement false if the messages are all acknowledgements themselves
     */
    public void recordReceived(Delivery delivery, boolean needsAcknowledgement, long nowMillis) {
        Peer peer = getPeer(delivery.sender());
        if (delivery.firstSequence() != peer.receivedCount) {
            throw new InvariantViolation("delivery from sender=" + delivery.sender() + " starts at firstSequence="
                    + delivery.firstSequence() + ", but receivedCount=" + peer.receivedCount);
        }
        peer.receivedCount += delivery.messages().size();
        if (needsAcknowledgement && peer.acknowledgeAtMillis == TimerQueue.NEVER) {
            peer.acknowledgeAtMillis = (nowMillis / ACKNOWLEDGE_INTERVAL_MILLIS + 2) * ACKNOWLEDGE_INTERVAL_MILLIS;
        }
    }

    public long getNextTimerMillis() {
        long nextMillis = TimerQueue.NEVER;
        for (Peer peer : peers.values()) {
            nextMillis = Math.min(nextMillis, peer.acknowledgeAtMillis);
        }
        return nextMillis;
    }

    /** Returns the block's batches, ascending by receiver, with any acknowledgements that are due. */
    public List<MessageBatch> endBlock(long nowMillis) {
        List<MessageBatch> outgoing = new ArrayList<>();
        peers.forEach((receiver, peer) -> {
            if (peer.batch.isEmpty() && peer.acknowledgeAtMillis <= nowMillis) {
                sendControl(receiver, STREAM_CONTROL_ACKNOWLEDGE);
            }
            if (!peer.batch.isEmpty()) {
                long firstSequence = peer.sentCount - peer.batch.size();
                outgoing.add(new MessageBatch(receiver, firstSequence, peer.batch, peer.receivedCount));
                peer.batch = new ArrayList<>();

                peer.acknowledgeAtMillis = TimerQueue.NEVER;
            }
        });
        return outgoing;
    }

    public List<StreamRow> toRows() {
        List<StreamRow> rows = new ArrayList<>();
        peers.forEach((peerId, peer) -> {
            StreamRow.Builder row = StreamRow.newBuilder()
                    .setPeerId(peerId)
                    .setSentCount(peer.sentCount)
                    .setReceivedCount(peer.receivedCount);
            if (peer.acknowledgeAtMillis != TimerQueue.NEVER) {
                row.setAcknowledgeAtMillis(peer.acknowledgeAtMillis);
            }
            rows.add(row.build());
        });
        return rows;
    }

    private Peer getPeer(String peerId) {
        return peers.computeIfAbsent(peerId, _ -> new Peer());
    }
}
