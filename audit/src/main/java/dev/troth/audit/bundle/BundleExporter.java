package dev.troth.audit.bundle;

import dev.troth.core.probe.CitedFreshness;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BatchProof;
import dev.troth.proto.Block;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.BundleCause;
import dev.troth.proto.Certificate;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Writes a round's bundle from its home's blocks. It follows {@code previous_height}, so it reads only the blocks that
 * hold an event of the round or one of its {@link ProbeAnswers}, and holds at most two at a time.
 */
public final class BundleExporter {
    private final LongFunction<ArchivedBlock> readBlock;
    private final Function<String, List<Certificate>> getKeyHistory;

    /** {@code getKeyHistory} returns the certificates that end an organization's key epochs, the home's included. */
    public BundleExporter(LongFunction<ArchivedBlock> readBlock, Function<String, List<Certificate>> getKeyHistory) {
        this.readBlock = readBlock;
        this.getKeyHistory = getKeyHistory;
    }

    /** Writes the round's log up to the block at {@code lastEventHeight}, which must hold one of its events. */
    public void export(String roundId, long lastEventHeight, OutputStream output) throws IOException {
        // Concatenated messages parse as one, and these parts are in field order, so the result is canonical.
        BundleFormat.FIRST_LINE.writeTo(output);
        AuditBundle.newBuilder().setRoundId(roundId).build().writeTo(output);

        BundleKeys.Collector keys = new BundleKeys.Collector();
        for (long height = lastEventHeight; height > 0; ) {
            ArchivedBlock archived = readBlock.apply(height);
            BlockEvents blockEvents = BlockEvents.fromArchive(archived);
            List<Event> events = blockEvents.listRoundEvents(roundId);
            if (events.isEmpty() || events.getFirst().getPreviousHeight() >= height) {
                throw new InvariantViolation("the log of round " + roundId + " does not continue at height=" + height);
            }
            Block inputs = Protobufs.parseTrusted(Block.parser(), archived.getBlock(), "archived block");
            BundleBlock block = proveCauses(archived, events)
                    .setCertificate(archived.getCertificate())
                    .addAllRuns(blockEvents.buildTree(inputs.getSaltSeed()).proveRuns(roundId))
                    .build();
            keys.addCertificate(block.getCertificate());
            block.getBatchesList().forEach(batch -> keys.addCertificate(batch.getCertificate()));
            AuditBundle.newBuilder().addBlocks(block).build().writeTo(output);
            height = events.getFirst().getPreviousHeight();
        }
        AuditBundle.newBuilder()
                .addAllKeyHistories(keys.listHistories(getKeyHistory))
                .build()
                .writeTo(output);
    }

    private BundleBlock.Builder proveCauses(ArchivedBlock archived, List<Event> events) {
        BlockProofs proofs = BlockProofs.fromArchive(archived, getKeyHistory);
        BundleBlock.Builder block = BundleBlock.newBuilder();
        Map<BatchProof, Integer> batchIndexes = new LinkedHashMap<>();
        for (Event event : events) {
            if (event.getRound().hasCause()) {
                block.addCauses(proveMessage(proofs, event.getRound().getCause(), batchIndexes));
            }
            RoundEvent.Builder expanded = event.getRound().toBuilder();
            if (expanded.hasCitedFreshness()) {
                block.setFreshnessStatement(
                        proveMessage(proofs, ProbeAnswers.getStatementLocation(event), batchIndexes));
                StreamMessage statement = Protobufs.parseTrusted(
                        StreamMessage.parser(),
                        block.getFreshnessStatement().getMessage().getMessage(),
                        "freshness");
                expanded.addAllFreshness(
                        Objects.requireNonNull(CitedFreshness.findCited(expanded.getCitedFreshness(), statement)));
            }
            for (PeerFreshness peer : ProbeAnswers.listProven(expanded.build())) {
                BlockProofs answerProofs = peer.getAnswerHeight() == event.getHeight()
                        ? proofs
                        : BlockProofs.fromArchive(readBlock.apply(peer.getAnswerHeight()), getKeyHistory);
                block.addProbeAnswers(proveMessage(answerProofs, ProbeAnswers.getLocation(peer), batchIndexes));
            }
        }
        batchIndexes
                .keySet()
                .forEach(batch -> block.addBatches(batch.toBuilder().clearKeyHistory()));
        return block;
    }

    private static BundleCause proveMessage(
            BlockProofs proofs, MessageLocation location, Map<BatchProof, Integer> batchIndexes) {
        return BundleCause.newBuilder()
                .setMessage(proofs.getMessageProof(location))
                .setBatchIndex(batchIndexes.computeIfAbsent(proofs.getBatchProof(location), _ -> batchIndexes.size()))
                .build();
    }
}
