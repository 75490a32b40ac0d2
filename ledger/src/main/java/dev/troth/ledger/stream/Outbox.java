package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamHead;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The heads of an organization's outgoing streams. The batches themselves are in the archive. Immutable. */
public final class Outbox {
    /** What one block added to the streams. */
    public static final class Extension {
        private final Outbox outbox;
        private final StreamHeads heads;
        final @Nullable HashedBatch ownBatch;

        private Extension(Outbox outbox, StreamHeads heads, @Nullable HashedBatch ownBatch) {
            this.outbox = outbox;
            this.heads = heads;
            this.ownBatch = ownBatch;
        }

        /** Returns the outbox after the block. */
        public Outbox getOutbox() {
            return outbox;
        }

        public StreamHeads getHeads() {
            return heads;
        }
    }

    private final String organizationId;
    private final SortedMap<String, StreamHead> heads;

    private Outbox(String organizationId, SortedMap<String, StreamHead> heads) {
        this.organizationId = organizationId;
        this.heads = heads;
    }

    public static Outbox create(String organizationId, List<StreamHead> heads) {
        SortedMap<String, StreamHead> headsByReceiver = new TreeMap<>();
        heads.forEach(head -> headsByReceiver.put(head.getReceiver(), head));
        return new Outbox(organizationId, headsByReceiver);
    }

    /** Returns the heads of the streams that are not empty, ascending by receiver. */
    public List<StreamHead> getHeads() {
        return List.copyOf(heads.values());
    }

    public long getSentCount(String receiver) {
        return getHead(receiver).getMessageCount();
    }

    public ByteString getChainHash(String receiver) {
        return getHead(receiver).getChainHash();
    }

    /** Appends one batch for each element of {@code outgoing}, which is ascending by receiver. */
    public Extension append(List<OutgoingMessages> outgoing, ByteString blockSaltSeed) {
        SortedMap<String, StreamHead> nextHeads = outgoing.isEmpty() ? heads : new TreeMap<>(heads);
        List<OutgoingBatch> batches = new ArrayList<>(outgoing.size());
        HashedBatch ownBatch = null;
        String previousReceiver = "";
        for (OutgoingMessages messages : outgoing) {
            String receiver = messages.receiver();
            StreamHead head = getHead(receiver);
            if (receiver.compareTo(previousReceiver) <= 0
                    || messages.firstSequence() != head.getMessageCount()
                    || messages.messages().isEmpty()) {
                throw new InvariantViolation("the batch for receiver=" + receiver + " after receiver="
                        + previousReceiver
                        + " has firstSequence=" + messages.firstSequence() + " and messageCount="
                        + messages.messages().size() + ", and the stream has sentCount=" + head.getMessageCount());
            }
            HashedBatch hashed = HashedBatch.compute(
                    head,
                    Batches.setMessages(MessageBatch.newBuilder(), messages.messages())
                            .setSaltSeed(StreamHashes.deriveBatchSeed(blockSaltSeed, receiver))
                            .setAcknowledgedCount(messages.acknowledgedCount())
                            .build(),
                    messages.messages());
            batches.add(OutgoingBatch.newBuilder()
                    .setReceiver(receiver)
                    .setFirstSequence(head.getMessageCount())
                    .setPreviousHash(head.getChainHash())
                    .setBatch(hashed.batch())
                    .setUrgent(messages.urgent())
                    .setMessagesRoot(hashed.tree().getRoot())
                    .build());
            nextHeads.put(receiver, hashed.end());
            if (receiver.equals(organizationId)) {
                ownBatch = hashed;
            }
            previousReceiver = receiver;
        }
        return new Extension(new Outbox(organizationId, nextHeads), new StreamHeads(batches), ownBatch);
    }

    private StreamHead getHead(String receiver) {
        StreamHead head = heads.get(receiver);
        return head != null ? head : StreamHashes.createHead(receiver, 0, Hashes.ZERO);
    }
}
