package dev.troth.core.machine;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** Signs receipts for a {@link TestFederation}, whose blocks have no certificates. Each organization has one key in epoch 0. */
final class TestReceipts {
    private static final Map<String, SigningKey> KEYS = new ConcurrentHashMap<>();

    private TestReceipts() {}

    static Federation addKeys(Federation federation) {
        Federation.Builder result = federation.toBuilder();
        result.getOrganizationsBuilderList()
                .forEach(organization -> organization
                        .getKeySetBuilder()
                        .addMembers(Member.newBuilder()
                                .setId("replica")
                                .setPublicKey(getKey(organization.getId()).getPublicKey())));
        return result.build();
    }

    /** Returns a serialized Receipt. */
    static ByteString createReceipt(String senderId, String receiverId, StreamMessage message) {
        return createReceipt(senderId, receiverId, message, List.of());
    }

    /** As above, signed in the epoch that follows {@code keyHistory}. */
    static ByteString createReceipt(
            String senderId, String receiverId, StreamMessage message, List<Certificate> keyHistory) {
        var outgoing =
                new OutgoingMessages(receiverId, 0, PackedBytes.copyOf(List.of(message.toByteString())), 0, true);
        Outbox.Extension extension = Outbox.create(senderId, List.of()).append(List.of(outgoing), Hashes.ZERO);
        Certificate certificate = createCertificate(
                senderId,
                keyHistory,
                BlockHeader.newBuilder().setStreamsRoot(extension.getHeads().getRoot()));
        ArchivedBlock block = ArchivedBlock.newBuilder()
                .setCertificate(certificate)
                .addAllOutgoing(extension.getHeads().getBatches())
                .build();
        return BlockProofs.fromSentBatch(block, receiverId, _ -> keyHistory)
                .getReceipt(MessageLocation.newBuilder().setSender(senderId).build())
                .toByteString();
    }

    /** Returns a key history in which each of {@code keySetNames} determines the keys of one epoch, from epoch 1. */
    static List<Certificate> createKeyHistory(String organizationId, String... keySetNames) {
        List<Certificate> keyHistory = new ArrayList<>();
        for (String name : keySetNames) {
            KeySet.Builder keySet = KeySet.newBuilder().setEpoch(keyHistory.size() + 1L);
            for (int index = 0; index < KeySets.MIN_MEMBER_COUNT; index++) {
                keySet.addMembersBuilder()
                        .setId(name + index)
                        .setPublicKey(getKey(name + index).getPublicKey());
            }
            keyHistory.add(createCertificate(
                    organizationId, keyHistory, BlockHeader.newBuilder().setNextKeySet(keySet)));
        }
        return keyHistory;
    }

    /** Certifies the first block of the epoch that follows {@code keyHistory}. */
    private static Certificate createCertificate(
            String organizationId, List<Certificate> keyHistory, BlockHeader.Builder fields) {
        ByteString header = fields.setFederationId("test")
                .setOrganizationId(organizationId)
                .setKeyEpoch(keyHistory.size())
                .setHeight(keyHistory.size() + 1L)
                .build()
                .toByteString();
        List<String> keyNames = keyHistory.isEmpty()
                ? List.of(organizationId)
                : Certificates.getTrustedHeader(keyHistory.getLast()).getNextKeySet().getMembersList().stream()
                        .map(Member::getId)
                        .toList();
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        for (int index = 0; index < keyNames.size(); index++) {
            certificate
                    .addSignaturesBuilder()
                    .setMemberIndex(index)
                    .setSignature(getKey(keyNames.get(index)).signHeader(header));
        }
        return certificate.build();
    }

    private static SigningKey getKey(String name) {
        return KEYS.computeIfAbsent(name, id -> SigningKey.generate(new SplittableRandom(id.hashCode())));
    }
}
