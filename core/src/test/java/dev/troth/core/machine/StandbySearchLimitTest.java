package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StandbySearchLimitTest extends ContingencyScenario {
    private static final long TARGET_KW = 100_000_500;

    /** Every sum of the standby pledges is 0 or 1 modulo 1,000, so none is the target, and no table fits the step limit. */
    @Test
    void showsThatTheSearchForACallGaveUp() {
        runUntilTrip(/* requiredKw= */ 0);

        assertThat(getRound(ROUND).getCalledKw()).isPositive();
        assertThat(getRound(ROUND).getSearchLimited()).isTrue();
    }

    @Test
    void statesInTheStandDownThatTheSearchGaveUp() {
        runUntilTrip(TARGET_KW);

        assertThat(getRound(ROUND).getStandDown().getReason()).contains("step limit");
        assertThat(getRound(ROUND).getSearchLimited()).isTrue();
    }

    private void runUntilTrip(long requiredKw) {
        putResources(4 * TARGET_KW, "east:plant", "west:fleet");
        openRound(
                ROUND,
                createRoundTerms(TARGET_KW)
                        .setCapKw(TARGET_KW)
                        .setRequiredKw(requiredKw)
                        .setMaxKw(TARGET_KW)
                        .setStandbyKw(4 * TARGET_KW));
        submitAccepted(ROUND, "plant", createFirm("east:plant", TARGET_KW));
        var random = new SplittableRandom(1);
        for (int index = 0; index < 40; index++) {
            long kw = 1_000 * random.nextLong(2_500, 7_500) + (index == 0 ? 1 : 0);
            submitAccepted(
                    ROUND,
                    "p" + index,
                    createFirm("west:fleet", kw).setPricePerMwh(1).setStandby(true));
        }
        federation.runUntil(DEADLINE + 300);
        assertThat(getRound(ROUND).getSearchLimited()).isFalse();

        respond(EFFECT_RESPONSE_DECLINED, "east:plant");
        federation.runFor(1_000);
    }
}
