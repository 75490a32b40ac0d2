package dev.troth.ledger.hash;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.MerkleProof;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
    private static final ByteString SEED = ByteString.copyFromUtf8("seed");

    @Property(seed = "1", tries = 100)
    void matchesTheRecursiveDefinitionAndProvesEveryLeaf(@ForAll @IntRange(max = 70) int leafCount) throws Exception {
        List<ByteString> leaves = createLeaves(leafCount);
        LeafHasher hasher = new LeafHasher(SEED);
        MerkleTree tree = hasher.buildTree(leaves);

        List<ByteString> leafHashes = new ArrayList<>();
        for (int index = 0; index < leafCount; index++) {
            ByteString salt = hash(3, encodeInt(index / 2).concat(SEED)).substring(index % 2 * 16, index % 2 * 16 + 16);
            leafHashes.add(hash(0, salt.concat(leaves.get(index))));
            assertThat(hasher.getSalt(index)).isEqualTo(salt);
            ByteString leafHash = LeafHasher.hashDisclosedLeaf(salt, leaves.get(index));
            assertThat(MerkleTree.computeRoot(leafHash, tree.getProof(index))).isEqualTo(tree.getRoot());
        }
        assertThat(tree.getRoot()).isEqualTo(hash(2, encodeInt(leafCount).concat(hashSubtree(leafHashes))));
    }

    @Test
    void matchesTheRecursiveDefinitionIfSeveralThreadsHashTheLeaves() throws Exception {
        matchesTheRecursiveDefinitionAndProvesEveryLeaf(2 * LeafHasher.LEAVES_PER_TASK + 3);
    }

    @Test
    void bindsEachProofToItsIndexAndLeafCount() throws VerificationException {
        List<ByteString> leaves = createLeaves(7);
        LeafHasher hasher = new LeafHasher(SEED);
        MerkleTree tree = hasher.buildTree(leaves);
        for (int index = 0; index < leaves.size(); index++) {
            ByteString leafHash = LeafHasher.hashDisclosedLeaf(hasher.getSalt(index), leaves.get(index));
            for (int claimedCount = -1; claimedCount <= 16; claimedCount++) {
                for (int claimedIndex = -1; claimedIndex <= 16; claimedIndex++) {
                    MerkleProof proof = tree.getProof(index).toBuilder()
                            .setLeafIndex(claimedIndex)
                            .setLeafCount(claimedCount)
                            .build();
                    assertThat(isValid(leafHash, proof, tree)).isEqualTo(claimedIndex == index && claimedCount == 7);
                }
            }
        }
    }

    @Test
    void rejectsASaltThatTakesBytesFromTheData() {
        ByteString salt = new LeafHasher(SEED).getSalt(0).concat(ByteString.copyFromUtf8("x"));
        assertThatThrownBy(() -> LeafHasher.hashDisclosedLeaf(salt, ByteString.EMPTY))
                .hasMessage("salt has 17 bytes, expected 16");
    }

    private static boolean isValid(ByteString leafHash, MerkleProof proof, MerkleTree tree) {
        try {
            return MerkleTree.computeRoot(leafHash, proof).equals(tree.getRoot());
        } catch (VerificationException e) {
            return false;
        }
    }

    /** The sizes cross that of the hasher's buffer. */
    private static List<ByteString> createLeaves(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> ByteString.copyFromUtf8("x".repeat(index * 11)))
                .toList();
    }

    /** Each subtree but the last has the largest power of four that is less than the count. */
    private static ByteString hashSubtree(List<ByteString> hashes) {
        if (hashes.size() <= 1) {
            return hashes.isEmpty() ? Hashes.ZERO : hashes.getFirst();
        }
        int subtreeSize = 1;
        while (4 * subtreeSize < hashes.size()) {
            subtreeSize *= 4;
        }
        ByteString children = ByteString.EMPTY;
        for (int start = 0; start < hashes.size(); start += subtreeSize) {
            children =
                    children.concat(hashSubtree(hashes.subList(start, Math.min(start + subtreeSize, hashes.size()))));
        }
        return hash(1, children);
    }

    private static ByteString hash(int tag, ByteString data) {
        return Hashes.sha256(ByteString.copyFrom(new byte[] {(byte) tag}).concat(data));
    }

    private static ByteString encodeInt(int value) {
        return ByteString.copyFrom(ByteBuffer.allocate(4).putInt(value).array());
    }
}
