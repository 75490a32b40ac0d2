package dev.troth.audit;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.export.ArchiveExporter;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.hash.MerkleTree;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.BatchDigest;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleBatch;
import dev.troth.proto.Disposition;
import dev.troth.proto.Federation;
import dev.troth.proto.MerkleProof;
import dev.troth.proto.MessageProof;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.ParticipantBundle;
import dev.troth.proto.Round;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.StreamMessage.KindCase;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParticipantBundleTest {
    private static final ScriptedFederation VERSION_1 = ScriptedFederation.run();
    private static final DeliveryHistory VERSION_2 = DeliveryHistory.run(Rules.VERSION_2, _ -> {});

    @Test
    void exportsTheSameValidBundleFromAllBlocksAnArchiveAndAnIndex(@TempDir Path directory) throws Exception {
        Set<String> kinds = new HashSet<>();
        for (ScriptedHistory history : List.of(
                VERSION_1,
                ClosingHistory.run(Rules.VERSION_1),
                VERSION_2,
                ClosingHistory.run(Rules.VERSION_3),
                DeliveryHistory.run(Rules.VERSION_3, _ -> {}),
                ClosingHistory.run(Rules.VERSION_4),
                DeliveryHistory.run(Rules.VERSION_4, _ -> {}),
                ContingencyHistory.run(),
                ClosingHistory.run(Rules.VERSION_6),
                DeliveryHistory.run(Rules.VERSION_6, _ -> {}),
                DeliveryHistory.runWithUpgrades(Rules.VERSION_3))) {
            for (ScriptedOrganization participant : history.getOrganizations()) {
                Map<String, List<Long>> index = buildIndex(participant);
                try (BlockArchive archive =
                        BlockArchive.open(new LocalDisk(Files.createTempDirectory(directory, "")))) {
                    archive.appendAll(participant.getBlocks());
                    for (String roundId : index.keySet()) {
                        if (!Identifiers.isValidId(roundId) || roundId.startsWith(participant.getId())) {
                            continue;
                        }
                        ByteString file = participant.exportAsParticipant(roundId);
                        var indexed = new IndexedHeights(
                                archive.getHeight(),
                                index.get(roundId),
                                index.getOrDefault(IndexedHeights.EPOCH_END_KEY, List.of()));
                        for (IndexedHeights heights : List.of(IndexedHeights.NONE, indexed)) {
                            ByteString.Output output = ByteString.newOutput();
                            assertThat(new ArchiveExporter(archive, roundId, heights).exportAsParticipant(output))
                                    .isTrue();
                            assertThat((Object) output.toByteString())
                                    .as("%s at %s", roundId, participant.getId())
                                    .isEqualTo(file);
                        }
                        VerifiedParticipation verified = ParticipantVerifier.verify(history.getFederation(), file);
                        assertThat(verified.disagreements()).as(roundId).isEmpty();
                        if (BundleVerifier.verify(history.getFederation(), history.exportRound(roundId))
                                        .isSettled()
                                && verified.findOutcome() != null) {
                            assertThat(verified.isSettled()).as(roundId).isTrue();
                        }
                        RoundExplanation explanation = ParticipationExplainer.explain(verified);
                        assertMatchesState(
                                explanation,
                                participant
                                        .getQueries()
                                        .getRound(roundId, "", 100)
                                        .toProto());
                        explanation.getTimelineList().forEach(entry -> kinds.add(entry.getKind()));
                    }
                }
            }
        }
        assertThat(kinds)
                .contains(
                        "announce",
                        "offer",
                        "pledge_answer",
                        "withdraw",
                        "withdraw_answer",
                        "prepare",
                        "votes",
                        "precommit",
                        "closure_entry",
                        "outcome",
                        "applied",
                        "activate",
                        "activated",
                        "effect_report",
                        "notice",
                        "grant_requests",
                        "grant_reports");
    }

    @Test
    void rejectsAChangeToAnyByte() throws IOException {
        assertEveryByteIsCovered(VERSION_1, VERSION_1.b.exportAsParticipant(ScriptedFederation.FINALIZED_ROUND));
        assertEveryByteIsCovered(VERSION_2, VERSION_2.c.exportAsParticipant(DeliveryHistory.DECLINED_ROUND));
    }

    @Test
    void rejectsThePartsOfOtherBundlesAndRepeatedMessages() throws Exception {
        ParticipantBundle bundle = decodeBundle(VERSION_2.b, DeliveryHistory.DECLINED_ROUND);
        for (ParticipantBundle other : List.of(
                decodeBundle(VERSION_2.b, DeliveryHistory.STALE_ROUND),
                decodeBundle(VERSION_2.c, DeliveryHistory.DECLINED_ROUND))) {
            for (BundleBatch batch : other.getBatchesList()) {
                assertThatThrownBy(
                                () -> verifyBundle(VERSION_2, bundle.toBuilder().addBatches(batch)))
                        .hasMessageContaining(
                                "is not of round " + DeliveryHistory.DECLINED_ROUND + " and participant b");
            }
        }

        assertThatThrownBy(() -> verifyBundle(VERSION_2, bundle.toBuilder().addBatches(bundle.getBatches(1))))
                .hasMessageContaining("listed twice");
        assertThatThrownBy(() -> verifyBundle(VERSION_2, bundle.toBuilder().removeBatches(0)))
                .hasMessageContaining("announcement");
    }

    @Test
    void detectsTheRemovalOfAnyMessageOnWhichTheEffectsRest() throws Exception {
        ParticipantBundle bundle = decodeBundle(VERSION_1.c, ScriptedFederation.FINALIZED_ROUND);

        // The first batch is the announcement, and the last one an acknowledgement of the effect.
        assertThat(bundle.getBatchesCount()).isGreaterThanOrEqualTo(8);
        for (int index = 1; index < bundle.getBatchesCount() - 1; index++) {
            VerifiedParticipation verified =
                    verifyBundle(VERSION_1, bundle.toBuilder().removeBatches(index));
            assertThat(verified.isSettled() && verified.disagreements().isEmpty())
                    .as("without batch %d", index)
                    .isFalse();
        }
    }

    /** Expected failure: nothing covers the messages that follow the settlement, so their omission is not detected. */
    @Test
    @Tag("known-issue")
    void verifiesABundleWithoutItsDeclineAndNotice() throws Exception {
        DeliveryHistory history = DeliveryHistory.run(Rules.NEWEST, _ -> {});
        ParticipantBundle complete = decodeBundle(history.b, DeliveryHistory.DECLINED_ROUND);
        ParticipantBundle.Builder bundle = complete.toBuilder().clearBatches();
        for (BundleBatch batch : complete.getBatchesList()) {
            BundleBatch.Builder kept = batch.toBuilder().clearMessages();
            for (MessageProof proof : batch.getMessagesList()) {
                StreamMessage message = StreamMessage.parseFrom(proof.getMessage());
                if (!message.hasEffectReport() && !message.hasNotice()) {
                    kept.addMessages(proof);
                }
            }
            if (kept.getMessagesCount() > 0) {
                bundle.addBatches(kept);
            }
        }

        VerifiedParticipation verified = verifyBundle(history, bundle);

        assertThat(ParticipationExplainer.explain(verifyBundle(history, complete.toBuilder()))
                        .getPledgesList())
                .anyMatch(pledge -> pledge.getEffectResponse() == EFFECT_RESPONSE_DECLINED);
        assertThat(verified.isSettled()).isTrue();
        assertThat(verified.disagreements()).isEmpty();
        assertThat(ParticipationExplainer.explain(verified).getPledgesList())
                .noneMatch(pledge -> pledge.getEffectResponse() == EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void reportsCertifiedMessagesThatContradictTheOtherSide() throws Exception {
        assertDisagreement(
                KindCase.ANNOUNCE,
                message -> message.getAnnounceBuilder().getTermsBuilder().setTargetKw(1),
                "terms_hash");
        assertDisagreement(
                KindCase.OFFER,
                message -> message.getOfferBuilder().getTermsBuilder().setKw(99),
                "accepts other terms");
        assertDisagreement(
                KindCase.OUTCOME,
                message -> message.getOutcomeBuilder().getSummaryBuilder().setCommittedKw(999),
                "outcome_hash");
        assertDisagreement(
                KindCase.OUTCOME,
                message -> message.getOutcomeBuilder().getDispositionsBuilder().clearDispositions(),
                "exactly the listed accepted pledges");
        assertDisagreement(
                KindCase.OUTCOME,
                message -> message.getOutcomeBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(1, Disposition.DISPOSITION_COMMITTED),
                "pledge name=large a disposition");
        assertDisagreement(
                KindCase.APPLIED,
                message -> message.getAppliedBuilder().setCommittedKw(0, 1),
                "differs from the listed outcome");
        assertDisagreement(
                KindCase.EFFECT_REPORT,
                message -> message.getEffectReportBuilder().setNumber(77),
                "without a listed acceptance");
        assertDisagreement(
                KindCase.NOTICE, message -> message.getNoticeBuilder().setRemainingKw(999), "contradicts the outcome");
    }

    /** Lets the senders certify each message again, those of {@code kind} after {@code change}. */
    private static void assertDisagreement(KindCase kind, Consumer<StreamMessage.Builder> change, String expected)
            throws Exception {
        ParticipantBundle.Builder bundle = decodeBundle(VERSION_2.b, DeliveryHistory.DECLINED_ROUND).toBuilder();
        for (BundleBatch.Builder batch : bundle.getBatchesBuilderList()) {
            StreamMessage.Builder message =
                    StreamMessage.parseFrom(batch.getMessages(0).getMessage()).toBuilder();
            if (message.getKindCase() == kind) {
                change.accept(message);
                batch.getMessagesBuilder(0).setMessage(message.build().toByteString());
                certifyMessage(batch.getMessages(0), batch.getBatchBuilder());
            }
        }
        VerifiedParticipation verified = verifyBundle(VERSION_2, bundle);
        assertThat(ParticipationExplainer.explain(verified).getDisagreementsList())
                .anyMatch(text -> text.contains(expected));
    }

    /** Signs with the first keys of the batch's sender, which are equal in all histories. */
    static void certifyMessage(MessageProof message, BatchProof.Builder batch) throws VerificationException {
        batch.getBatchesBuilder(0)
                .setMessagesRoot(MerkleTree.computeRoot(
                        LeafHasher.hashDisclosedLeaf(message.getSalt(), message.getMessage()), message.getProof()));
        BatchDigest digest = batch.getBatches(0);
        OutgoingBatch.Builder outgoing = OutgoingBatch.newBuilder()
                .setReceiver(batch.getReceiver())
                .setFirstSequence(batch.getFirstSequence())
                .setPreviousHash(batch.getPreviousHash())
                .setMessagesRoot(digest.getMessagesRoot());
        outgoing.getBatchBuilder()
                .setAcknowledgedCount(digest.getAcknowledgedCount())
                .addAllMessageSizes(Collections.nCopies(digest.getMessageCount(), 0));
        StreamHeads heads = new StreamHeads(List.of(outgoing.build()));
        ScriptedOrganization sender = VERSION_2.getOrganizations().stream()
                .filter(organization -> organization
                        .getId()
                        .equals(Certificates.getTrustedHeader(batch.getCertificate())
                                .getOrganizationId()))
                .findFirst()
                .orElseThrow();
        BlockHeader header = Certificates.parseHeader(batch.getCertificate()).toBuilder()
                .setStreamsRoot(heads.getRoot())
                .build();
        batch.clearBatches()
                .addBatches(digest)
                .setHeadProof(MerkleProof.newBuilder().setLeafCount(1))
                .setCertificate(sender.certify(
                        header.toByteString(), sender.getPublicPart().getKeySet()));
    }

    private static void assertMatchesState(RoundExplanation explanation, Round round) {
        assertThat(explanation.getSettled()).as(round.getId()).isEqualTo(round.getDecidedAtMillis() != 0);
        assertThat(explanation.getTerms()).isEqualTo(round.getTerms());
        assertThat(explanation.getPledgesList().stream()
                        .filter(pledge -> !pledge.hasRefusal())
                        .map(pledge -> tuple(
                                pledge.getId(),
                                pledge.getDisposition(),
                                pledge.getCommittedKw(),
                                pledge.getEffectResponse())))
                .containsExactlyElementsOf(round.getPledgesList().stream()
                        .map(pledge -> tuple(
                                pledge.getId(),
                                pledge.getDisposition(),
                                pledge.getCommittedKw(),
                                pledge.getEffectResponse()))
                        .toList());
    }

    private static void assertEveryByteIsCovered(ScriptedHistory history, ByteString file) {
        Federation federation = history.getFederation();
        for (int position = 0; position < file.size(); position++) {
            byte[] altered = file.toByteArray();
            altered[position] ^= (byte) (1 << (position % 8));
            assertThatThrownBy(
                            () -> ParticipantVerifier.verify(federation, ByteString.copyFrom(altered)),
                            "byte %d",
                            position)
                    .isInstanceOf(VerificationException.class);
        }
    }

    private static Map<String, List<Long>> buildIndex(ScriptedOrganization organization) {
        Map<String, List<Long>> index = new TreeMap<>();
        for (long height = 1; height <= organization.getBlocks().size(); height++) {
            for (String key : IndexedHeights.listKeys(organization.readBlock(height))) {
                index.computeIfAbsent(key, _ -> new ArrayList<>()).add(height);
            }
        }
        return index;
    }

    private static VerifiedParticipation verifyBundle(ScriptedHistory history, ParticipantBundle.Builder bundle)
            throws VerificationException {
        return ParticipantVerifier.verify(
                history.getFederation(),
                BundleFormat.PARTICIPANT_FIRST_LINE.concat(bundle.build().toByteString()));
    }

    private static ParticipantBundle decodeBundle(ScriptedOrganization participant, String roundId) throws Exception {
        return BundleFormat.decodeParticipantBundle(participant.exportAsParticipant(roundId));
    }
}
