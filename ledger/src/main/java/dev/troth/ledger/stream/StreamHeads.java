package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.MerkleProof;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamHead;
import java.util.List;

/** The batches that one block adds to its streams, with the tree under its {@code streams_root}. Immutable. */
public final class StreamHeads {
    private final List<OutgoingBatch> batches;
    private final MerkleTree tree;

    /** Takes batches in ascending order of receiver, and trusts their {@code messages_root}. */
    public StreamHeads(List<OutgoingBatch> batches) {
        this.batches = List.copyOf(batches);
        this.tree = MerkleTree.build(batches, batch -> StreamHashes.hashHead(getEnd(batch)));
    }

    public ByteString getRoot() {
        return tree.getRoot();
    }

    public List<OutgoingBatch> getBatches() {
        return batches;
    }

    /** Returns the index of the batch for {@code receiver}, or -1. */
    int findBatch(String receiver) {
        for (int index = 0; index < batches.size(); index++) {
            if (batches.get(index).getReceiver().equals(receiver)) {
                return index;
            }
        }
        return -1;
    }

    MerkleProof getProof(int batchIndex) {
        return tree.getProof(batchIndex);
    }

    private static StreamHead getEnd(OutgoingBatch batch) {
        return StreamHashes.extend(
                StreamHashes.createHead(batch.getReceiver(), batch.getFirstSequence(), batch.getPreviousHash()),
                StreamHashes.createDigest(batch.getBatch(), batch.getMessagesRoot()));
    }
}
