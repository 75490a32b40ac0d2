package dev.troth.core.machine;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** Signs receipts for a {@link TestFederation}, whose blocks have no certificates. Each organization has one key. */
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
        var outgoing =
                new OutgoingMessages(receiverId, 0, PackedBytes.copyOf(List.of(message.toByteString())), 0, true);
        Outbox.Extension extension = Outbox.create(senderId, List.of()).append(List.of(outgoing), Hashes.ZERO);
        ByteString header = BlockHeader.newBuilder()
                .setFederationId("test")
                .setOrganizationId(senderId)
                .setHeight(1)
                .setStreamsRoot(extension.getHeads().getRoot())
                .build()
                .toByteString();
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        certificate.addSignaturesBuilder().setSignature(getKey(senderId).signHeader(header));
        ArchivedBlock block = ArchivedBlock.newBuilder()
                .setCertificate(certificate)
                .addAllOutgoing(extension.getHeads().getBatches())
                .build();
        return BlockProofs.fromSentBatch(block, receiverId, _ -> List.of())
                .getReceipt(MessageLocation.newBuilder().setSender(senderId).build())
                .toByteString();
    }

    private static SigningKey getKey(String organizationId) {
        return KEYS.computeIfAbsent(organizationId, id -> SigningKey.generate(new SplittableRandom(id.hashCode())));
    }
}
