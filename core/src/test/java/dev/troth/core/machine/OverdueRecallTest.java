package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A round recalls the grant of a later round, whose home is down and which waits 2 minutes for west. */
class OverdueRecallTest extends Scenario {
    private static final String ROUND_ID = "home:earlier";

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(DEADLINE + 150_000);
        Promises.checkAll(federation);
    }

    @Test
    void repeatsTheRecallWhenTheLaterHomeReturns() {
        closeRounds(6_000, "north:later");
        federation.runUntil(DEADLINE + 7_000);

        assertThat(getPledge("east:earlier").getEffectIssued()).isTrue();
    }

    @Test
    void staysParkedWhileTheLaterHomeIsDown() {
        closeRounds(50_000, "north:later");
        federation.runUntil(DEADLINE + 49_000);

        assertThat(federation.getOrganization("home").events)
                .filteredOn(event ->
                        event.getRound().hasAttemptStarted() || event.getRound().hasParked())
                .hasSize(2);

        federation.runUntil(DEADLINE + 51_000);

        assertThat(getPledge("east:earlier").getEffectIssued()).isTrue();
    }

    @Test
    void recallsAnotherGrantInPlaceOfTheOverdueOne() {
        closeRounds(80_000, "east:middle", "north:later");
        federation.runUntil(DEADLINE + 5_000);

        assertThat(getPledge("east:earlier").getEffectIssued()).isTrue();
    }

    private void closeRounds(long outageEndMillis, String... laterRoundIds) {
        putResources(10L * laterRoundIds.length, "east:plant", "west:plant");
        openRound(ROUND_ID, createRoundTerms(10).setDeadlineMillis(DEADLINE - 1).setDecideByMillis(DEADLINE + 60_000));
        submitAccepted(ROUND_ID, "earlier", createShared("east:plant", 10));
        for (String roundId : laterRoundIds) {
            String name = roundId.replace(':', '-');
            openRound(roundId, createRoundTerms(20).setGraceMillis(120_000));
            submitAccepted(roundId, name, createShared("east:plant", 10));
            submitAccepted(roundId, name, createFirm("west:plant", 10));
        }
        federation.pause("west", DEADLINE + 90_000);
        federation.pause("home", DEADLINE + 1_000);
        federation.runUntil(DEADLINE + 500);
        federation.pause("north", DEADLINE + outageEndMillis);
    }
}
