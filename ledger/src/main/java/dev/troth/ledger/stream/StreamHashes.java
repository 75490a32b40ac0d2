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
import java.util.List;

/** The hashes that tie a batch to its stream, and a stream to a block header. */
public final class StreamHashes {
    private StreamHashes() {}

    /**
     * A receiver learns this seed, so it must disclose neither the block's seed nor that of another batch.
     *
     * @param index of the batch among the block's batches for {@code receiver}
     */
    public static ByteString derivePrivateSeed(ByteString blockSaltSeed, String receiver, int index) {
        Hasher hasher = Hasher.getThreadInstance()
                .begin(index == 0 ? HashDomain.BATCH_SEED : HashDomain.NUMBERED_BATCH_SEED)
                .putWithLength(blockSaltSeed);
        if (index > 0) {
            hasher.putInt(index);
        }
        return hasher.put(ByteString.copyFromUtf8(receiver)).finish().substring(0, LeafHasher.SALT_SIZE);
    }

    /** No receiver has an empty id, and {@code sharedNumber} is positive, so no private batch has this seed. */
    public static ByteString deriveSharedSeed(ByteString blockSaltSeed, int sharedNumber) {
        return derivePrivateSeed(blockSaltSeed, "", sharedNumber);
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

    /** Returns the leaf that follows the heads if a stream has several batches. It keeps a block from lacking one. */
    static ByteString hashEarlierBatches(List<StreamHead> ends) {
        List<ByteString> hashes = ends.stream().map(StreamHashes::hashHead).toList();
        Hasher hasher = Hasher.getThreadInstance().begin(HashDomain.EARLIER_BATCHES);
        hashes.forEach(hasher::put);
        return hasher.finish();
    }

    static void verifyHead(StreamHead head, MerkleProof proof, BlockHeader header) throws VerificationException {
        if (!MerkleTree.computeRoot(hashHead(head), proof).equals(header.getStreamsRoot())) {
            throw new VerificationException(
                    "the messages do not hash to the streams_root at height " + header.getHeight());
        }
    }
}
