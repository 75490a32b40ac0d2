package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.proto.EffectNotice;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StandbyWaitKnownIssueTest extends ContingencyScenario {
    /** Expected failure: the hydro plant runs with a false condition, so it should get a warning during the wait. */
    @Test
    @Tag("known-issue")
    void sendsARunningPlantNeitherNoticeNorWarningWhileAStandbyOwnerIsOverdue() {
        long lossMillis = WINDOW_START + 60_000;
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(lossMillis);
        federation.pause("north", lossMillis + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(lossMillis + 4_900);

        assertThat(listNotices()).extracting(EffectNotice::getEffectId).doesNotContain("east:hydro");
        assertThat(federation.getOrganization("east").warnings).isEmpty();
        federation.runUntil(lossMillis + 5_500);
        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(tuple("east:hydro", NOTICE_REASON_CONDITION_LOST));
    }

    /** Expected failure: the probe before a call withholds the notice until its owner is overdue, even past the start. */
    @Test
    @Tag("known-issue")
    void sendsNeitherNoticeNorWarningBeforeTheStartWhileAProbeIsUnanswered() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(WINDOW_START - 600);
        federation.pause("north", WINDOW_START + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(WINDOW_START + 300);

        assertThat(listNotices()).extracting(EffectNotice::getEffectId).doesNotContain("east:hydro");
        assertThat(federation.getOrganization("east").warnings).isEmpty();
        federation.runUntil(WINDOW_START + 1_000);
        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(tuple("east:hydro", NOTICE_REASON_CONDITION_LOST));
    }
}
