package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.MerkleProof;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * An immutable Merkle tree with the shape of RFC 6962. Unlike there, the root also covers the leaf count, so a proof
 * authenticates its leaf's index.
 */
public final class MerkleTree {
    /** Every level from the leaves up. The last node of an odd level is repeated, unhashed, in the next level. */
    private final byte[] nodes;

    private final int leafCount;
    private final ByteString root;

    /** Takes the result of {@link #allocateNodes}, with the leaf hashes filled in. */
    MerkleTree(byte[] nodes, int leafCount, Hasher hasher) {
        this.nodes = nodes;
        this.leafCount = leafCount;
        int source = 0;
        int target = leafCount * Hashes.SIZE;
        for (int width = leafCount; width > 1; width = (width + 1) / 2) {
            for (int pair = 0; pair < width / 2; pair++) {
                hasher.begin(HashDomain.TREE_NODE)
                        .put(nodes, source, 2 * Hashes.SIZE)
                        .finish(nodes, target);
                source += 2 * Hashes.SIZE;
                target += Hashes.SIZE;
            }
            if (width % 2 == 1) {
                System.arraycopy(nodes, source, nodes, target, Hashes.SIZE);
                source += Hashes.SIZE;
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
        return new MerkleTree(nodes, leaves.size(), new Hasher());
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
        Hasher hasher = new Hasher();
        byte[] node = leafHash.toByteArray();
        int offset = 0;
        for (int last = leafCount - 1; last > 0; last /= 2, index /= 2) {
            if ((index ^ 1) <= last) {
                hasher.begin(HashDomain.TREE_NODE);
                if (index % 2 == 0) {
                    hasher.put(node, 0, Hashes.SIZE).put(path, offset, Hashes.SIZE);
                } else {
                    hasher.put(path, offset, Hashes.SIZE).put(node, 0, Hashes.SIZE);
                }
                hasher.finish(node, 0);
                offset += Hashes.SIZE;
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
        for (int last = leafCount - 1, index = leafIndex; last > 0; last /= 2, index /= 2) {
            int sibling = index ^ 1;
            if (sibling <= last) {
                System.arraycopy(nodes, (levelStart + sibling) * Hashes.SIZE, path, offset, Hashes.SIZE);
                offset += Hashes.SIZE;
            }
            levelStart += last + 1;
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
        for (int width = leafCount; width > 1; width = (width + 1) / 2) {
            nodeCount += width;
        }
        return new byte[Math.multiplyExact(nodeCount, Hashes.SIZE)];
    }

    private static int getPathSize(int leafIndex, int leafCount) {
        int size = 0;
        for (int last = leafCount - 1, index = leafIndex; last > 0; last /= 2, index /= 2) {
            if ((index ^ 1) <= last) {
                size += Hashes.SIZE;
            }
        }
        return size;
    }

    private static ByteString hashRoot(Hasher hasher, int leafCount, byte[] nodes, int topOffset) {
        return hasher.begin(HashDomain.TREE_ROOT)
                .putInt(leafCount)
                .put(nodes, topOffset, Hashes.SIZE)
                .finish();
    }
}
