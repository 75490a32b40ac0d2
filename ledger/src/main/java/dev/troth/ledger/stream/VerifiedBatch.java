package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.proto.BatchDigest;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Federation;
import dev.troth.proto.MessageProof;
import dev.troth.proto.StreamHead;
import dev.troth.proto.StreamMessage;

/** A verified {@link BatchProof}. Each of its messages then costs only a Merkle path. Immutable. */
public final class VerifiedBatch {
    private final BatchProof proof;
    private final BlockHeader header;

    private VerifiedBatch(BatchProof proof, BlockHeader header) {
        this.proof = proof;
        this.header = header;
    }

    /** Verifies {@code proof} with the key history that it carries. */
    public static VerifiedBatch verify(Federation federation, BatchProof proof) throws VerificationException {
        BlockHeader header = Certificates.parseHeader(proof.getCertificate());
        if (header.getKeyEpoch() != proof.getKeyHistoryCount()) {
            throw new VerificationException("key_history has " + proof.getKeyHistoryCount()
                    + " certificates, but key_epoch is " + header.getKeyEpoch());
        }
        return verify(KeyHistory.verify(federation, header.getOrganizationId(), proof.getKeyHistoryList()), proof);
    }

    /** Verifies {@code proof} with the sender's keys, and ignores its {@code key_history}. */
    public static VerifiedBatch verify(KeyHistory senderKeys, BatchProof proof) throws VerificationException {
        if (proof.getBatchesCount() == 0) {
            throw new VerificationException("the batch proof lists no batch");
        }
        BlockHeader header = senderKeys.verifyCertificate(proof.getCertificate());
        StreamHead head =
                StreamHashes.createHead(proof.getReceiver(), proof.getFirstSequence(), proof.getPreviousHash());
        for (BatchDigest digest : proof.getBatchesList()) {
            head = StreamHashes.extend(head, digest);
        }
        StreamHashes.verifyHead(head, proof.getHeadProof(), header);
        return new VerifiedBatch(proof, header);
    }

    public VerifiedMessage verifyMessage(MessageProof message) throws VerificationException {
        BatchDigest digest = proof.getBatches(0);
        ByteString leafHash = LeafHasher.hashDisclosedLeaf(message.getSalt(), message.getMessage());
        if (message.getProof().getLeafCount() != digest.getMessageCount()
                || !MerkleTree.computeRoot(leafHash, message.getProof()).equals(digest.getMessagesRoot())) {
            throw new VerificationException("the message does not hash to the messages_root of its batch");
        }
        return new VerifiedMessage(
                header.getOrganizationId(),
                proof.getReceiver(),
                proof.getFirstSequence() + message.getProof().getLeafIndex(),
                header,
                Protobufs.parse(StreamMessage.parser(), message.getMessage(), "the certified message"));
    }
}
