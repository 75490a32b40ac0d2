package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.proto.MerkleProof;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamHead;
import java.util.ArrayList;
import java.util.List;

/** The batches that one block adds to its streams, with the tree under its {@code streams_root}. Immutable. */
public final class StreamHeads {
    private final List<OutgoingBatch> batches;
    private final List<List<OutgoingBatch>> streams;
    private final MerkleTree tree;

    /** Takes batches ascending by receiver, those of one receiver in stream order, and trusts their {@code messages_root}. */
    public StreamHeads(List<OutgoingBatch> batches) {
        this.batches = List.copyOf(batches);
        this.streams = groupByReceiver(this.batches);
        List<ByteString> leaves = new ArrayList<>(streams.size() + 1);
        List<StreamHead> earlierEnds = new ArrayList<>();
        for (List<OutgoingBatch> stream : streams) {
            stream.subList(0, stream.size() - 1).forEach(batch -> earlierEnds.add(getEnd(batch)));
            leaves.add(StreamHashes.hashHead(getEnd(stream.getLast())));
        }
        if (!earlierEnds.isEmpty()) {
            leaves.add(StreamHashes.hashEarlierBatches(earlierEnds));
        }
        this.tree = MerkleTree.build(leaves, leaf -> leaf);
    }

    /** Splits a block's batches into the non-empty lists of each receiver. */
    public static List<List<OutgoingBatch>> groupByReceiver(List<OutgoingBatch> batches) {
        List<List<OutgoingBatch>> streams = new ArrayList<>(batches.size());
        int start = 0;
        for (int end = 1; end <= batches.size(); end++) {
            if (end == batches.size()
                    || !batches.get(end).getReceiver().equals(batches.get(start).getReceiver())) {
                streams.add(batches.subList(start, end));
                start = end;
            }
        }
        return streams;
    }

    public ByteString getRoot() {
        return tree.getRoot();
    }

    public List<OutgoingBatch> getBatches() {
        return batches;
    }

    /** Returns the batches of each extended stream, ascending by receiver. A slice holds all of a stream's, or none. */
    public List<List<OutgoingBatch>> getStreams() {
        return streams;
    }

    /** Returns the index in {@link #getStreams} of the stream to {@code receiver}, or -1. */
    int findStream(String receiver) {
        for (int index = 0; index < streams.size(); index++) {
            if (streams.get(index).getFirst().getReceiver().equals(receiver)) {
                return index;
            }
        }
        return -1;
    }

    MerkleProof getProof(int streamIndex) {
        return tree.getProof(streamIndex);
    }

    private static StreamHead getEnd(OutgoingBatch batch) {
        return StreamHashes.extend(
                StreamHashes.createHead(batch.getReceiver(), batch.getFirstSequence(), batch.getPreviousHash()),
                StreamHashes.createDigest(batch.getBatch(), batch.getMessagesRoot()));
    }
}
