package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The test passes only while its fault exists. */
@Tag("known-issue")
class StandbyConditionKnownIssueTest extends ContingencyScenario {
    @Test
    void callsNoStandbyForALostConditionWhileTheTargetHolds() {
        putResources(800, "east:base", "east:tripping", "west:dependent", "north:reserve");
        openRound(ROUND, createRoundTerms(800).setCapKw(1_000).setStandbyKw(100));
        submitAccepted(ROUND, "base", createFirm("east:base", 800));
        submitAccepted(ROUND, "tripping", createFirm("east:tripping", 100));
        submitAccepted(
                ROUND,
                "dependent",
                createFirm("west:dependent", 100)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(1_000)));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("north:reserve", 100).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:base", "east:tripping", "west:dependent");
        federation.runUntil(WINDOW_START + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:tripping");
        federation.runFor(10_000);

        // Expected failure: the home should call the reserve, which restores the running plant's condition.
        assertThat(getPledge("west:dependent").getConditionLost()).isTrue();
        assertThat(getPledge("north:reserve").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
    }
}
