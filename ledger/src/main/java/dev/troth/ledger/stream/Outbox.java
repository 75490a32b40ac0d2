package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamHead;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The heads of an organization's outgoing streams. The batches themselves are in the archive. Immutable. */
public final class Outbox {
    /** What one block added to the streams. */
    public static final class Extension {
        private final Outbox outbox;
        private final StreamHeads heads;
        final List<HashedBatch> ownBatches;

        private Extension(Outbox outbox, StreamHeads heads, List<HashedBatch> ownBatches) {
            this.outbox = outbox;
            this.heads = heads;
            this.ownBatches = ownBatches;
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

    /** Appends the batches of each element of {@code outgoing}, which is ascending by receiver. */
    public Extension append(List<OutgoingMessages> outgoing, ByteString blockSaltSeed) {
        SortedMap<String, StreamHead> nextHeads = outgoing.isEmpty() ? heads : new TreeMap<>(heads);
        List<OutgoingBatch> batches = new ArrayList<>(outgoing.size());
        Iterator<SaltedBatch> saltedBatches =
                hashBatches(outgoing, blockSaltSeed).iterator();
        List<HashedBatch> ownBatches = new ArrayList<>(1);
        String previousReceiver = "";
        for (OutgoingMessages messages : outgoing) {
            String receiver = messages.receiver();
            StreamHead head = getHead(receiver);
            checkMessages(messages, previousReceiver, head);
            for (int index = 0; index < messages.batches().size(); index++) {
                SaltedBatch salted = saltedBatches.next();
                HashedBatch hashed = salted.appendTo(head, messages.acknowledgedCount());
                batches.add(createOutgoing(hashed, messages.urgent(), salted.sharedNumber()));
                head = hashed.end();
                if (receiver.equals(organizationId)) {
                    ownBatches.add(hashed);
                }
            }
            nextHeads.put(receiver, head);
            previousReceiver = receiver;
        }
        return new Extension(new Outbox(organizationId, nextHeads), new StreamHeads(batches), ownBatches);
    }

    /** Returns one element for each batch of {@code outgoing}, in order. A large block's are hashed on several threads. */
    private static List<SaltedBatch> hashBatches(List<OutgoingMessages> outgoing, ByteString blockSaltSeed) {
        List<Supplier<SaltedBatch>> tasks = new ArrayList<>(outgoing.size());
        List<Integer> taskIndexes = new ArrayList<>(outgoing.size());
        // Equal messages of two audiences must not share their salts.
        IdentityHashMap<PackedBytes, Integer> sharedTaskIndexes = new IdentityHashMap<>(0);
        long messageCount = 0;
        for (OutgoingMessages messages : outgoing) {
            for (int index = 0; index < messages.batches().size(); index++) {
                OutgoingMessages.Batch batch = messages.batches().get(index);
                Integer taskIndex =
                        batch.isShared() ? sharedTaskIndexes.putIfAbsent(batch.messages(), tasks.size()) : null;
                taskIndexes.add(Objects.requireNonNullElse(taskIndex, tasks.size()));
                if (taskIndex == null) {
                    int number = batch.isShared() ? sharedTaskIndexes.size() : index;
                    tasks.add(() -> batch.isShared()
                            ? SaltedBatch.createShared(batch.messages(), blockSaltSeed, number)
                            : SaltedBatch.createPrivate(batch.messages(), blockSaltSeed, messages.receiver(), number));
                    messageCount += batch.messages().size();
                }
            }
        }
        Stream<Supplier<SaltedBatch>> stream =
                messageCount < 2 * LeafHasher.LEAVES_PER_TASK ? tasks.stream() : tasks.parallelStream();
        List<SaltedBatch> hashed = stream.map(Supplier::get).toList();
        return taskIndexes.stream().map(hashed::get).toList();
    }

    private static void checkMessages(OutgoingMessages messages, String previousReceiver, StreamHead head) {
        if (messages.receiver().compareTo(previousReceiver) <= 0
                || messages.firstSequence() != head.getMessageCount()
                || messages.batches().isEmpty()
                || messages.batches().stream()
                        .anyMatch(batch -> batch.messages().isEmpty())) {
            throw new InvariantViolation("the batches for receiver=" + messages.receiver() + " after receiver="
                    + previousReceiver + " have firstSequence=" + messages.firstSequence() + " and messageCounts="
                    + messages.batches().stream()
                            .map(batch -> batch.messages().size())
                            .toList()
                    + ", and the stream has sentCount=" + head.getMessageCount());
        }
    }

    private static OutgoingBatch createOutgoing(HashedBatch hashed, boolean urgent, int sharedNumber) {
        return OutgoingBatch.newBuilder()
                .setReceiver(hashed.start().getReceiver())
                .setFirstSequence(hashed.start().getMessageCount())
                .setPreviousHash(hashed.start().getChainHash())
                .setBatch(hashed.batch())
                .setUrgent(urgent)
                .setMessagesRoot(hashed.tree().getRoot())
                .setSharedNumber(sharedNumber)
                .build();
    }

    private StreamHead getHead(String receiver) {
        StreamHead head = heads.get(receiver);
        return head != null ? head : StreamHashes.createHead(receiver, 0, Hashes.ZERO);
    }
}
