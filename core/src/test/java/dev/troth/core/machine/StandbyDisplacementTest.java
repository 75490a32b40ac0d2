package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import dev.troth.proto.EffectNotice;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants require the whole target, which is also {@code max_kw}, so the effects that a call restores compete with it. */
class StandbyDisplacementTest extends ContingencyScenario {
    @Test
    void displacesNoEffectIfASubsetOfTheStandbyEqualsTheLoss() {
        putResources(2_000_000, "east:fleet", "north:fleet");
        openRound(ROUND, createRoundTerms(800_000).setMaxKw(800_000).setStandbyKw(2_000_000));
        var condition = Condition.newBuilder().setTotalAtLeastKw(800_000);
        for (int index = 0; index < 20; index++) {
            submitAccepted(ROUND, "p" + index, createFirm("east:fleet", 40_000).setCondition(condition));
        }
        var random = new SplittableRandom(1);
        for (int index = 0; index < 40; index++) {
            submitAccepted(
                    ROUND,
                    "s" + index,
                    createFirm("north:fleet", 100 * random.nextLong(10, 500))
                            .setPricePerMwh(100 + index)
                            .setStandby(true));
        }
        federation.runUntil(DEADLINE + 300);

        respond(EFFECT_RESPONSE_DECLINED, "east:p0");
        federation.runFor(1_000);

        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(40_000);
        assertThat(getRound(ROUND).getSearchLimited()).isFalse();
        assertThat(listNotices()).extracting(EffectNotice::getReason).containsExactly(NOTICE_REASON_DECLINED);
    }

    /** The call leaves 50 kW of {@code max_kw}, which fit the hydro plant but not the cheaper pump that requires it. */
    @Test
    void keepsAnEffectThatFitsOnlyWithoutItsDependent() {
        putResources(800, "east:healthy", "east:tripping", "west:hydro", "west:pump", "north:reserve");
        openRound(ROUND, createRoundTerms(700).setMaxKw(800).setStandbyKw(100));
        submitAccepted(ROUND, "healthy", createFirm("east:healthy", 400));
        submitAccepted(ROUND, "tripping", createFirm("east:tripping", 320));
        submitAccepted(
                ROUND,
                "hydro",
                createFirm("west:hydro", 50)
                        .setPricePerMwh(2)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(800)));
        submitAccepted(
                ROUND,
                "pump",
                createFirm("west:pump", 30).setCondition(Condition.newBuilder().setRequiresPledge("west:hydro")));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("north:reserve", 350).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:healthy", "east:tripping", "west:hydro", "west:pump");

        respond(EFFECT_RESPONSE_DECLINED, "east:tripping");
        federation.runFor(2_000);

        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(350);
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
        assertThat(listNotices())
                .extracting(EffectNotice::getReason)
                .containsExactlyInAnyOrder(NOTICE_REASON_DECLINED, NOTICE_REASON_CONDITION_LOST);
    }

    @ParameterizedTest
    @CsvSource({"800, 400, 2", "0, 400, 2", "800, 360, 1", "0, 360, 1"})
    void restoresTheTargetWithoutTheEffectsThatNoLongerFit(long requiredKw, long reserveKw, int lostCount) {
        putResources(800, "east:healthy", "east:tripping", "west:first", "west:second", "north:reserve");
        openRound(ROUND, createRoundTerms(800).setMaxKw(800).setStandbyKw(100).setRequiredKw(requiredKw));
        submitAccepted(ROUND, "healthy", createFirm("east:healthy", 400));
        submitAccepted(ROUND, "tripping", createFirm("east:tripping", 320));
        var condition = Condition.newBuilder().setTotalAtLeastKw(800);
        submitAccepted(ROUND, "first", createFirm("west:first", 40).setCondition(condition));
        submitAccepted(ROUND, "second", createFirm("west:second", 40).setCondition(condition));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("north:reserve", reserveKw).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:healthy", "east:tripping", "west:first", "west:second");
        federation.runFor(2_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:tripping");
        federation.runFor(2_000);

        assertThat(getRound(ROUND).hasStandDown()).isFalse();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(reserveKw);
        assertThat(listNotices())
                .extracting(EffectNotice::getReason)
                .containsOnly(NOTICE_REASON_DECLINED, NOTICE_REASON_CONDITION_LOST)
                .hasSize(1 + lostCount);
    }
}
