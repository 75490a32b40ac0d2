package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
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

    /** The silent plant counts toward {@code max_kw}, so only a call of exactly the target satisfies the conditions. */
    @Test
    void showsThatASearchAfterSilenceGaveUpWithoutACall() {
        decideLargeRound(
                createRoundTerms(TARGET_KW).setMaxKw(2 * TARGET_KW),
                pledge -> pledge.setCondition(Condition.newBuilder().setTotalAtLeastKw(TARGET_KW)));

        federation.runFor(20_000);

        assertThat(getRound(ROUND).getCalledKw()).isZero();
        assertThat(getRound(ROUND).getSearchLimited()).isTrue();
        // This ends the searches that each later evaluation would repeat.
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:plant");
    }

    private void runUntilTrip(long requiredKw) {
        decideLargeRound(
                createRoundTerms(TARGET_KW).setRequiredKw(requiredKw).setMaxKw(TARGET_KW), UnaryOperator.identity());
        respond(EFFECT_RESPONSE_DECLINED, "east:plant");
        federation.runFor(1_000);
    }

    private void decideLargeRound(RoundTerms.Builder terms, UnaryOperator<PledgeTerms.Builder> customizeStandby) {
        putResources(4 * TARGET_KW, "east:plant", "west:fleet");
        openRound(ROUND, terms.setCapKw(TARGET_KW).setStandbyKw(4 * TARGET_KW));
        submitAccepted(ROUND, "plant", createFirm("east:plant", TARGET_KW));
        var random = new SplittableRandom(1);
        for (int index = 0; index < 40; index++) {
            long kw = 1_000 * random.nextLong(2_500, 7_500) + (index == 0 ? 1 : 0);
            submitAccepted(
                    ROUND,
                    "p" + index,
                    customizeStandby.apply(
                            createFirm("west:fleet", kw).setPricePerMwh(1).setStandby(true)));
        }
        federation.runUntil(DEADLINE + 300);
        assertThat(getRound(ROUND).getSearchLimited()).isFalse();
    }
}
