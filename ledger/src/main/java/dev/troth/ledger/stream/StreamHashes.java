package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.BatchDigest;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.MerkleProof;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.StreamHead;

/** The hashes that tie a batch to its stream, and a stream to a block header. */
public final class StreamHashes {
    private StreamHashes() {}

    /** A receiver learns this seed, so it must disclose neither the block's seed nor that of another receiver. */
    public static ByteString deriveBatchSeed(ByteString blockSaltSeed, String receiver) {
        return Hasher.getThreadInstance()
                .begin(HashDomain.BATCH_SEED)
                .putWithLength(blockSaltSeed)
                .put(ByteString.copyFromUtf8(receiver))
                .finish()
                .substring(0, LeafHasher.SALT_SIZE);
    }

    static BatchDigest createDigest(MessageBatch batch, ByteString messagesRoot) {
        return BatchDigest.newBuilder()
                .setMessageCount(batch.getMessageSizesCount())
                .setAcknowledgedCount(batch.getAcknowledgedCount())
                .setMessagesRoot(messagesRoot)
                .build();
    }

    /** Returns {@code head} advanced by one batch. */
    static StreamHead extend(StreamHead head, BatchDigest batch) {
        ByteString chainHash = Hasher.getThreadInstance()
                .begin(HashDomain.STREAM_CHAIN)
                .putWithLength(head.getChainHash())
                .putLong(head.getMessageCount())
                .putInt(batch.getMessageCount())
                .putLong(batch.getAcknowledgedCount())
                .put(batch.getMessagesRoot())
                .finish();
        return createHead(head.getReceiver(), head.getMessageCount() + batch.getMessageCount(), chainHash);
    }

    static StreamHead createHead(String receiver, long messageCount, ByteString chainHash) {
        return StreamHead.newBuilder()
                .setReceiver(receiver)
                .setMessageCount(messageCount)
                .setChainHash(chainHash)
                .build();
    }

    /** The leaf needs no salt of its own, because the chain hash covers salted messages. */
    static ByteString hashHead(StreamHead head) {
        return Hasher.getThreadInstance()
                .begin(HashDomain.STREAM_HEAD)
                .putLong(head.getMessageCount())
                .put(head.getChainHash())
                .put(head.getReceiverBytes())
                .finish();
    }

    static void verifyHead(StreamHead head, MerkleProof proof, BlockHeader header) throws VerificationException {
        if (!MerkleTree.computeRoot(hashHead(head), proof).equals(header.getStreamsRoot())) {
            throw new VerificationException(
                    "the messages do not hash to the streams_root at height " + header.getHeight());
        }
    }
}
