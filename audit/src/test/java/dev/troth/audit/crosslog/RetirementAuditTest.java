package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.RetirementHistory;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import org.junit.jupiter.api.Test;

class RetirementAuditTest extends AuditScenario {
    RetirementAuditTest() {
        super(new RetirementHistory());
    }

    @Test
    void countsTheCommittedPledgeOfAnAbandonedRoundAsUnissued() throws Exception {
        assertThat(runAudit().unissuedCount()).isEqualTo(1);
    }

    @Test
    void findsAnAbandonmentWithoutARetirement() throws Exception {
        faults.put("b", event -> {
            if (event.getOrganization().hasRetirementChanged()) {
                event.clearOrganization();
            }
        });

        assertThat(runAudit().violations())
                .contains(
                        new Violation(Promise.ONE_OUTCOME, "b abandoned round a:abandoned without retiring its home"));
    }

    @Test
    void findsAnAbandonmentThatReplacesAReceivedOutcome() throws Exception {
        faults.put("b", event -> {
            if (event.getParticipation().hasOutcomeApplied()
                    && event.getActorId().equals(RetirementHistory.APPLIED_ROUND)) {
                event.getParticipationBuilder()
                        .getOutcomeAppliedBuilder()
                        .setStatus(RoundStatus.ROUND_STATUS_ABANDONED);
            }
        });

        assertThat(runAudit().violations())
                .contains(new Violation(
                        Promise.ONE_OUTCOME, "b received the outcome of round a:applied and did not apply it"));
    }

    @Test
    void findsAnAbandonmentThatIsLoggedAsAnAbort() throws Exception {
        faults.put("b", event -> {
            if (event.getParticipation().getOutcomeApplied().getStatus() == RoundStatus.ROUND_STATUS_ABANDONED) {
                event.getParticipationBuilder().getOutcomeAppliedBuilder().setStatus(RoundStatus.ROUND_STATUS_ABORTED);
            }
        });

        assertViolation(Promise.ONE_OUTCOME, "applied an outcome of round a:abandoned that its home did not log");
    }

    @Test
    void findsAForwardedOutcomeThatTheHomeDidNotLog() throws Exception {
        faults.put("b", event -> {
            if (event.getEscrow().hasAbandoned()
                    && event.getEscrow().getPledgeName().equals("unanswered")) {
                event.setActorId(RetirementHistory.ABANDONED_ROUND)
                        .getParticipationBuilder()
                        .getOutcomeLearnedBuilder()
                        .getSummaryBuilder()
                        .setStatus(RoundStatus.ROUND_STATUS_ABORTED);
            }
        });

        assertViolation(Promise.ONE_OUTCOME, "applied an outcome of round a:abandoned that its home did not log");
    }

    @Test
    void findsAReleasedHold() throws Exception {
        faults.put("b", event -> {
            if (event.getEscrow().hasAbandoned()) {
                event.getEscrowBuilder().getAbandonedBuilder().setConsumedKw(0);
            }
        });

        assertViolation(Promise.NO_DOUBLE_COUNT, "b:held consumed 0 kW of the 60 kW");
    }

    @Test
    void findsAnAbandonedHoldThatIsCommittedAgain() throws Exception {
        faults.put("b", event -> {
            if (event.getParticipation().hasAnnounced() && event.getActorId().equals(RetirementHistory.NEXT_ROUND)) {
                Window.Builder window =
                        event.getParticipationBuilder().getAnnouncedBuilder().getWindowBuilder();
                window.setStartMillis(window.getStartMillis() - 1);
            }
        });

        assertViolation(Promise.NO_DOUBLE_COUNT, "110 kW of a capacity of 100 kW");
    }
}
