package dev.troth.audit.participant;

import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleKeys;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BundleBatch;
import dev.troth.proto.Certificate;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.ParticipantBundle;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Streams a participant's bundle. It takes the participant's blocks in height order, and may be given unrelated ones. */
public final class ParticipantBundleWriter {
    private final String roundId;
    private final String homeId;
    private final Function<String, List<Certificate>> getKeyHistory;
    private final OutputStream output;
    private final BundleKeys.Collector keys = new BundleKeys.Collector();
    private final Map<String, Long> lastSequenceBySender = new HashMap<>();

    /** The participant has retired the home after the outcome. A bundle could not show that it discards later messages. */
    private boolean omitsHomeMessages;

    public ParticipantBundleWriter(
            String roundId,
            String participantId,
            Function<String, List<Certificate>> getKeyHistory,
            OutputStream output)
            throws IOException {
        this.roundId = roundId;
        this.homeId = Identifiers.getOrganizationId(roundId);
        this.getKeyHistory = getKeyHistory;
        this.output = output;
        // Concatenated messages parse as one, and the parts are written in field order, so the result is canonical.
        BundleFormat.PARTICIPANT_FIRST_LINE.writeTo(output);
        ParticipantBundle.newBuilder()
                .setRoundId(roundId)
                .setParticipantId(participantId)
                .build()
                .writeTo(output);
    }

    /** Writes the round's messages in {@code block}. */
    public void addBlock(ArchivedBlock block) throws IOException {
        Map<String, BlockProofs> proofsBySender = new HashMap<>();
        Map<BatchProof, BundleBatch.Builder> batches = new LinkedHashMap<>();
        for (BlockMessages.Entry entry : BlockMessages.listEntries(block, homeId::equals)) {
            MessageLocation location = entry.location();
            if (entry.roundId().equals(roundId)
                    && BlockMessages.Direction.of(entry.message()) == BlockMessages.Direction.TO_SELF) {
                addMessage(batches, BlockProofs.fromArchive(block, getKeyHistory), location);
                omitsHomeMessages |= entry.message().getAbandoned().getOutcomeKnown();
            } else if (entry.roundId().equals(roundId)
                    && !(omitsHomeMessages && location.getSender().equals(homeId))
                    && location.getSequence() > lastSequenceBySender.getOrDefault(location.getSender(), -1L)) {
                lastSequenceBySender.put(location.getSender(), location.getSequence());
                BlockProofs proofs = proofsBySender.computeIfAbsent(
                        location.getSender(),
                        sender -> sender.equals(homeId)
                                ? BlockProofs.fromArchive(block, getKeyHistory)
                                : BlockProofs.fromSentBatch(block, homeId, getKeyHistory));
                addMessage(batches, proofs, location);
            }
        }
        for (BundleBatch.Builder batch : batches.values()) {
            ParticipantBundle.newBuilder().addBatches(batch).build().writeTo(output);
        }
    }

    public boolean hasMessages() {
        return !lastSequenceBySender.isEmpty();
    }

    public void finishBundle() throws IOException {
        ParticipantBundle.newBuilder()
                .addAllKeyHistories(keys.listHistories(getKeyHistory))
                .build()
                .writeTo(output);
    }

    private void addMessage(
            Map<BatchProof, BundleBatch.Builder> batches, BlockProofs proofs, MessageLocation location) {
        batches.computeIfAbsent(proofs.getBatchProof(location), this::startBatch)
                .addMessages(proofs.getMessageProof(location));
    }

    private BundleBatch.Builder startBatch(BatchProof proof) {
        keys.addCertificate(proof.getCertificate());
        return BundleBatch.newBuilder().setBatch(proof.toBuilder().clearKeyHistory());
    }
}
