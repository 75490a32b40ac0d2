package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ScriptedFederation;
import dev.troth.proto.Disposition;
import dev.troth.proto.RoundStatus;
import dev.troth.protocol.json.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrossLogAuditTest extends AuditScenario {
    private static final ScriptedFederation HISTORY = ScriptedFederation.run();

    CrossLogAuditTest() {
        super(HISTORY);
    }

    @Test
    void provesACorrectHistory() throws Exception {
        assertThat(runAudit()).isEqualTo(new CrossLogAudit.Report(4, 5, 0, 0, List.of(), List.of()));
    }

    @Test
    void findsASplitOutcome() throws Exception {
        faults.put("d", event -> {
            if (event.getParticipation().hasOutcomeApplied()
                    && event.getActorId().equals(ScriptedFederation.FINALIZED_ROUND)) {
                event.getParticipationBuilder().getOutcomeAppliedBuilder().setStatus(RoundStatus.ROUND_STATUS_ABORTED);
            }
        });
        assertViolation(Promise.ONE_OUTCOME, "d applied an outcome of round a:evening-peak that its home did not log");
    }

    @Test
    void findsAnOutcomeThatWasReceivedAndIgnored() throws Exception {
        faults.put("d", event -> {
            if (event.getActorId().equals(ScriptedFederation.ABORTED_ROUND)) {
                event.clearKind();
            }
        });
        assertViolation(Promise.ONE_OUTCOME, "d received the outcome of round b:rival-round and did not apply it");
    }

    @Test
    void findsAMissingEffect() throws Exception {
        faults.put("b", event -> {
            if (event.getEscrow().hasEffectIssued()) {
                event.clearKind();
            }
        });
        assertViolation(
                Promise.ATOMIC_EFFECTS, "committed 30 kW of pledge b:second, and its owner's log lacks that effect");
    }

    @Test
    void findsAnEffectOfAnAbortedRoundAndItsDoubleCount() throws Exception {
        faults.put("c", event -> {
            if (event.getEscrow().hasResolved()
                    && event.getEscrow().getPledgeName().equals("shared-again")) {
                event.getEscrowBuilder()
                        .getResolvedBuilder()
                        .setDisposition(Disposition.DISPOSITION_COMMITTED)
                        .setCommittedKw(70);
            }
        });
        assertThat(runAudit().violations())
                .containsExactly(
                        new Violation(
                                Promise.NO_DOUBLE_COUNT,
                                "with pledge c:shared-again to round b:rival-round, resource c:battery"
                                        + " has committed 140 kW of a capacity of 100 kW at "
                                        + Times.formatTime(1_798_768_800_000L)),
                        new Violation(
                                Promise.ATOMIC_EFFECTS,
                                "pledge c:shared-again took effect with 70 kW, which round b:rival-round did not commit"));
    }

    @Test
    void findsACommitmentAboveOneStepOfTheSchedule() throws Exception {
        faults.put("c", event -> {
            if (event.getEscrow().hasResourcePut()) {
                event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getTermsBuilder()
                        .addScheduleBuilder()
                        .setCapacityKw(69)
                        .getWindowBuilder()
                        .setStartMillis(1_798_770_000_000L)
                        .setEndMillis(1_798_770_000_001L);
            }
        });
        assertViolation(Promise.NO_DOUBLE_COUNT, "70 kW of a capacity of 69 kW");
    }

    @Test
    void findsACommitmentAboveAnEnergyBudget() throws Exception {
        faults.put("d", event -> {
            if (event.getActorId().equals("d:storage") && event.getEscrow().hasResourcePut()) {
                event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getTermsBuilder()
                        .getEnergyBudgetsBuilder(0)
                        .setEnergyKwh(9);
            }
        });
        assertViolation(Promise.NO_DOUBLE_COUNT, "10 kWh of a budget of 9 kWh");
    }

    @Test
    void findsAnArchiveThatIsNotTheLogThatPeersReceived() throws Exception {
        otherArchives.put("d", _ -> HISTORY.d.readBlock(1));
        assertThat(runAudit().violations()).isNotEmpty().allMatch(violation -> violation.promise() == Promise.ONE_LOG);
    }

    @Test
    void namesAMissingArchiveAndBlamesNoOtherLog() throws Exception {
        lastHeights.put("a", 0);
        CrossLogAudit.Report report = runAudit();
        assertThat(report.missingOrganizationIds()).containsExactly("a");
        assertThat(report.violations()).isEmpty();
    }
}
