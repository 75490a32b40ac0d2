package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Window;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Passes only while a put ignores the energy that rules version 1 discarded in a current budget's period. */
@Tag("known-issue")
class UpgradedBudgetKnownIssueTest extends ResourceScenario {
    UpgradedBudgetKnownIssueTest() {
        super(Rules.VERSION_1, EscrowLimits.DEFAULT);
    }

    @Test
    void acceptsABudgetBelowTheEnergyThatVersion1Discarded() {
        Window period = createWindow(0, 24);
        putAccepted(ADMIN, createTerms());
        commitPower(createWindow(1, 2), 40);
        federation.runUntil(START + 3 * HOUR);
        federation.storeCheckpoints();
        putAccepted(ADMIN, createTerms(createBudget(period, 1_000)));
        commitPower(createWindow(5, 6), 40);
        federation.getOrganization("east").rules = Rules.NEWEST;
        federation.storeCheckpoints();

        CommandResult result = putResource(BATTERY, createTerms(createBudget(period, 60)));

        // Expected failure: the put should be refused, because the period has 80 kWh committed.
        assertThat(result).isInstanceOf(CommandResult.OfResource.class);
        assertThat(listRemainingKwh()).containsExactly(20L);
    }
}
