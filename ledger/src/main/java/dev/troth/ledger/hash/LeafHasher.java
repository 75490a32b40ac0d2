package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.VerificationException;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Hashes the salted leaves of one tree. A proof discloses one leaf's salt and not the seed, so its sibling hashes cannot
 * be used to test guesses about other leaves. Not thread-safe.
 */
public final class LeafHasher {
    public static final int SALT_SIZE = 16;

    /** About half a millisecond, which is far more than waking a thread costs. */
    public static final int LEAVES_PER_TASK = 2_048;

    private final ByteString seed;

    // One hash yields the salts of two adjacent leaves.
    private final byte[] saltPair = new byte[2 * SALT_SIZE];
    private int saltPairIndex = -1;

    public LeafHasher(ByteString seed) {
        this.seed = seed;
    }

    /** Returns the leaf hash of {@code data} under a salt that a proof disclosed. */
    public static ByteString hashDisclosedLeaf(ByteString salt, ByteString data) throws VerificationException {
        // With a salt of any other size, a prover could move the boundary between the salt and the data.
        if (salt.size() != SALT_SIZE) {
            throw new VerificationException("salt has " + salt.size() + " bytes, expected " + SALT_SIZE);
        }
        return Hasher.getThreadInstance()
                .begin(HashDomain.SALTED_LEAF)
                .put(salt)
                .put(data)
                .finish();
    }

    public ByteString getSalt(int index) {
        return ByteString.copyFrom(saltPair, deriveSalt(Hasher.getThreadInstance(), index), SALT_SIZE);
    }

    public MerkleTree buildTree(List<ByteString> leaves) {
        return buildTree(leaves.size(), (hasher, index) -> hasher.put(leaves.get(index)));
    }

    public MerkleTree buildTree(PackedBytes leaves) {
        return buildTree(
                leaves.size(),
                (hasher, index) -> hasher.put(leaves.getArray(), leaves.getOffset(index), leaves.getLength(index)));
    }

    private MerkleTree buildTree(int leafCount, ObjIntConsumer<Hasher> putLeaf) {
        byte[] nodes = MerkleTree.allocateNodes(leafCount);
        if (leafCount < 2 * LEAVES_PER_TASK) {
            hashLeaves(0, leafCount, putLeaf, nodes);
        } else {
            IntStream.range(0, Math.ceilDiv(leafCount, LEAVES_PER_TASK))
                    .parallel()
                    .forEach(task -> new LeafHasher(seed)
                            .hashLeaves(
                                    task * LEAVES_PER_TASK,
                                    Math.min(leafCount, (task + 1) * LEAVES_PER_TASK),
                                    putLeaf,
                                    nodes));
        }
        return new MerkleTree(nodes, leafCount, Hasher.getThreadInstance());
    }

    private void hashLeaves(int startIndex, int endIndex, ObjIntConsumer<Hasher> putLeaf, byte[] nodes) {
        Hasher hasher = Hasher.getThreadInstance();
        for (int index = startIndex; index < endIndex; index++) {
            putLeaf.accept(beginLeaf(hasher, index), index);
            hasher.finish(nodes, index * Hashes.SIZE);
        }
    }

    private Hasher beginLeaf(Hasher hasher, int index) {
        int saltOffset = deriveSalt(hasher, index);
        return hasher.begin(HashDomain.SALTED_LEAF).put(saltPair, saltOffset, SALT_SIZE);
    }

    /** Returns the offset in {@code saltPair} of the salt of leaf {@code index}. */
    private int deriveSalt(Hasher hasher, int index) {
        if (saltPairIndex != index / 2) {
            saltPairIndex = index / 2;
            hasher.begin(HashDomain.SALT).putInt(saltPairIndex).put(seed).finish(saltPair, 0);
        }
        return (index % 2) * SALT_SIZE;
    }
}
