package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.WarningReason;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyWaitTest extends ContingencyScenario {
    @Test
    void warnsARunningPlantWhileAStandbyOwnerIsOverdue() {
        long lossMillis = WINDOW_START + 60_000;
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(lossMillis);
        federation.pause("north", lossMillis + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(lossMillis + 400);

        assertThat(listNotices()).extracting(EffectNotice::getEffectId).doesNotContain("east:hydro");
        assertThat(listWarningReasons("east")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(listWarningReasons("west")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
        federation.runUntil(lossMillis + 5_500);
        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(tuple("east:hydro", NOTICE_REASON_CONDITION_LOST));
    }

    @Test
    void warnsBeforeTheStartWhileAProbeIsUnanswered() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(WINDOW_START - 600);
        federation.pause("north", WINDOW_START + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(WINDOW_START - 200);

        assertThat(listNotices()).extracting(EffectNotice::getEffectId).doesNotContain("east:hydro");
        assertThat(listWarningReasons("east")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(listWarningReasons("west")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
        federation.runUntil(WINDOW_START + 1_000);
        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(tuple("east:hydro", NOTICE_REASON_CONDITION_LOST));
    }

    @Test
    void clearsTheWarningOnceTheCalledPlantAcknowledges() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 63_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 61_000);
        assertThat(federation.getOrganization("east").warnings.getLast().getUnconfirmedOrganizationsList())
                .containsExactly("north", "west");
        federation.runUntil(DEADLINE + 65_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "north:peaker");
        federation.runFor(1_000);

        assertThat(listWarningReasons("east"))
                .startsWith(WARNING_REASON_CONDITION_AT_RISK)
                .endsWith(WARNING_REASON_CLEARED)
                .containsOnlyOnce(WARNING_REASON_CLEARED);
        assertThat(getPledge("east:hydro").getConditionLost()).isFalse();
    }

    private List<WarningReason> listWarningReasons(String organizationId) {
        return federation.getOrganization(organizationId).warnings.stream()
                .map(EffectWarning::getReason)
                .toList();
    }
}
