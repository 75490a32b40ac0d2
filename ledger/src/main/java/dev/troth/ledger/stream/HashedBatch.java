package dev.troth.ledger.stream;

import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.BatchDigest;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.StreamHead;

/**
 * A batch with its Merkle tree.
 *
 * @param start the stream's head before this batch
 * @param end the stream's head after this batch
 */
record HashedBatch(MessageBatch batch, MerkleTree tree, BatchDigest digest, StreamHead start, StreamHead end) {
    static HashedBatch compute(StreamHead start, MessageBatch batch) {
        MerkleTree tree = new LeafHasher(batch.getSaltSeed()).buildTree(batch.getMessagesList());
        BatchDigest digest = StreamHashes.createDigest(batch, tree.getRoot());
        return new HashedBatch(batch, tree, digest, start, StreamHashes.extend(start, digest));
    }
}
