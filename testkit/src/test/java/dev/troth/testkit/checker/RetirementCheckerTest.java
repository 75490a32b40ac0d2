package dev.troth.testkit.checker;

import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRING;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test plants one violation of the rules of a retirement, and expects the check for it to fail. */
class RetirementCheckerTest extends CheckerScenario {
    RetirementCheckerTest() {
        super(Rules.VERSION_2);
        run.recordRetirement();
    }

    @Test
    void passesACorrectRun() {
        assertThat(run.createChecker().check(run.history, run.getLogs()).violations())
                .isEmpty();
    }

    @Test
    void catchesAReleasedHold() {
        run.editEvent(
                "west",
                matchEscrow("held", EscrowEvent::hasAbandoned),
                event -> event.getEscrowBuilder().getAbandonedBuilder().clearConsumedKw());
        assertViolation(Check.RETIREMENT, "abandoning west:held consumed 0 kW, expected 10");
    }

    @Test
    void catchesAnAbandonmentWithoutARetirement() {
        run.replaceEvent(
                "west",
                event -> event.getOrganization().getRetirementChanged().getState() == RETIREMENT_STATE_RETIRING,
                _ -> List.of());
        assertViolation(Check.RETIREMENT, "west abandoned home:lost without retiring home");
    }

    @Test
    void catchesAStreamThatIsNotClosed() {
        run.editMessages(
                "west", message -> message.getControl() == STREAM_CONTROL_CLOSE, StreamMessage.Builder::clearControl);
        assertViolation(Check.RETIREMENT, "west retired a peer without sending CLOSE");
    }
}
