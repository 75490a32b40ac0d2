package dev.troth.ledger;

import com.google.protobuf.ByteString;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.EventRuns;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** An organization that certifies whatever it is given, with no state machine behind it. */
public final class TestOrganization {
    public static final String FEDERATION_ID = "grid";

    private final String id;
    private final RandomGenerator random;
    private final KeySet initialKeySet;
    private final List<ArchivedBlock> blocks = new ArrayList<>();
    private final List<Certificate> keyHistory = new ArrayList<>();
    private List<SigningKey> keys;
    private Outbox outbox;

    /** Two instances with one id have the same keys, so they can play an organization that forks its log. */
    public TestOrganization(String id, int memberCount) {
        this.id = id;
        random = new SplittableRandom(id.hashCode());
        keys = generateKeys(memberCount);
        initialKeySet = createKeySet(0, keys);
        outbox = Outbox.create(id, List.of());
    }

    public static Federation createFederation(TestOrganization... organizations) {
        return Federation.newBuilder()
                .setId(FEDERATION_ID)
                .addAllOrganizations(
                        Stream.of(organizations).map(TestOrganization::toProto).toList())
                .build();
    }

    public static ByteString createMessage(String roundName) {
        return StreamMessage.newBuilder().setRoundName(roundName).build().toByteString();
    }

    public Organization toProto() {
        return Organization.newBuilder().setId(id).setKeySet(initialKeySet).build();
    }

    public List<Certificate> getKeyHistory() {
        return keyHistory;
    }

    /** Appends a block that sends one message per round name. */
    public ArchivedBlock send(String receiver, String... roundNames) {
        return appendBlock(Block.getDefaultInstance(), receiver, List.of(roundNames), UnaryOperator.identity());
    }

    /** Appends a block that ends the key epoch, and sends one message. */
    public ArchivedBlock rotateKeys(String receiver, int memberCount) {
        List<SigningKey> nextKeys = generateKeys(memberCount);
        KeySet nextKeySet = createKeySet(keyHistory.size() + 1, nextKeys);
        ArchivedBlock block = appendBlock(
                Block.getDefaultInstance(),
                receiver,
                List.of("end-of-epoch"),
                header -> header.setNextKeySet(nextKeySet));
        keys = nextKeys;
        keyHistory.add(block.getCertificate());
        return block;
    }

    public ArchivedBlock appendBlock(
            Block inputs, String receiver, List<String> roundNames, UnaryOperator<BlockHeader.Builder> editHeader) {
        var outgoing = new OutgoingMessages(
                receiver, outbox.getSentCount(receiver), createMessages(roundNames), blocks.size(), true);
        return appendMessages(inputs, List.of(outgoing), roundNames, editHeader);
    }

    /** Appends a block that sends each receiver, ascending, its shared batch and then one message with its id as name. */
    public ArchivedBlock sendShared(Map<String, PackedBytes> sharedByReceiver) {
        List<OutgoingMessages> outgoing = new ArrayList<>();
        new TreeMap<>(sharedByReceiver)
                .forEach((receiver, shared) -> outgoing.add(new OutgoingMessages(
                        receiver,
                        outbox.getSentCount(receiver),
                        List.of(
                                new OutgoingMessages.Batch(shared, true),
                                new OutgoingMessages.Batch(createMessages(List.of(receiver)), false)),
                        outgoing.size(),
                        true)));
        return appendMessages(Block.getDefaultInstance(), outgoing, List.of(), UnaryOperator.identity());
    }

    public static PackedBytes createMessages(List<String> roundNames) {
        return PackedBytes.copyOf(
                roundNames.stream().map(TestOrganization::createMessage).toList());
    }

    private ArchivedBlock appendMessages(
            Block inputs,
            List<OutgoingMessages> outgoing,
            List<String> roundNames,
            UnaryOperator<BlockHeader.Builder> editHeader) {
        ByteString saltSeed = ByteString.copyFromUtf8(Long.toString(random.nextLong()));
        ByteString blockBytes = inputs.toBuilder().setSaltSeed(saltSeed).build().toByteString();
        Outbox.Extension extension = outbox.append(outgoing, saltSeed);
        outbox = extension.getOutbox();
        EventRuns.Builder runs = EventRuns.newBuilder();
        roundNames.forEach(name -> runs.addRunsBuilder().setActorId(name).addRoundBuilder());
        BlockEvents events = new BlockEvents(runs.build().toByteString(), blocks.size() + 1, 0);
        BlockHeader.Builder header = BlockHeader.newBuilder()
                .setFederationId(FEDERATION_ID)
                .setOrganizationId(id)
                .setKeyEpoch(keyHistory.size())
                .setHeight(blocks.size() + 1)
                .setInputsHash(Hashes.hashInputs(blockBytes))
                .setEventsRoot(events.buildTree(saltSeed).getRoot())
                .setStreamsRoot(extension.getHeads().getRoot());
        blocks.add(ArchivedBlock.newBuilder()
                .setBlock(blockBytes)
                .setCertificate(certify(editHeader.apply(header).build()))
                .setEvents(events.getBytes())
                .addAllOutgoing(extension.getHeads().getBatches())
                .build());
        return blocks.getLast();
    }

    /** Signs with the smallest majority of the current keys. */
    public Certificate certify(BlockHeader header) {
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header.toByteString());
        for (int index = 0; index <= keys.size() / 2; index++) {
            certificate
                    .addSignaturesBuilder()
                    .setMemberIndex(index)
                    .setSignature(keys.get(index).signHeader(certificate.getHeader()));
        }
        return certificate.build();
    }

    /** Returns the slice of the blocks from {@code firstHeight} to {@code lastHeight}, inclusive. */
    public Slice buildSlice(String receiver, int firstHeight, int lastHeight) {
        List<OutgoingBatch> earlierBatches = blocks.subList(firstHeight - 1, lastHeight - 1).stream()
                .flatMap(block -> block.getOutgoingList().stream())
                .filter(batch -> batch.getReceiver().equals(receiver))
                .toList();
        return Slices.build(id, earlierBatches, receiver, blocks.get(lastHeight - 1), keyHistory);
    }

    private List<SigningKey> generateKeys(int count) {
        return Stream.generate(() -> SigningKey.generate(random)).limit(count).toList();
    }

    private static KeySet createKeySet(long epoch, List<SigningKey> keys) {
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        for (SigningKey key : keys) {
            keySet.addMembers(Member.newBuilder()
                    .setId("replica-" + keySet.getMembersCount())
                    .setPublicKey(key.getPublicKey()));
        }
        return keySet.build();
    }
}
