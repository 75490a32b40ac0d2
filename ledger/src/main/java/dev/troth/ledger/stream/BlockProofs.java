package dev.troth.ledger.stream;

import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.MessageProof;
import dev.troth.proto.Receipt;
import dev.troth.proto.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Receipts for the messages that one block delivered, those from the organization to itself included. A location that
 * the block did not deliver throws {@link IllegalArgumentException}. Thread-safe.
 */
public final class BlockProofs {
    private record ProvenBatch(HashedBatch hashed, LeafHasher salts, BatchProof proof) {
        synchronized MessageProof getMessageProof(long sequence) {
            int index = (int) (sequence - proof.getFirstSequence());
            return MessageProof.newBuilder()
                    .setMessage(hashed.messages().get(index))
                    .setSalt(salts.getSalt(index))
                    .setProof(hashed.tree().getProof(index))
                    .build();
        }
    }

    private final List<HashedSlice> slices;
    private final Function<String, List<Certificate>> keyHistoryOfOrganization;

    /** The batches that were asked for, by sender and first sequence number. */
    private final Map<String, NavigableMap<Long, ProvenBatch>> provenBatches = new HashMap<>();

    private BlockProofs(List<HashedSlice> accepted, Function<String, List<Certificate>> keyHistoryOfOrganization) {
        this.slices = new ArrayList<>(accepted);
        this.keyHistoryOfOrganization = keyHistoryOfOrganization;
    }

    /**
     * Reuses the trees that verifying and sealing the block computed.
     *
     * @param keyHistoryOfOrganization the certificates that end the key epochs of an organization, this one included, as
     *     of this block or any later one
     */
    public static BlockProofs create(
            List<HashedSlice> accepted,
            Outbox.Extension outgoing,
            Certificate certificate,
            Function<String, List<Certificate>> keyHistoryOfOrganization) {
        BlockProofs proofs = new BlockProofs(accepted, keyHistoryOfOrganization);
        proofs.addSentBatches(getSignerId(certificate), outgoing.getHeads(), outgoing.ownBatches, certificate);
        return proofs;
    }

    /** Hashes only the slices that receipts are asked of. */
    public static BlockProofs fromArchive(
            ArchivedBlock archived, Function<String, List<Certificate>> keyHistoryOfOrganization) {
        List<HashedSlice> accepted = Slices.listAccepted(archived).stream()
                .map(slice -> new HashedSlice(slice, null))
                .toList();
        BlockProofs proofs = new BlockProofs(accepted, keyHistoryOfOrganization);
        proofs.addSentBatches(
                getSignerId(archived.getCertificate()),
                new StreamHeads(archived.getOutgoingList()),
                null,
                archived.getCertificate());
        return proofs;
    }

    /** Proves the messages that the block sent to {@code receiver}, in place of those that it delivered. */
    public static BlockProofs fromSentBatch(
            ArchivedBlock archived, String receiver, Function<String, List<Certificate>> keyHistoryOfOrganization) {
        BlockProofs proofs = new BlockProofs(List.of(), keyHistoryOfOrganization);
        proofs.addSentBatches(receiver, new StreamHeads(archived.getOutgoingList()), null, archived.getCertificate());
        return proofs;
    }

    public MessageProof getMessageProof(MessageLocation location) {
        return getBatch(location).getMessageProof(location.getSequence());
    }

    /** Returns the same instance for all messages of one batch. */
    public BatchProof getBatchProof(MessageLocation location) {
        return getBatch(location).proof();
    }

    public Receipt getReceipt(MessageLocation location) {
        ProvenBatch batch = getBatch(location);
        return Receipt.newBuilder()
                .setMessage(batch.getMessageProof(location.getSequence()))
                .setBatch(batch.proof())
                .build();
    }

    private void addSentBatches(
            String receiver, StreamHeads heads, @Nullable List<HashedBatch> hashed, Certificate certificate) {
        if (heads.findStream(receiver) >= 0) {
            Slice slice = Slices.build(
                    getSignerId(certificate), List.of(), receiver, heads, certificate, getKeyHistory(certificate));
            slices.add(new HashedSlice(slice, hashed));
        }
    }

    private static String getSignerId(Certificate certificate) {
        return Certificates.getTrustedHeader(certificate).getOrganizationId();
    }

    private synchronized ProvenBatch getBatch(MessageLocation location) {
        NavigableMap<Long, ProvenBatch> batches =
                provenBatches.computeIfAbsent(location.getSender(), ignored -> new TreeMap<>());
        Map.Entry<Long, ProvenBatch> entry = batches.floorEntry(location.getSequence());
        if (entry != null
                && location.getSequence() < entry.getValue().hashed().end().getMessageCount()) {
            return entry.getValue();
        }
        for (HashedSlice slice : slices) {
            if (slice.getSlice().getSender().equals(location.getSender())
                    && slice.containsSequence(location.getSequence())) {
                ProvenBatch batch = proveBatch(slice, location.getSequence());
                batches.put(batch.proof().getFirstSequence(), batch);
                return batch;
            }
        }
        throw new IllegalArgumentException("the block did not deliver sequence=" + location.getSequence()
                + " from sender=" + location.getSender());
    }

    private ProvenBatch proveBatch(HashedSlice hashedSlice, long sequence) {
        Slice slice = hashedSlice.getSlice();
        List<HashedBatch> remaining = hashedSlice.getBatches().stream()
                .filter(batch -> batch.end().getMessageCount() > sequence)
                .toList();
        HashedBatch first = remaining.getFirst();
        BatchProof.Builder proof = BatchProof.newBuilder()
                .setReceiver(slice.getReceiver())
                .setFirstSequence(first.start().getMessageCount())
                .setPreviousHash(first.start().getChainHash())
                .setHeadProof(slice.getHeadProof())
                .setCertificate(Certificates.copyWithoutLink(slice.getCertificate()))
                .addAllKeyHistory(getKeyHistory(slice.getCertificate()));
        remaining.forEach(batch -> proof.addBatches(batch.digest()));
        return new ProvenBatch(first, new LeafHasher(first.batch().getSaltSeed()), proof.build());
    }

    /** Skips the lookup for epoch 0, because without a state store it costs a scan of the archive. */
    private List<Certificate> getKeyHistory(Certificate certificate) {
        BlockHeader header = Certificates.getTrustedHeader(certificate);
        return header.getKeyEpoch() == 0
                ? List.of()
                : Slices.selectKeyHistory(keyHistoryOfOrganization.apply(header.getOrganizationId()), certificate);
    }
}
