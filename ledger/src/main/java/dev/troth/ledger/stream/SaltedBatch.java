package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.StreamHead;

/**
 * Outgoing messages with their seed and their Merkle tree, which depend on no stream.
 *
 * @param sharedNumber the {@code shared_number} in the block, or 0 for a private batch
 * @param batch without an {@code acknowledged_count}
 */
record SaltedBatch(int sharedNumber, PackedBytes messages, MessageBatch batch, MerkleTree tree) {
    static SaltedBatch createPrivate(PackedBytes messages, ByteString blockSaltSeed, String receiver, int index) {
        return create(0, messages, StreamHashes.derivePrivateSeed(blockSaltSeed, receiver, index));
    }

    static SaltedBatch createShared(PackedBytes messages, ByteString blockSaltSeed, int sharedNumber) {
        return create(sharedNumber, messages, StreamHashes.deriveSharedSeed(blockSaltSeed, sharedNumber));
    }

    HashedBatch appendTo(StreamHead start, long acknowledgedCount) {
        return HashedBatch.create(
                start, batch.toBuilder().setAcknowledgedCount(acknowledgedCount).build(), messages, tree);
    }

    private static SaltedBatch create(int sharedNumber, PackedBytes messages, ByteString seed) {
        MessageBatch batch = Batches.setMessages(MessageBatch.newBuilder(), messages)
                .setSaltSeed(seed)
                .build();
        return new SaltedBatch(sharedNumber, messages, batch, new LeafHasher(seed).buildTree(messages));
    }
}
