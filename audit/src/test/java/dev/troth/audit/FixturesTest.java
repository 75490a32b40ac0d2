package dev.troth.audit;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.crosslog.CrossLogAudit;
import dev.troth.audit.crosslog.OrganizationLog;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.audit.receipt.ReceiptFiles;
import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.LockState;
import dev.troth.proto.Organization;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** If one of these tests fails, the change makes released logs unreadable and needs a new rules version. */
class FixturesTest {
    private final Set<Object> observed = new HashSet<>();

    @BeforeAll
    static void writeFixturesOnRequest() throws IOException, VerificationException {
        if (Boolean.getBoolean("troth.fixtures.write")) {
            Fixtures.writeMissingFixtures();
        }
    }

    @Test
    void auditsTheArchivesWhichHoldEveryKindOfVersion1Event() throws VerificationException {
        assertThat(auditArchives(Fixtures.DIRECTORY))
                .isEqualTo(new CrossLogAudit.Report(4, 5, 0, 0, List.of(), List.of()));
        assertThat(auditArchives(Fixtures.CLOSING_DIRECTORY))
                .isEqualTo(new CrossLogAudit.Report(10, 9, 0, 0, List.of(), List.of()));

        assertThat(observed)
                .containsAll(EnumSet.range(RoundEvent.KindCase.OPENED, RoundEvent.KindCase.PRECOMMITTED))
                .containsAll(EnumSet.range(EscrowEvent.KindCase.RESOURCE_PUT, EscrowEvent.KindCase.EFFECT_RESPONDED))
                .containsAll(EnumSet.complementOf(EnumSet.of(AbortReason.UNRECOGNIZED)))
                .containsAll(EnumSet.complementOf(EnumSet.of(LockState.UNRECOGNIZED)))
                .containsAll(EnumSet.range(Disposition.DISPOSITION_UNSPECIFIED, Disposition.DISPOSITION_SURPLUS));
    }

    @ParameterizedTest
    @CsvSource({
        "rules-2, 12, 14, 3, 5",
        "rules-2-closing, 10, 9, 0, 2",
        "rules-1-to-2, 12, 17, 3, 4",
        "rules-3, 12, 14, 3, 5",
        "rules-3-closing, 10, 9, 0, 2",
        "rules-2-to-3, 12, 14, 3, 4",
        "rules-4, 12, 14, 3, 5",
        "rules-4-closing, 10, 9, 0, 2",
        "rules-3-to-4, 12, 14, 3, 4",
        "rules-4-contingency, 2, 3, 0, 2",
        "rules-5, 12, 14, 3, 5",
        "rules-5-closing, 10, 9, 0, 2",
        "rules-4-to-5, 12, 14, 3, 4",
        "rules-5-contingency, 2, 3, 0, 2",
        "rules-5-forwarding, 2, 2, 1, 1"
    })
    void auditsTheArchivesAndBundlesOfLaterVersions(
            String name, int roundCount, int effectCount, int unissuedCount, int bundleCount) throws Exception {
        Path directory = Fixtures.DIRECTORY.resolveSibling(name);
        List<Path> bundleFiles;
        try (Stream<Path> files = Files.list(directory)) {
            bundleFiles =
                    files.filter(file -> file.toString().endsWith(".bundle")).toList();
        }

        assertThat(bundleFiles).hasSize(bundleCount);
        for (Path file : bundleFiles) {
            VerifiedRound round = BundleVerifier.verify(
                    Fixtures.readFederation(directory), ByteString.copyFrom(Files.readAllBytes(file)));
            assertThat(round.isSettled()).as("%s is settled", file).isTrue();
        }
        assertThat(auditArchives(directory))
                .isEqualTo(new CrossLogAudit.Report(roundCount, effectCount, unissuedCount, 0, List.of(), List.of()));
    }

    @Test
    void holdsTheEventsThatFollowADecisionOfVersion4() throws VerificationException {
        auditArchives(Fixtures.CONTINGENCY_DIRECTORY);

        assertThat(observed)
                .contains(
                        RoundEvent.KindCase.STANDBY_CALLED,
                        RoundEvent.KindCase.WARNING_SENT,
                        RoundEvent.KindCase.ACKNOWLEDGEMENT_TIMED_OUT,
                        EscrowEvent.KindCase.GRANT_REPORTED,
                        EscrowEvent.KindCase.DELIVERY_REPORTED);
    }

    @Test
    void holdsTheEventsThatVersion5Adds() throws VerificationException {
        auditArchives(Fixtures.FORWARDING_DIRECTORY);

        assertThat(observed)
                .contains(
                        RoundEvent.KindCase.VALIDITY_REPORTED,
                        RoundEvent.KindCase.OWNER_REACHABILITY_CHANGED,
                        ParticipationEvent.KindCase.OUTCOME_LEARNED,
                        ParticipationEvent.KindCase.LOSSES_REPORTED);
    }

