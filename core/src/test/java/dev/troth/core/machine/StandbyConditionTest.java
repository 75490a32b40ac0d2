package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running plant of 100 kW requires a total of 1,000 kW, which is above the target. */
class StandbyConditionTest extends ContingencyScenario {
    @ParameterizedTest
    @CsvSource({"100, 0", "100, 1000", "300, 0"})
    void callsStandbyForAConditionAboveTheTarget(long trippingKw, long maxKw) {
        runUntilTrip(trippingKw, /* minReserveKw= */ 1, maxKw);

        assertThat(getPledge("west:dependent").getConditionLost()).isFalse();
        assertThat(getPledge("north:reserve").getCommittedKw()).isEqualTo(trippingKw);
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(1_000);
    }

    @Test
    void callsNoStandbyThatWouldExceedMaxKw() {
        runUntilTrip(100, /* minReserveKw= */ 400, /* maxKw= */ 1_200);

        assertThat(getPledge("west:dependent").getConditionLost()).isTrue();
        assertThat(getPledge("north:reserve").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
    }

    private void runUntilTrip(long trippingKw, long minReserveKw, long maxKw) {
        putResources(800, "east:base", "east:tripping", "west:dependent", "north:reserve");
        openRound(ROUND, createRoundTerms(800).setCapKw(1_000).setStandbyKw(100).setMaxKw(maxKw));
        submitAccepted(ROUND, "base", createFirm("east:base", 900 - trippingKw));
        submitAccepted(ROUND, "tripping", createFirm("east:tripping", trippingKw));
        submitAccepted(
                ROUND,
                "dependent",
                createFirm("west:dependent", 100)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(1_000)));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("north:reserve", 400)
                        .setMinKw(minReserveKw)
                        .setPricePerMwh(90)
                        .setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:base", "east:tripping", "west:dependent");
        federation.runUntil(WINDOW_START + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:tripping");
        federation.runFor(10_000);
    }
}
