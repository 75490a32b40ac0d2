package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import java.util.List;

/** Hashes the leaves of one block's {@code events_root}. Not thread-safe. */
public final class EventHasher {
    private final LeafHasher leaves;

    public EventHasher(ByteString blockSaltSeed) {
        leaves = new LeafHasher(
                new Hasher().begin(HashDomain.EVENT_SEED).put(blockSaltSeed).finish());
    }

    public ByteString hashEvent(int indexInBlock, ByteString eventBytes) {
        return leaves.hashLeaf(indexInBlock, eventBytes);
    }

    public ByteString getSalt(int indexInBlock) {
        return leaves.getSalt(indexInBlock);
    }

    public MerkleTree buildTree(List<ByteString> events) {
        return leaves.buildTree(events);
    }
}
