package dev.troth.ledger.stream;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assembles slices from stored batches. It hashes no message. */
public final class Slices {
    private Slices() {}

    /**
     * Returns the slice that ends with {@code lastBlock}'s batches for {@code receiver}. A slice must not extend past the
     * last block of the key epoch in which it starts. Each receipt lists the batches from its own to the end of the
     * slice, so a slice should have at most a few hundred.
     *
     * @param earlierBatches the batches that directly precede those, in stream order
     * @param keyHistory the certificate that ends each key epoch of {@code sender}, from epoch 0
     */
    public static Slice build(
            String sender,
            List<OutgoingBatch> earlierBatches,
            String receiver,
            ArchivedBlock lastBlock,
            List<Certificate> keyHistory) {
        return build(
                sender,
                earlierBatches,
                receiver,
                new StreamHeads(lastBlock.getOutgoingList()),
                lastBlock.getCertificate(),
                keyHistory);
    }

    /** As above, with the last block's tree computed once for all of its receivers. */
    public static Slice build(
            String sender,
            List<OutgoingBatch> earlierBatches,
            String receiver,
            StreamHeads lastHeads,
            Certificate lastCertificate,
            List<Certificate> keyHistory) {
        int index = lastHeads.findStream(receiver);
        if (index < 0) {
            throw new InvariantViolation("the last block of a slice has no batch for receiver=" + receiver);
        }
        List<OutgoingBatch> batches = new ArrayList<>(earlierBatches);
        batches.addAll(lastHeads.getStreams().get(index));
        long sequence = batches.getFirst().getFirstSequence();
        Slice.Builder slice = Slice.newBuilder()
                .setSender(sender)
                .setReceiver(receiver)
                .setFirstSequence(sequence)
                .setPreviousHash(batches.getFirst().getPreviousHash())
                .setHeadProof(lastHeads.getProof(index))
                .setCertificate(lastCertificate);
        if (sequence == 0) {
            slice.addAllKeyHistory(selectKeyHistory(keyHistory, lastCertificate));
        }
        for (OutgoingBatch batch : batches) {
            if (batch.getFirstSequence() != sequence || !batch.getReceiver().equals(receiver)) {
                throw new InvariantViolation("a slice for receiver=" + receiver + " expects sequence=" + sequence
                        + ", found receiver=" + batch.getReceiver() + " sequence=" + batch.getFirstSequence());
            }
            slice.addBatches(batch.getBatch());
            sequence += batch.getBatch().getMessageSizesCount();
        }
        return slice.build();
    }

    /**
     * Returns one slice with the batches of both and only the second's certificate, or null if {@code second} does not
     * continue {@code first} within one key epoch. If an inbox accepts the two, it accepts the result in their place.
     */
    public static @Nullable Slice join(Slice first, Slice second) {
        if (second.getFirstSequence() != getEndSequence(first)
                || second.getKeyHistoryCount() > 0
                || mayEndEpoch(first)) {
            return null;
        }
        return first.toBuilder()
                .addAllBatches(second.getBatchesList())
                .setHeadProof(second.getHeadProof())
                .setCertificate(second.getCertificate())
                .build();
    }

    /** Returns the slices of {@code archived} that delivered messages, in order. */
    public static List<Slice> listAccepted(ArchivedBlock archived) {
        Block block = Protobufs.parseTrusted(Block.parser(), archived.getBlock(), "archived block");
        Set<Integer> rejectedIndexes = Set.copyOf(archived.getRejectedSliceIndexesList());
        return IntStream.range(0, block.getSlicesCount())
                .filter(index -> !rejectedIndexes.contains(index))
                .mapToObj(block::getSlices)
                .toList();
    }

    /** Returns the sequence number that follows the last message of {@code slice}. */
    public static long getEndSequence(Slice slice) {
        long sequence = slice.getFirstSequence();
        for (MessageBatch batch : slice.getBatchesList()) {
            sequence += batch.getMessageSizesCount();
        }
        return sequence;
    }

    /** Returns the prefix of {@code keyHistory} that leads to the epoch of {@code certificate}. */
    static List<Certificate> selectKeyHistory(List<Certificate> keyHistory, Certificate certificate) {
        BlockHeader header = Certificates.getTrustedHeader(certificate);
        if (header.getKeyEpoch() > keyHistory.size()) {
            throw new InvariantViolation("the key history of " + header.getOrganizationId() + " has "
                    + keyHistory.size() + " certificates, but keyEpoch=" + header.getKeyEpoch());
        }
        return keyHistory.subList(0, (int) header.getKeyEpoch());
    }

    private static boolean mayEndEpoch(Slice slice) {
        try {
            return Certificates.parseHeader(slice.getCertificate()).hasNextKeySet();
        } catch (VerificationException ignored) {
            return true;
        }
    }
}