    @Test
    void verifiesAParticipantsBundleWithAForwardedOutcome() throws Exception {
        VerifiedParticipation verified =
                verifyParticipantBundle(Fixtures.FORWARDING_DIRECTORY.resolve("forwarded.participant"));

        assertThat(verified.disagreements()).isEmpty();
        assertThat(ParticipationExplainer.explain(verified).getPledgesList())
                .extracting(PledgeExplanation::getDisposition)
                .containsExactly(Disposition.DISPOSITION_ABANDONED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rules-4-contingency", "rules-5-contingency"})
    void verifiesAParticipantsBundle(String name) throws Exception {
        VerifiedParticipation verified = verifyParticipantBundle(
                Fixtures.DIRECTORY.resolveSibling(name).resolve(Fixtures.PARTICIPANT_BUNDLE_FILE.getFileName()));

        assertThat(verified.disagreements()).isEmpty();
        assertThat(ParticipationExplainer.explain(verified).getPledgesList())
                .extracting(PledgeExplanation::getCommittedKw)
                .containsExactly(40L, 0L);
    }

    @Test
    void verifiesTheBundleAndTheReceipt() throws Exception {
        VerifiedRound round = BundleVerifier.verify(
                Fixtures.readFederation(), ByteString.copyFrom(Files.readAllBytes(Fixtures.BUNDLE_FILE)));
        VerifiedMessage answer =
                ReceiptFiles.verify(Fixtures.readFederation(), Files.readAllBytes(Fixtures.PLEDGE_FILE));

        assertThat(round.findDecision().getSummary().getCommittedKw()).isEqualTo(110);
        assertThat(round.isSettled()).isTrue();
        assertThat(answer.message().getPledgeAnswer().getTerms().getKw()).isEqualTo(30);
    }

    @Test
    void verifiesTheSelectionOfACappedRound() throws Exception {
        RoundDecided decision = verifyClosingBundle(ClosingHistory.CAPPED_ROUND).findDecision();

        assertThat(decision.getSummary().getCommittedKw()).isEqualTo(90);
        assertThat(decision.getDispositions().getDispositionsList())
                .containsExactly(
                        DISPOSITION_SURPLUS, DISPOSITION_COMMITTED, DISPOSITION_COMMITTED, DISPOSITION_COMMITTED);
        assertThat(decision.getDispositions().getDetailsList())
                .containsExactly(
                        DispositionDetail.newBuilder()
                                .setNumber(2)
                                .setDeferred(true)
                                .build(),
                        DispositionDetail.newBuilder()
                                .setNumber(3)
                                .setCommittedKw(85)
                                .build());
    }

    @Test
    void verifiesARoundThatLostItsCapacityWhileParked() throws Exception {
        VerifiedRound round = verifyClosingBundle(ClosingHistory.PARKED_ROUND);

        assertThat(round.events())
                .anyMatch(certified -> certified.event().getRound().hasParked());
        assertThat(round.findDecision().getSummary().getShortfallKw()).isEqualTo(100);
    }

    private CrossLogAudit.Report auditArchives(Path directory) throws VerificationException {
        Federation federation = Fixtures.readFederation(directory);
        CrossLogAudit audit = new CrossLogAudit();
        for (Organization organization : federation.getOrganizationsList()) {
            BlockArchive archive = BlockArchive.openReadOnly(
                    LocalDisk.openReadOnly(Fixtures.getArchiveDirectory(directory, organization.getId())));
            assertThat(archive.getHeight()).isGreaterThan(5);
            OrganizationLog log = new OrganizationLog();
            ArchiveReplay.Result result = ArchiveReplay.replay(
                    federation, archive::read, archive.getHeight(), new MemoryStateStore(), block -> {
                        log.addBlock(block);
                        block.getOutput().events().list().forEach(this::observeEvent);
                    });
            audit.addLog(log, result.chainState(), archive::read);
        }
        return audit.check(federation);
    }

    private void observeEvent(Event event) {
        observed.addAll(List.of(
                event.getRound().getKindCase(),
                event.getRound().getDecided().getSummary().getAbortReason(),
                event.getEscrow().getKindCase(),
                event.getParticipation().getKindCase(),
                event.getEscrow().getLockChanged().getState(),
                event.getEscrow().getResolved().getDisposition()));
    }

    private static VerifiedParticipation verifyParticipantBundle(Path file) throws IOException, VerificationException {
        return ParticipantVerifier.verify(
                Fixtures.readFederation(file.getParent()), ByteString.copyFrom(Files.readAllBytes(file)));
    }

    private static VerifiedRound verifyClosingBundle(String roundId) throws IOException, VerificationException {
        return BundleVerifier.verify(
                Fixtures.readFederation(Fixtures.CLOSING_DIRECTORY),
                ByteString.copyFrom(Files.readAllBytes(Fixtures.getBundleFile(Fixtures.CLOSING_DIRECTORY, roundId))));
    }
}
