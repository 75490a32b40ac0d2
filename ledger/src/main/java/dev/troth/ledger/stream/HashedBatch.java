package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.BatchDigest;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.StreamHead;

/**
 * A batch with its Merkle tree.
 *
 * @param messages those of {@code batch}
 * @param start the stream's head before this batch
 * @param end the stream's head after this batch
 */
record HashedBatch(
        MessageBatch batch,
        PackedBytes messages,
        MerkleTree tree,
        BatchDigest digest,
        StreamHead start,
        StreamHead end) {
    static HashedBatch compute(StreamHead start, MessageBatch batch, PackedBytes messages) {
        return create(start, batch, messages, new LeafHasher(batch.getSaltSeed()).buildTree(messages));
    }

    static HashedBatch create(StreamHead start, MessageBatch batch, PackedBytes messages, MerkleTree tree) {
        BatchDigest digest = StreamHashes.createDigest(batch, tree.getRoot());
        return new HashedBatch(batch, messages, tree, digest, start, StreamHashes.extend(start, digest));
    }
}
