package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import org.junit.jupiter.api.Test;

class PostponedAppliedFlowTest extends FlowScenario {
    private static final long DEADLINE_MILLIS = START + HOUR / 2;

    PostponedAppliedFlowTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT.withBurstThresholds(256, 1));
    }

    @Test
    void resumesOffersWhenTheHomesOwnPostponedAppliedSettlesTheRound() {
        setBudget("home");
        putResources(1_000_000, "home:plant", "east:plant");
        openRound("home:earlier", createRoundTerms(1_000_000).setDeadlineMillis(DEADLINE_MILLIS));
        submitAccepted("home:earlier", createName(), createFirm("home:plant", 1));
        openRound("home:first", createRoundTerms(1_000_000).setDeadlineMillis(DEADLINE_MILLIS));
        submitAccepted("home:first", createName(), createFirm("home:plant", 1));
        openRound("home:second", createRoundTerms(1).setDeadlineMillis(START + HOUR));
        fillHome("east");
        repeatUntilRefused(
                "east", AGENT, 50, () -> createSubmit("home:first", createName(), createFirm("east:plant", 1)));
        federation.runUntil(DEADLINE_MILLIS - 1);
        assertThat(countAdmittedToSecondRound()).isZero();
        federation.disableCheckpointsUntil(DEADLINE_MILLIS + 2_100);

        federation.runUntil(DEADLINE_MILLIS + 1_640);

        assertThat(getRound("home:first").getSettled()).isTrue();
        assertThat(countAdmittedToSecondRound()).isOne();
    }

    private int countAdmittedToSecondRound() {
        return countAdmitted(
                "east", AGENT, 1, () -> createSubmit("home:second", createName(), createLargeTerms("east")));
    }
}
