package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.Window;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Earlier rules pruned commitments without recording their declines. Each test passes only while that affects a put. */
@Tag("known-issue")
class ResourceKnownIssueTest extends ResourceScenario {
    private static final long MINUTE = 60_000;
    private static final Window DAY = createWindow(0, 24);

    ResourceKnownIssueTest() {
        super(Rules.VERSION_2, EscrowLimits.DEFAULT);
    }

    @Test
    void countsDeclinedEnergyThatVersion2Pruned() {
        putAccepted(ADMIN, createTerms(createBudget(DAY, 100)));
        commitPower(createWindow(1, 2), 40);
        declineFirstPledge();
        federation.runUntil(START + 3 * HOUR);
        activateRules(Rules.VERSION_3);
        activateRules(Rules.VERSION_4);

        assertBudgetIsRefused(DAY, 39);
    }

    @Test
    void countsDeclinedEnergyThatVersion3PrunedInADividedQuarterHour() {
        activateRules(Rules.VERSION_3);
        Window period = createWindowAtOffsets(HOUR + 6 * MINUTE, 24 * HOUR);
        putAccepted(ADMIN, createTerms(createBudget(period, 100)));
        commitPower(createWindowAtOffsets(HOUR + 9 * MINUTE, HOUR + 12 * MINUTE), 40);
        commitPower(createWindowAtOffsets(HOUR, HOUR + 3 * MINUTE), 20);
        declineFirstPledge();
        federation.runUntil(START + 3 * HOUR);

        activateRules(Rules.VERSION_4);
        assertBudgetIsRefused(period, 1);
    }

    /** Expected failure: the put should succeed, because all energy of {@code period} is declined. */
    private void assertBudgetIsRefused(Window period, long energyKwh) {
        ApiError refusal = tryPut(ADMIN, createTerms(createBudget(period, energyKwh)));
        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        assertThat(refusal.getMessage()).contains("what past windows have committed");
        putAccepted(ADMIN, createTerms(createBudget(period, energyKwh + 1)));
    }

    private void declineFirstPledge() {
        Command decline = createResponse("east:pledge-1", EFFECT_RESPONSE_DECLINED);
        assertThat(getRefusal(federation.execute("east", AGENT, decline)).getMessage())
                .isEmpty();
    }

    private void activateRules(Rules rules) {
        federation.getOrganization("east").rules = rules;
        federation.storeCheckpoints();
    }
}
