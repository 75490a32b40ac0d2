package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.MerkleProof;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * An immutable Merkle tree. The root also covers the leaf count, so a proof authenticates its leaf's index.
 */
public final class MerkleTree {
    /** SHA-256 takes three compressions for four hashes and two for two, so this halves the cost of a binary tree's nodes. */
    private static final int ARITY = 4;

    /** Every level from the leaves up. A node that is alone in its group is repeated, unhashed, in the next level. */
    private final byte[] nodes;

    private final int leafCount;
    private final ByteString root;

    /** Takes the result of {@link #allocateNodes}, with the leaf hashes filled in. */
    MerkleTree(byte[] nodes, int leafCount, Hasher hasher) {
        this.nodes = nodes;
        this.leafCount = leafCount;
        int source = 0;
        int target = leafCount * Hashes.SIZE;
        for (int width = leafCount; width > 1; width = Math.ceilDiv(width, ARITY)) {
            for (int index = 0; index < width; index += ARITY) {
                int groupBytes = getGroupSize(index, width) * Hashes.SIZE;
                if (groupBytes == Hashes.SIZE) {
                    System.arraycopy(nodes, source, nodes, target, Hashes.SIZE);
                } else {
                    hasher.begin(HashDomain.TREE_NODE)
                            .put(nodes, source, groupBytes)
                            .finish(nodes, target);
                }
                source += groupBytes;
                target += Hashes.SIZE;
            }
        }
        this.root = hashRoot(hasher, leafCount, nodes, source);
    }

    public static <T> MerkleTree build(List<T> leaves, Function<T, ByteString> getLeafHash) {
        byte[] nodes = allocateNodes(leaves.size());
        for (int index = 0; index < leaves.size(); index++) {
            getLeafHash.apply(leaves.get(index)).copyTo(nodes, index * Hashes.SIZE);
        }
        return new MerkleTree(nodes, leaves.size(), Hasher.getThreadInstance());
    }

    /** Returns the root that {@code proof} leads to from {@code leafHash}. The caller compares it with a trusted root. */
    public static ByteString computeRoot(ByteString leafHash, MerkleProof proof) throws VerificationException {
        int index = proof.getLeafIndex();
        int leafCount = proof.getLeafCount();
        if (index < 0 || index >= leafCount) {
            throw new VerificationException("Merkle proof has leaf_index=" + Integer.toUnsignedString(index)
                    + " and leaf_count=" + Integer.toUnsignedString(leafCount));
        }
        byte[] path = proof.getPath().toByteArray();
        int expectedSize = getPathSize(index, leafCount);
        if (path.length != expectedSize) {
            throw new VerificationException("Merkle path has " + path.length + " bytes, expected " + expectedSize);
        }
        Hasher hasher = Hasher.getThreadInstance();
        byte[] node = leafHash.toByteArray();
        int offset = 0;
        for (int width = leafCount; width > 1; width = Math.ceilDiv(width, ARITY), index /= ARITY) {
            int siblingBytes = (getGroupSize(index, width) - 1) * Hashes.SIZE;
            int leftBytes = index % ARITY * Hashes.SIZE;
            if (siblingBytes > 0) {
                hasher.begin(HashDomain.TREE_NODE)
                        .put(path, offset, leftBytes)
                        .put(node, 0, Hashes.SIZE)
                        .put(path, offset + leftBytes, siblingBytes - leftBytes)
                        .finish(node, 0);
                offset += siblingBytes;
            }
        }
        return hashRoot(hasher, leafCount, node, 0);
    }

    public ByteString getRoot() {
        return root;
    }

    public MerkleProof getProof(int leafIndex) {
        byte[] path = new byte[getPathSize(Objects.checkIndex(leafIndex, leafCount), leafCount)];
        int offset = 0;
        int levelStart = 0;
        for (int width = leafCount, index = leafIndex; width > 1; width = Math.ceilDiv(width, ARITY), index /= ARITY) {
            int siblingBytes = (getGroupSize(index, width) - 1) * Hashes.SIZE;
            int leftBytes = index % ARITY * Hashes.SIZE;
            int nodeStart = (levelStart + index) * Hashes.SIZE;
            System.arraycopy(nodes, nodeStart - leftBytes, path, offset, leftBytes);
            System.arraycopy(nodes, nodeStart + Hashes.SIZE, path, offset + leftBytes, siblingBytes - leftBytes);
            offset += siblingBytes;
            levelStart += width;
        }
        return MerkleProof.newBuilder()
                .setLeafIndex(leafIndex)
                .setLeafCount(leafCount)
                .setPath(UnsafeByteOperations.unsafeWrap(path))
                .build();
    }

    /** An empty tree has one node of zero bytes. */
    static byte[] allocateNodes(int leafCount) {
        int nodeCount = 1;
        for (int width = leafCount; width > 1; width = Math.ceilDiv(width, ARITY)) {
            nodeCount += width;
        }
        return new byte[Math.multiplyExact(nodeCount, Hashes.SIZE)];
    }

    private static int getPathSize(int leafIndex, int leafCount) {
        int size = 0;
        for (int width = leafCount, index = leafIndex; width > 1; width = Math.ceilDiv(width, ARITY), index /= ARITY) {
            size += (getGroupSize(index, width) - 1) * Hashes.SIZE;
        }
        return size;
    }

    /** Returns how many nodes share a parent with node {@code index} of a level of {@code width}, itself included. */
    private static int getGroupSize(int index, int width) {
        return Math.min(ARITY, width - (index - index % ARITY));
    }

    private static ByteString hashRoot(Hasher hasher, int leafCount, byte[] nodes, int topOffset) {
        return hasher.begin(HashDomain.TREE_ROOT)
                .putInt(leafCount)
                .put(nodes, topOffset, Hashes.SIZE)
                .finish();
    }
}
