package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Window;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeclinedEnergyTest extends ResourceScenario {
    private static final long MINUTE = 60_000;

    DeclinedEnergyTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lowersABudgetByWhatIsDeclinedInADividedQuarterHour(boolean isPrunedFirst) {
        Window period = createWindowAtOffsets(HOUR + 6 * MINUTE, 24 * HOUR);
        putAccepted(ADMIN, createTerms(createBudget(period, 100)));
        commitPower(createWindowAtOffsets(HOUR + 9 * MINUTE, HOUR + 12 * MINUTE), 40);
        // Of its 3 kWh, 1 is in the period.
        commitPower(createWindowAtOffsets(HOUR, HOUR + 9 * MINUTE), 20);
        federation.runFor(isPrunedFirst ? 2 * HOUR : 0);
        federation.execute("east", AGENT, createResponse("east:pledge-1", EFFECT_RESPONSE_DECLINED));
        federation.runUntil(START + 3 * HOUR);
        federation.storeCheckpoints();

        putAccepted(ADMIN, createTerms(createBudget(period, 2)));
        putAccepted(ADMIN, createTerms(createBudget(period, 1)));

        assertThat(tryPut(ADMIN, createTerms(createBudget(period, 0))).getCode())
                .isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        assertThat(listRemainingKwh()).containsExactly(0L);
    }
}
