package dev.troth.audit.participant;

import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleKeys;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BatchProof;
import dev.troth.proto.Block;
import dev.troth.proto.BundleBatch;
import dev.troth.proto.Certificate;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.ParticipantBundle;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Streams a participant's bundle. It takes the participant's blocks in height order, and may be given unrelated ones. */
public final class ParticipantBundleWriter {
    private final String roundId;
    private final String homeId;
    private final Function<String, List<Certificate>> getKeyHistory;
    private final OutputStream output;
    private final BundleKeys.Collector keys = new BundleKeys.Collector();
    private final ParticipantBundle.Builder trailer = ParticipantBundle.newBuilder();
    private final Map<String, Long> lastSequenceBySender = new HashMap<>();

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

    /** Writes the round's messages in {@code block}, and passes each to {@code listener}. */
    public void addBlock(ArchivedBlock block, Consumer<StreamMessage> listener) throws IOException {
        Map<String, BlockProofs> proofsBySender = new HashMap<>();
        Map<BatchProof, BundleBatch.Builder> batches = new LinkedHashMap<>();
        for (BlockMessages.Entry entry : BlockMessages.listEntries(block, homeId::equals)) {
            MessageLocation location = entry.location();
            if (entry.roundId().equals(roundId)
                    && location.getSequence() > lastSequenceBySender.getOrDefault(location.getSender(), -1L)) {
                lastSequenceBySender.put(location.getSender(), location.getSequence());
                BlockProofs proofs = proofsBySender.computeIfAbsent(
                        location.getSender(),
                        sender -> sender.equals(homeId)
                                ? BlockProofs.fromArchive(block, getKeyHistory)
                                : BlockProofs.fromSentBatch(block, homeId, getKeyHistory));
                batches.computeIfAbsent(proofs.getBatchProof(location), this::startBatch)
                        .addMessages(proofs.getMessageProof(location));
                listener.accept(entry.message());
            }
        }
        for (BundleBatch.Builder batch : batches.values()) {
            ParticipantBundle.newBuilder().addBatches(batch).build().writeTo(output);
        }
        proveAbandonment(block);
    }

    public boolean hasAbandonment() {
        return trailer.hasAbandonment();
    }

    public boolean hasMessages() {
        return !lastSequenceBySender.isEmpty();
    }

    public void finishBundle() throws IOException {
        trailer.addAllKeyHistories(keys.listHistories(getKeyHistory)).build().writeTo(output);
    }

    private BundleBatch.Builder startBatch(BatchProof proof) {
        keys.addCertificate(proof.getCertificate());
        return BundleBatch.newBuilder().setBatch(proof.toBuilder().clearKeyHistory());
    }

    private void proveAbandonment(ArchivedBlock block) {
        BlockEvents events = BlockEvents.fromArchive(block);
        if (events.listActorEvents(Event.KindCase.PARTICIPATION, roundId).stream()
                .anyMatch(VerifiedParticipation::isAbandonment)) {
            Block inputs = Protobufs.parseTrusted(Block.parser(), block.getBlock(), "archived block");
            trailer.getAbandonmentBuilder()
                    .setCertificate(block.getCertificate())
                    .setRun(events.buildTree(inputs.getSaltSeed())
                            .proveRuns(roundId)
                            .getFirst());
            keys.addCertificate(block.getCertificate());
        }
    }
}
