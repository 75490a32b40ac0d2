package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Retirement;
import dev.troth.proto.Window;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Rules version 4 records the window of each finalized round that had a pledge, even one that was not committed. */
class OldDepartureTest extends Scenario {
    OldDepartureTest() {
        super(Rules.VERSION_4);
    }

    @Test
    void waitsAfterTheUpgradeOnlyForTheWindowsOfCommitmentsAndOwnRounds() {
        finalizeWithoutEast("home:peak", createWindow(1, 2));
        upgradeAll();

        assertThat(requestDeparture("west").getWaitingFor()).endsWith(formatHour(2));
        assertThat(requestDeparture("home").getWaitingFor()).endsWith(formatHour(2));
        assertThat(requestDeparture("east").getState()).isEqualTo(RETIREMENT_STATE_RETIRED);
    }

    @Test
    void waitsForAnEarlierCommitmentButNotForTheUncommittedWindowAfterIt() {
        putResources(50, "east:other");
        openRound("home:early", createRoundTerms(50).setWindow(createWindow(1, 2)));
        submitAccepted("home:early", "other", createFirm("east:other", 50));
        finalizeWithoutEast("home:late", createWindow(5, 6));
        assertThat(requestDeparture("east").getWaitingFor()).endsWith(formatHour(6));
        upgradeAll();

        assertThat(requestDeparture("east").getWaitingFor()).endsWith(formatHour(2));
    }

    private void finalizeWithoutEast(String roundId, Window window) {
        putResources(50, "east:plant", "west:plant");
        openRound(roundId, createRoundTerms(50).setWindow(window));
        submitAccepted(roundId, "p", createFirm("east:plant", 50));
        submitAccepted(roundId, "p", createFirm("west:plant", 50));
        federation.execute("east", AGENT, createWithdraw(roundId, "p"));
        federation.runUntil(DEADLINE + 1_000);
    }

    private void upgradeAll() {
        federation.getOrganizations().forEach(organization -> organization.rules = Rules.NEWEST);
        federation.storeCheckpoints();
    }

    private Retirement requestDeparture(String organizationId) {
        CommandResult result = federation.execute(organizationId, ADMIN, createRetire(organizationId));
        return ((CommandResult.OfRetirement) result).retirement();
    }

    private static String formatHour(int hour) {
        return Instant.ofEpochMilli(START + hour * HOUR).toString();
    }
}
