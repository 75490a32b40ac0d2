package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.audit.participant.ParticipantBundleWriter;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Exports one organization's part of each round of a correct home. Each must verify, with no disagreement. */
record ParticipantBundleCheck(RunContext context, Federation federation, Set<String> correctIds) {
    void checkBundles(List<ArchivedBlock> blocks, ChainState end) {
        Map<String, List<ArchivedBlock>> blocksByKey = new TreeMap<>();
        blocks.forEach(block -> IndexedHeights.listKeys(block)
                .forEach(key ->
                        blocksByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(block)));
        blocksByKey.remove(IndexedHeights.EPOCH_END_KEY);
        String ownId = end.getOrganizationId();
        Function<String, List<Certificate>> getKeyHistory = id -> id.equals(ownId)
                ? end.getEpochEndHeights().stream()
                        .map(height -> blocks.get(height.intValue() - 1).getCertificate())
                        .toList()
                : end.getInboxState().getKeyHistory(id);
        blocksByKey.forEach((roundId, roundBlocks) -> {
            String homeId = Identifiers.getOrganizationId(roundId);
            if (!homeId.equals(ownId) && correctIds.contains(homeId)) {
                checkBundle(roundId, ownId, roundBlocks, getKeyHistory);
            }
        });
    }

    private void checkBundle(
            String roundId,
            String participantId,
            List<ArchivedBlock> blocks,
            Function<String, List<Certificate>> getKeyHistory) {
        String subject = "the bundle of " + participantId + " for round " + roundId;
        try {
            ByteString.Output output = ByteString.newOutput();
            var writer = new ParticipantBundleWriter(roundId, participantId, getKeyHistory, output);
            for (ArchivedBlock block : blocks) {
                writer.addBlock(block, _ -> {});
            }
            writer.finishBundle();
            RoundExplanation explanation =
                    ParticipationExplainer.explain(ParticipantVerifier.verify(federation, output.toByteString()));
            if (explanation.getDisagreementsCount() > 0) {
                throw context.createFailure(subject + " has the disagreements " + explanation.getDisagreementsList());
            }
        } catch (IOException | VerificationException e) {
            throw context.createFailure(subject + " is invalid: " + e);
        }
        context.incrementCounter("participant_bundle");
    }
}
