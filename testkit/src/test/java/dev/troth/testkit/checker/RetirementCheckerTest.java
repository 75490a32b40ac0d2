package dev.troth.testkit.checker;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.history.Observation;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import org.junit.jupiter.api.Test;

/** Each test plants one violation in a run in which {@code east} retires {@code home}. */
class RetirementCheckerTest extends CheckerScenario {
    RetirementCheckerTest() {
        super(Rules.VERSION_4);
        run.recordRetirement();
    }

    @Test
    void passesACorrectRun() {
        assertThat(run.createChecker()
                        .withReplay(LogReplay::new)
                        .checkBothWays(run.history, run.getLogs())
                        .violations())
                .isEmpty();
    }

    @Test
    void catchesAnAbandonmentWithoutARetirement() {
        run.editEvents(
                "east",
                event -> event.getOrganization().hasRetirementChanged(),
                event -> event.getOrganizationBuilder()
                        .getRetirementChangedBuilder()
                        .setId("west"));

        assertViolation(Check.RETIREMENT, "east abandoned home:lost without retiring its home");
    }

    @Test
    void catchesAnAbandonmentThatReplacesAnOutcome() {
        setAppliedStatus("west", "home:main", ROUND_STATUS_ABANDONED);

        assertViolation(Check.RETIREMENT, "west abandoned home:main without retiring its home");
    }

    @Test
    void catchesAnAbandonmentThatIsLoggedAsAnAbort() {
        setAppliedStatus("east", "home:lost", ROUND_STATUS_ABORTED);

        assertViolation(Check.ONE_OUTCOME, "home:lost");
    }

    @Test
    void catchesAReportedAbandonmentThatIsNotLogged() {
        run.history.record(new Observation.RoundRead(
                "west",
                Round.newBuilder()
                        .setId("home:main")
                        .setStatus(ROUND_STATUS_ABANDONED)
                        .build()));

        assertViolation(Check.ONE_OUTCOME, "home:main");
    }

    @Test
    void catchesAReleasedHold() {
        run.editEvent(
                "east",
                matchEscrow("held", EscrowEvent::hasAbandoned),
                event -> event.getEscrowBuilder().getAbandonedBuilder().setConsumedKw(0));

        assertViolation(Check.RETIREMENT, "abandoning east:held consumed 0 kW, expected 60");
    }

    @Test
    void catchesAnAbandonedHoldThatIsPledgedAgain() {
        run.editEvent(
                "east",
                event -> event.getActorId().equals("east:held")
                        && event.getEscrow().hasResourcePut(),
                event -> event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getTermsBuilder()
                        .setCapacityKw(99));

        assertViolation(Check.NO_DOUBLE_COUNT, "east:held exceeds its capacity");
    }

    private void setAppliedStatus(String organizationId, String roundId, RoundStatus status) {
        run.editEvent(
                organizationId,
                event -> event.getActorId().equals(roundId)
                        && event.getParticipation().hasOutcomeApplied(),
                event -> event.getParticipationBuilder()
                        .getOutcomeAppliedBuilder()
                        .setStatus(status));
    }
}
