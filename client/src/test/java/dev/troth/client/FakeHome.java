package dev.troth.client;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Organization;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.Receipt;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The keys of org-01, which certifies any message about its round {@code peak}. */
final class FakeHome {
    private static final String HOME = "org-01";

    private final Random random = new Random(1);
    private final List<SigningKey> keys =
            Stream.generate(() -> SigningKey.generate(random)).limit(3).toList();

    Receipt certify(PledgeAnswer answer) {
        return certify(StreamMessage.newBuilder().setPledgeAnswer(answer));
    }

    Receipt certify(StreamMessage.Builder message) {
        ByteString bytes = message.setRoundName("peak").build().toByteString();
        StreamHeads heads = Outbox.create(HOME, List.of())
                .append(
                        List.of(new OutgoingMessages(HOME, 0, PackedBytes.copyOf(List.of(bytes)), 0, true)),
                        Hashes.ZERO)
                .getHeads();
        var certificate = Certificate.newBuilder()
                .setHeader(BlockHeader.newBuilder()
                        .setFederationId("grid")
                        .setOrganizationId(HOME)
                        .setHeight(1)
                        .setStreamsRoot(heads.getRoot())
                        .build()
                        .toByteString());
        for (SigningKey key : keys) {
            certificate.addSignatures(ReplicaSignature.newBuilder()
                    .setMemberIndex(certificate.getSignaturesCount())
                    .setSignature(key.signHeader(certificate.getHeader())));
        }
        ArchivedBlock block = ArchivedBlock.newBuilder()
                .setCertificate(certificate)
                .addAllOutgoing(heads.getBatches())
                .build();
        return BlockProofs.fromArchive(block, _ -> List.of())
                .getReceipt(MessageLocation.newBuilder()
                        .setSender(HOME)
                        .setHeight(1)
                        .build());
    }

    Federation createFederation() {
        var keySet = KeySet.newBuilder();
        for (SigningKey key : keys) {
            keySet.addMembers(Member.newBuilder()
                    .setId("replica-" + keySet.getMembersCount())
                    .setPublicKey(key.getPublicKey()));
        }
        return Federation.newBuilder()
                .setId("grid")
                .addOrganizations(Organization.newBuilder().setId(HOME).setKeySet(keySet))
                .build();
    }
}
