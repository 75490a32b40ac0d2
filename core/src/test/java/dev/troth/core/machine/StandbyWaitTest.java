package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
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
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.WarningReason;
import java.util.List;
import java.util.stream.Stream;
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

    @Test
    void warnsBeforeTheAcknowledgementTimeoutOnceANoticeHasWaitedForASecond() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 3_000);
        federation.pause("north", DEADLINE + 7_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 4_000);
        assertThat(listWarningReasons("east")).isEmpty();
        federation.runUntil(DEADLINE + 4_300);
        assertThat(listWarningReasons("east")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(listWarningReasons("west")).containsExactly(WARNING_REASON_TARGET_AT_RISK);

        federation.runUntil(DEADLINE + 8_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "north:peaker");
        federation.runUntil(DEADLINE + 9_000);
        assertThat(listWarningReasons("east")).endsWith(WARNING_REASON_CLEARED);
    }

    @Test
    void keepsTheAcknowledgementTimeoutAfterAShortWait() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 3_000);
        federation.pause("north", DEADLINE + 3_500);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 14_900);
        assertThat(listWarningReasons("east")).isEmpty();

        federation.runUntil(DEADLINE + 15_600);
        assertThat(listWarningReasons("east")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
    }

    @Test
    void reportsNoMoreAssuredKwThanTheLastNoticeBetweenTwoCalls() {
        putResources(500, "home:plant", "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(100).setCapKw(140).setMaxKw(450).setStandbyKw(700));
        submitAccepted(ROUND, "base", createFirm("home:plant", 100));
        submitAccepted(ROUND, "tripping", createFirm("home:plant", 10));
        submitAccepted(ROUND, "near", createStandby("east:plant", 100));
        submitAccepted(ROUND, "silent", createStandby("east:plant", 50));
        submitAccepted(ROUND, "far", createStandby("west:plant", 100));
        submitAccepted(ROUND, "large", createStandby("west:plant", 400));
        submitDependent("first", "east:near", "east:silent");
        submitDependent("second", "west:far");
        submitDependent("third", "west:large");
        federation.runUntil(DEADLINE + 1_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:base", "home:tripping", "east:first", "east:second", "east:third");
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("west", DEADLINE + 60_900);

        respond(EFFECT_RESPONSE_DECLINED, "home:tripping");
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:near");
        federation.runUntil(DEADLINE + 60_899);
        assertThat(getRound("east", ROUND).getAssuredKw()).isEqualTo(140);

        federation.runFor(1_000);
        assertThat(getRound("east", ROUND).getAssuredKw()).isEqualTo(200);
        assertThat(federation.getOrganizations())
                .allSatisfy(organization ->
                        assertThat(organization.listInvalidMessageReasons()).isEmpty());
    }

    @Test
    void notifiesTheHomesOwnPlantOfALossThatNoCallCanRestore() {
        putResources(400, "home:plant", "north:plant", "west:plant");
        putResource("home:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(400).setMaxKw(400).setStandbyKw(500));
        submitAccepted(ROUND, "line", createFirm("home:line", 400));
        submitAccepted(ROUND, "plant", createFirm("home:plant", 400).setCondition(requirePledge("home:line")));
        submitAccepted(ROUND, "large", createStandby("north:plant", 400));
        submitAccepted(ROUND, "small", createStandby("west:plant", 100).setPricePerMwh(5));
        federation.runUntil(DEADLINE + 1_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:line", "home:plant");
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 90_000);

        respond(EFFECT_RESPONSE_DECLINED, "home:line");

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasNoticeSent)).isFalse();
        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(tuple("home:plant", NOTICE_REASON_CONDITION_LOST));
        assertThat(getRound(ROUND).getPledgesList()).contains(getPledge("home:plant"));
    }

    private static PledgeTerms.Builder createStandby(String resourceId, long kw) {
        return createFirm(resourceId, kw).setPricePerMwh(100).setStandby(true);
    }

    /** Submits a pledge that requires either {@code home:tripping} or all of {@code standbyIds}. */
    private void submitDependent(String name, String... standbyIds) {
        PledgeTerms.Builder terms = createFirm("east:plant", 10);
        terms.getConditionBuilder()
                .getAnyOfBuilder()
                .addConditions(requirePledge("home:tripping"))
                .addConditionsBuilder()
                .getAllOfBuilder()
                .addAllConditions(
                        Stream.of(standbyIds).map(Requests::requirePledge).toList());
        submitAccepted(ROUND, name, terms);
    }

    private List<WarningReason> listWarningReasons(String organizationId) {
        return federation.getOrganization(organizationId).warnings.stream()
                .map(EffectWarning::getReason)
                .toList();
    }
}
