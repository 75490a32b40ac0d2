package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWithdraw;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The test passes only while its fault exists. */
@Tag("known-issue")
class OldDepartureKnownIssueTest extends Scenario {
    OldDepartureKnownIssueTest() {
        super(Rules.VERSION_4);
    }

    @Test
    void waitsToLeaveForAnUncommittedWindowThatVersion4Recorded() {
        putResources(50, "east:plant", "west:plant");
        openRound("home:peak", createRoundTerms(50));
        submitAccepted("home:peak", "p", createFirm("east:plant", 50));
        submitAccepted("home:peak", "p", createFirm("west:plant", 50));
        federation.execute("east", AGENT, createWithdraw("home:peak", "p"));
        federation.runUntil(DEADLINE + 1_000);
        federation.getOrganization("east").rules = Rules.NEWEST;
        federation.storeCheckpoints();

        var result = (CommandResult.OfRetirement) federation.execute("east", ADMIN, createRetire("east"));

        // Expected failure: East has no commitment, so it should leave at once.
        assertThat(listEffects("east")).isEmpty();
        assertThat(result.retirement().getWaitingFor()).contains("the last delivery window");
    }
}
