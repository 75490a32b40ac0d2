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
    private static final String INCOMPLETE_SEARCH = " with the best standby call of an incomplete search";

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

        assertThat(getRound(ROUND).getStandDown().getReason()).endsWith(INCOMPLETE_SEARCH);
        assertThat(getRound(ROUND).getSearchLimited()).isTrue();
    }

    /** The search rejects 100 kW of the reserve, whose condition then needs the retired owner. It takes a few steps. */
    @Test
    void namesNoStepLimitIfTheSearchSkipsAmountsBesideARetiredOwner() {
        putResources(1_000, "east:plant", "home:plant");
        openRound(ROUND, createRoundTerms(500).setRequiredKw(500).setMaxKw(500).setStandbyKw(500));
        submitAccepted(ROUND, "base", createFirm("east:plant", 400));
        submitAccepted(ROUND, "tripping", createFirm("home:plant", 100));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("home:plant", 500)
                        .setMinKw(100)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(500))
                        .setPricePerMwh(10)
                        .setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:base", "home:tripping");
        federation.execute("home", Requests.ADMIN, Requests.createRetire("east"));
        federation.runFor(5_000);

        respond(EFFECT_RESPONSE_DECLINED, "home:tripping");
        federation.runFor(1_000);

        assertThat(getRound(ROUND).getSearchLimited()).isTrue();
        assertThat(getRound(ROUND).getStandDown().getReason())
                .isEqualTo("400 kW remain of required_kw=500" + INCOMPLETE_SEARCH);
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
