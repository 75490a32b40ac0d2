package dev.troth.audit.bundle;

import static dev.troth.audit.ScriptedFederation.ABORTED_ROUND;
import static dev.troth.audit.ScriptedFederation.CANCELLED_ROUND;
import static dev.troth.audit.ScriptedFederation.FINALIZED_ROUND;
import static dev.troth.audit.ScriptedFederation.OPEN_ROUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.audit.ScriptedFederation;
import dev.troth.audit.ScriptedOrganization;
import dev.troth.audit.export.ArchiveExporter;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.BundleKeyHistory;
import dev.troth.proto.Certificate;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.EventRun;
import dev.troth.proto.Federation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RunProof;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleVerifierTest {
    private static final ScriptedFederation HISTORY = ScriptedFederation.run();
    private static final Federation FEDERATION = HISTORY.getFederation();
    private static final ByteString FILE = HISTORY.exportRound(FINALIZED_ROUND);

    private AuditBundle bundle;

    @BeforeEach
    void decodeBundle() throws VerificationException {
        bundle = BundleFormat.decode(FILE);
    }

    @Test
    void recomputesEachOutcomeAcrossKeyRotations() throws Exception {
        VerifiedRound finalized = BundleVerifier.verify(FEDERATION, FILE);
        assertThat(finalized.findDecision().getSummary().getCommittedKw()).isEqualTo(110);
        assertThat(finalized.isSettled()).isTrue();
        assertThat(bundle.getKeyHistoriesList())
                .extracting(BundleKeyHistory::getOrganizationId)
                .containsExactly("a", "b");
        assertThat(verifyRound(ABORTED_ROUND).findDecision().getSummary().getShortfallKw())
                .isEqualTo(70);
        assertThat(verifyRound(CANCELLED_ROUND).findDecision().hasCancelledBy()).isTrue();
        assertThat(verifyRound(OPEN_ROUND).findDecision()).isNull();
        assertThat(verifyRound(OPEN_ROUND).isSettled()).isFalse();
    }

    @Test
    void recomputesTheMeritOrderOfACappedRound() throws Exception {
        Dispositions selection =
                verifyRound(ScriptedFederation.CAPPED_ROUND).findDecision().getDispositions();

        assertThat(selection.getDispositionsList())
                .containsExactly(
                        Disposition.DISPOSITION_COMMITTED,
                        Disposition.DISPOSITION_SURPLUS,
                        Disposition.DISPOSITION_COMMITTED);
        assertThat(selection.getDetailsList())
                .extracting(DispositionDetail::getCommittedKw)
                .containsExactly(10L);
    }

    @Test
    void disclosesNothingOfTheRoundsThatShareItsBlocks() {
        assertThat(FILE.toString(StandardCharsets.ISO_8859_1))
                .contains("regretted")
                .doesNotContain("tomorrow", "neighbor-in-batch", "cancelled-round", "released");
    }

    @Test
    void exportsTheSameBytesFromTheArchiveAlone(@TempDir Path directory) throws IOException {
        try (BlockArchive archive = BlockArchive.open(new LocalDisk(directory))) {
            HISTORY.a.getBlocks().forEach(archive::append);
            ByteString.Output output = ByteString.newOutput();
            new ArchiveExporter(archive, FINALIZED_ROUND, IndexedHeights.NONE).exportAsHome(output);

            assertThat(output.toByteString()).isEqualTo(FILE);
            assertThat(new ArchiveExporter(archive, ABORTED_ROUND, IndexedHeights.NONE).exportAsHome(output))
                    .isFalse();
        }
    }

    @Test
    void rejectsAChangeToAnyByte() {
        IntStream.range(0, FILE.size()).parallel().forEach(position -> {
            byte[] altered = FILE.toByteArray();
            altered[position] ^= (byte) (1 << (position % 8));
            assertThatThrownBy(
                            () -> BundleVerifier.verify(FEDERATION, ByteString.copyFrom(altered)), "byte %d", position)
                    .isInstanceOf(VerificationException.class);
        });
    }

    @Test
    void rejectsATruncatedOrExtendedFile() {
        for (int size = 0; size < FILE.size(); size++) {
            assertRejected(FILE.substring(0, size), "");
        }
        assertRejected(FILE.concat(ByteString.fromHex("7801")), "unknown fields");
        assertRejected(ByteString.copyFromUtf8("troth-bundle 2\n"), "format version");
        assertRejected(ByteString.copyFromUtf8("troth-bundle 1\r\n"), "line endings were converted");
    }

    @Test
    void rejectsTheRemovalOfAnyEvent() {
        for (int blockIndex = 0; blockIndex < bundle.getBlocksCount(); blockIndex++) {
            for (int runIndex = 0; runIndex < bundle.getBlocks(blockIndex).getRunsCount(); runIndex++) {
                AuditBundle.Builder withoutRun = bundle.toBuilder();
                withoutRun.getBlocksBuilder(blockIndex).removeRuns(runIndex);
                assertRejected(withoutRun, "");
                EventRun run = parseRun(bundle.getBlocks(blockIndex).getRuns(runIndex));
                for (int index = 0; index < run.getRoundCount(); index++) {
                    AuditBundle.Builder withoutEvent = bundle.toBuilder();
                    withoutEvent
                            .getBlocksBuilder(blockIndex)
                            .getRunsBuilder(runIndex)
                            .setRun(run.toBuilder().removeRound(index).build().toByteString());
                    assertRejected(withoutEvent, "events_root");
                }
            }
        }
    }

    @Test
    void rejectsTheRemovalOfABlockOrReportsThePrefixAsUnsettled() throws Exception {
        for (int blockIndex = 1; blockIndex < bundle.getBlocksCount(); blockIndex++) {
            assertRejected(bundle.toBuilder().removeBlocks(blockIndex), "an event is missing");
        }
        // The latest block holds an agent's response, and the one before it settles the round.
        AuditBundle prefix = bundle.toBuilder().removeBlocks(0).removeBlocks(0).build();
        assertThat(BundleVerifier.verify(FEDERATION, BundleFormat.encode(prefix))
                        .isSettled())
                .isFalse();
    }

    @Test
    void rejectsReorderedRunsAndBlocks() {
        assertThat(bundle.getBlocksList()).anyMatch(block -> block.getRunsCount() > 1);
        for (int blockIndex = 0; blockIndex < bundle.getBlocksCount(); blockIndex++) {
            BundleBlock block = bundle.getBlocks(blockIndex);
            for (int index = 1; index < block.getRunsCount(); index++) {
                var swapped = block.toBuilder()
                        .setRuns(index - 1, block.getRuns(index))
                        .setRuns(index, block.getRuns(index - 1));
                assertRejected(bundle.toBuilder().setBlocks(blockIndex, swapped), "out of order");
            }
        }
        assertRejected(
                bundle.toBuilder().setBlocks(0, bundle.getBlocks(1)).setBlocks(1, bundle.getBlocks(0)), "out of order");
    }

    @Test
    void rejectsReorderedEventsWithinARun() {
        int swapCount = 0;
        for (int blockIndex = 0; blockIndex < bundle.getBlocksCount(); blockIndex++) {
            for (int runIndex = 0; runIndex < bundle.getBlocks(blockIndex).getRunsCount(); runIndex++) {
                EventRun run = parseRun(bundle.getBlocks(blockIndex).getRuns(runIndex));
                for (int index = 1; index < run.getRoundCount(); index++, swapCount++) {
                    EventRun swapped = run.toBuilder()
                            .setRound(index - 1, run.getRound(index))
                            .setRound(index, run.getRound(index - 1))
                            .build();
                    AuditBundle.Builder altered = bundle.toBuilder();
                    altered.getBlocksBuilder(blockIndex)
                            .getRunsBuilder(runIndex)
                            .setRun(swapped.toByteString());
                    assertRejected(altered, "events_root");
                }
            }
        }
        assertThat(swapCount).isPositive();
    }

    @Test
    void rejectsAMinorityOfSignaturesInAnyCertificate() {
        assertEachAlteredCertificateIsRejected(certificate -> certificate.removeSignatures(0), "required signatures");
    }

    @Test
    void rejectsARepeatedSignerInAnyCertificate() {
        assertEachAlteredCertificateIsRejected(
                certificate -> certificate.setSignatures(0, certificate.getSignatures(1)), "is repeated");
    }

    @Test
    void rejectsAnotherOrganizationsKeysInAnyCertificate() {
        assertEachAlteredCertificateIsRejected(
                certificate -> {
                    ScriptedOrganization other = Certificates.getTrustedHeader(certificate.build())
                                    .getOrganizationId()
                                    .equals("c")
                            ? HISTORY.d
                            : HISTORY.c;
                    Certificate foreign = other.certify(
                            certificate.getHeader(), other.getPublicPart().getKeySet());
                    for (int index = 0;
                            index < Math.min(certificate.getSignaturesCount(), foreign.getSignaturesCount());
                            index++) {
                        certificate.setSignatures(index, foreign.getSignatures(index));
                    }
                },
                "does not verify");
    }

    @Test
    void rejectsAnotherRoundsCertificateOrId() throws Exception {
        Certificate other = BundleFormat.decode(HISTORY.exportRound(CANCELLED_ROUND))
                .getBlocks(0)
                .getCertificate();
        assertEachAlteredCertificateIsRejected(
                certificate -> certificate.clear().mergeFrom(other), "");
        assertRejected(bundle.toBuilder().setRoundId(CANCELLED_ROUND), "is not an event of round");
    }

    @Test
    void rejectsAMissingKeyHistoryOrAnotherFederation() {
        assertRejected(bundle.toBuilder().removeKeyHistories(1), "the key history ends at epoch 0");
        assertThatThrownBy(() -> BundleVerifier.verify(
                        FEDERATION.toBuilder().setId("other").build(), FILE))
                .hasMessageContaining("federation_id");
        assertThatThrownBy(() -> BundleVerifier.verify(
                        FEDERATION.toBuilder().removeOrganizations(3).build(), FILE))
                .hasMessageContaining("no organization \"d\"");
    }

    @Test
    void rejectsAWrongOutcomeThatTheHomeCertified() throws Exception {
        int blockIndex = 0;
        while (bundle.getBlocks(blockIndex).getRunsList().stream().noneMatch(BundleVerifierTest::hasDecision)) {
            blockIndex++;
        }
        AuditBundle.Builder forged = bundle.toBuilder()
                .clearBlocks()
                .addAllBlocks(bundle.getBlocksList().subList(blockIndex, bundle.getBlocksCount()));
        HISTORY.a.forgeDecision(
                FINALIZED_ROUND,
                forged.getBlocksBuilder(0),
                event -> event.getDecidedBuilder().getSummaryBuilder().setCommittedKw(150));

        assertRejected(forged, "kind=DECIDED of round a:evening-peak does not re-execute");
    }

    @Test
    void rejectsARulesVersionThatIsUnknownOrDecreases() {
        assertRejected(recertifyFirstBlock(99), "has rules_version 99, and this release executes versions 1 to");
        assertRejected(recertifyFirstBlock(2), "has rules_version 1 after a block of version 2");
    }

    private AuditBundle.Builder recertifyFirstBlock(int rulesVersion) {
        AuditBundle.Builder forged = bundle.toBuilder();
        var block = forged.getBlocksBuilder(forged.getBlocksCount() - 1);
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate()).toBuilder()
                .setRulesVersion(rulesVersion)
                .build();
        block.setCertificate(HISTORY.a.certify(
                header.toByteString(), HISTORY.a.getPublicPart().getKeySet()));
        return forged;
    }

    private void assertEachAlteredCertificateIsRejected(Consumer<Certificate.Builder> alter, String reason) {
        for (int index = 0; index < listCertificates(bundle.toBuilder()).size(); index++) {
            AuditBundle.Builder altered = bundle.toBuilder();
            alter.accept(listCertificates(altered).get(index));
            assertRejected(altered, reason);
        }
    }

    private static List<Certificate.Builder> listCertificates(AuditBundle.Builder bundle) {
        List<Certificate.Builder> certificates = new ArrayList<>();
        for (BundleBlock.Builder block : bundle.getBlocksBuilderList()) {
            certificates.add(block.getCertificateBuilder());
            block.getBatchesBuilderList().forEach(batch -> certificates.add(batch.getCertificateBuilder()));
        }
        bundle.getKeyHistoriesBuilderList().forEach(history -> certificates.addAll(history.getEpochEndsBuilderList()));
        return certificates;
    }

    private static boolean hasDecision(RunProof run) {
        return parseRun(run).getRoundList().stream().anyMatch(RoundEvent::hasDecided);
    }

    private static EventRun parseRun(RunProof run) {
        return Protobufs.parseTrusted(EventRun.parser(), run.getRun(), "run");
    }

    private static VerifiedRound verifyRound(String roundId) throws VerificationException {
        return BundleVerifier.verify(FEDERATION, HISTORY.exportRound(roundId));
    }

    private static void assertRejected(AuditBundle.Builder altered, String reason) {
        assertRejected(BundleFormat.encode(altered.build()), reason);
    }

    private static void assertRejected(ByteString file, String reason) {
        assertThatThrownBy(() -> BundleVerifier.verify(FEDERATION, file))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(reason);
    }
}
