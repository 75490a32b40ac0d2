package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EscrowInterval;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest extends ContingencyScenario {
    @Test
    void replacesADeclinedPlantInOneRoundTripWithoutANoticeForItsDependent() {
        decideRound(createCappedTerms().setStandbyKw(400));
        acknowledgeCommitted();
        assertThat(getPledge("north:peaker").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(getPledge("west:diesel").getDisposition()).isEqualTo(DISPOSITION_SURPLUS);
        federation.runUntil(WINDOW_START + 60_000);
        assertThat(listEffects("north")).isEmpty();

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(listEffects("north"))
                .extracting(Effect::getKw, Effect::getLate)
                .containsExactly(tuple(450L, true));
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:smelter");
        assertThat(getRound("west", ROUND).getRemainingKw()).isEqualTo(850);
        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(450);
    }

    @Test
    void callsOnlyTheNeededPartOfADivisiblePledgeAndReleasesTheRest() {
        decideRound(
                createCappedTerms().setStandbyKw(400),
                createFirm("north:peaker", 450).setMinKw(10));

        respond(EFFECT_RESPONSE_DECLINED, "west:battery");

        assertThat(listEffects("north")).extracting(Effect::getKw).containsExactly(200L);
        assertThat(getResource("north:peaker").getEscrowList())
                .extracting(EscrowInterval::getFreeKw)
                .containsExactly(300L);
    }

    @Test
    void replacesASilentOrganization() {
        decideRound(createCappedTerms().setStandbyKw(700));
        federation.pause("east", WINDOW_START + 2 * HOUR);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "west:battery");

        federation.runUntil(DEADLINE + 14_900);
        assertThat(getRound(ROUND).getCalledKw()).isZero();
        federation.runUntil(DEADLINE + 15_300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "north:peaker", "west:diesel");

        assertThat(getRound(ROUND).getAssuredKw()).isEqualTo(900);
        federation.runUntil(WINDOW_START + 2 * HOUR);
    }

    @Test
    void doesNotTakeItsOwnOutageForSilence() {
        decideRound(createCappedTerms().setStandbyKw(700));
        federation.isolate("home", DEADLINE + 61_000);
        federation.delayTimers("home", DEADLINE + 60_000);
        acknowledgeCommitted();

        federation.runUntil(WINDOW_START);

        assertThat(getRound(ROUND).getAvailableStandbyKw()).isEqualTo(700);
    }

    @Test
    void callsAllStandbyIfNoneRestoresTheTarget() {
        decideRound(createCappedTerms().setStandbyKw(100), createFirm("north:peaker", 350));

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(550);
        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(
                        tuple("east:hydro", NOTICE_REASON_CONDITION_LOST),
                        tuple("north:peaker", NOTICE_REASON_TARGET_LOST));
    }

    @Test
    void holdsSharedCapacityUntilTheHomeReleasesIt() {
        decideRound(createCappedTerms().setStandbyKw(400));
        acknowledgeCommitted();
        openRound("west:rival", createRoundTerms(100).setDeadlineMillis(WINDOW_START));

        assertThat(getRefusal(submitPledge("west:rival", "rival", createShared("north:peaker", 100)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        federation.isolate("home", WINDOW_START + 2 * HOUR);
        federation.runUntil(WINDOW_START + 2 * HOUR - 1);
        assertThat(getHeldKw("north:peaker")).isEqualTo(450);
        federation.runFor(REPLY_MILLIS);

        assertThat(getHeldKw("north:peaker")).isZero();
        assertThat(getPledge("north:peaker").getDisposition()).isEqualTo(DISPOSITION_SURPLUS);
    }

    @Test
    void callsTheNextPledgeIfADeclineCrossesTheCall() {
        decideRound(createCappedTerms().setStandbyKw(700));
        federation.execute("west", AGENT, createResponse("west:battery", EFFECT_RESPONSE_DECLINED));
        federation.runFor(40);

        respond(EFFECT_RESPONSE_DECLINED, "north:peaker");

        assertThat(getPledge("north:peaker").getCalled()).isTrue();
        assertThat(listEffects("north")).isEmpty();
        assertThat(getPledge("west:diesel").getEffectIssued()).isTrue();
    }

    @Test
    void skipsAPledgeThatWouldExceedTheMaximum() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(900));

        respond(EFFECT_RESPONSE_DECLINED, "west:battery");

        assertThat(listEffects("north")).isEmpty();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(850);
    }

    @Test
    void callsNoPledgeWhoseConditionRestsOnTheStandbyOfASilentOwner() {
        decideRound(
                createCappedTerms().setStandbyKw(700),
                createFirm("north:peaker", 450).setCondition(requirePledge("west:diesel")));
        federation.isolate("west", DEADLINE + 120_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter");

        federation.runUntil(DEADLINE + 119_000);

        assertThat(listEffects("north")).isEmpty();
        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(250);
        federation.runUntil(DEADLINE + 120_100);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "west:diesel");
        federation.runFor(500);
        assertThat(listEffects("north")).hasSize(1);
    }

    @Test
    void callsAnUnconditionalPledgeIfTwoCheaperOnesRequireEachOtherAndExceedTheMaximum() {
        putResources(500, "east:smelter", "east:hydro", "north:first", "north:second", "west:diesel");
        openRound(ROUND, createCappedTerms().setMaxKw(800).setStandbyKw(2_000));
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 400));
        submitAccepted(ROUND, "hydro", createFirm("east:hydro", 400));
        submitAccepted(
                ROUND,
                "first",
                createFirm("north:first", 300)
                        .setCondition(requirePledge("north:second"))
                        .setStandby(true));
        submitAccepted(
                ROUND,
                "second",
                createFirm("north:second", 300)
                        .setCondition(requirePledge("north:first"))
                        .setStandby(true));
        submitAccepted(
                ROUND,
                "diesel",
                createFirm("west:diesel", 350).setPricePerMwh(50).setStandby(true));
        federation.runUntil(DEADLINE + 300);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(750);
    }

    @Test
    void callsAPledgeThatFitsTheMaximumBecauseADependentIsLost() {
        putResources(500, "east:smelter", "east:hydro", "west:battery", "north:peaker", "west:diesel");
        openRound(ROUND, createCappedTerms().setMaxKw(800).setStandbyKw(2_000));
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 200));
        Condition.Builder either = Condition.newBuilder();
        either.getAnyOfBuilder()
                .addConditions(requirePledge("east:smelter"))
                .addConditions(requirePledge("north:peaker"));
        submitAccepted(ROUND, "hydro", createFirm("east:hydro", 200).setCondition(either));
        submitAccepted(ROUND, "battery", createFirm("west:battery", 400));
        submitAccepted(
                ROUND,
                "diesel",
                createFirm("west:diesel", 400).setPricePerMwh(50).setStandby(true));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("north:peaker", 450).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE + 300);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:smelter", "east:hydro");
    }

    @Test
    void leavesTheMaximumToARunningOwnerIfACheaperOneHasStopped() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 200));
        acknowledgeCommitted();
        federation.pause("north", WINDOW_START + 2 * HOUR);
        federation.runUntil(WINDOW_START + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "west:battery");
        federation.runFor(1_500);

        assertThat(getPledge("west:diesel").getEffectIssued()).isTrue();
        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(250);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("west:battery");
        federation.runUntil(WINDOW_START + 2 * HOUR);
    }

    @Test
    void prefersARunningOwnerThatKeepsRequiredKwToAnOverdueOne() {
        decideRound(
                createCappedTerms().setStandbyKw(700).setMaxKw(850).setRequiredKw(800),
                createFirm("north:peaker", 200));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 62_000);

        respond(EFFECT_RESPONSE_DECLINED, "west:battery");
        federation.runUntil(DEADLINE + 63_000);

        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(250);
    }

    @Test
    void doesNotStandDownWhileAnOverdueOwnerHasTheMissingStandby() {
        decideRound(
                createCappedTerms().setStandbyKw(450).setMaxKw(850).setRequiredKw(800),
                createFirm("north:peaker", 200));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 62_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 63_000);

        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(450);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:smelter");
    }

    @Test
    void leavesTheMaximumToAnOverdueOwnerWhoseStandbyAlonePreventsAStandDown() {
        assertCallsThePeakerAfterAPause(2_000);
    }

    @Test
    void leavesTheMaximumToAnOverdueOwnerAlsoAfterTheWaitForItHasEnded() {
        assertCallsThePeakerAfterAPause(18_000);
    }

    private void assertCallsThePeakerAfterAPause(long pauseMillis) {
        decideRound(
                createCappedTerms().setStandbyKw(700).setMaxKw(850).setRequiredKw(800),
                createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 60_000 + pauseMillis);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 61_000 + pauseMillis);

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(850);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:smelter");
    }

    @Test
    void waitsForABrieflyPausedOwnerWhoseStandbyAloneRestoresTheTarget() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 63_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 64_000);

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(850);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:smelter");
    }

    @Test
    void sendsTheNoticeAfter15SecondsAndCallsSmallerStandby10MinutesBeforeTheStart() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", WINDOW_START);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 75_500);

        assertThat(listNotices()).extracting(EffectNotice::getEffectId).contains("east:hydro");
        federation.runUntil(WINDOW_START - 600_001);
        assertThat(getPledge("west:diesel").getEffectIssued()).isFalse();
        federation.runFor(1_000);
        assertThat(getPledge("west:diesel").getEffectIssued()).isTrue();
    }

    @Test
    void endsTheWaitForAStoppedOwnerBeforeTheWindowStarts() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(WINDOW_START - 4_000);
        federation.pause("north", WINDOW_START + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(WINDOW_START - 1_000);

        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .contains(tuple("east:hydro", NOTICE_REASON_CONDITION_LOST));
    }

    /** The decline of a standby pledge causes no notice. */
    @Test
    void waitsForABrieflyPausedOwnerAlthoughAnEarlierLossHadNoNotice() {
        putResources(500, "east:smelter", "east:hydro", "north:peaker", "west:diesel", "west:spare");
        openRound(ROUND, createCappedTerms().setStandbyKw(2_000).setMaxKw(850));
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 400));
        submitAccepted(ROUND, "hydro", createFirm("east:hydro", 400));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("north:peaker", 450).setPricePerMwh(20).setStandby(true));
        submitAccepted(
                ROUND,
                "diesel",
                createFirm("west:diesel", 250).setPricePerMwh(30).setStandby(true));
        submitAccepted(
                ROUND, "spare", createFirm("west:spare", 100).setPricePerMwh(40).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter", "east:hydro");
        federation.runUntil(DEADLINE + 45_000);
        respond(EFFECT_RESPONSE_DECLINED, "west:spare");
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 63_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 64_000);

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(850);
    }

    @Test
    void restoresTheTargetIfItsOnlySufficientOwnerReturnsLongBeforeTheStart() {
        putResources(500, "east:smelter", "west:battery", "north:peaker", "west:diesel");
        openRound(ROUND, createCappedTerms().setStandbyKw(700).setMaxKw(850));
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 400));
        submitAccepted(ROUND, "battery", createFirm("west:battery", 400));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("north:peaker", 450).setPricePerMwh(90).setStandby(true));
        submitAccepted(
                ROUND,
                "diesel",
                createFirm("west:diesel", 250).setPricePerMwh(200).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter", "west:battery");
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 600_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 605_000);

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(850);
    }

    /** The hydro plant's notice is final and cannot wait for the owner, so the peaker no longer restores the target. */
    @Test
    @Tag("known-issue")
    void callsTheLargestStandbyIfItsOwnerReturnsAfterTheNotice() {
        decideRound(createCappedTerms().setStandbyKw(700).setMaxKw(850), createFirm("north:peaker", 450));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 80_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runUntil(DEADLINE + 90_000);

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(650);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 800})
    void callsNoPledgeThatRequiresAnOverdueOwnerUntilThatAnswers(long maxKw) {
        putResources(800, "home:plant", "west:peaker", "north:battery");
        openRound(ROUND, createCappedTerms().setStandbyKw(800).setMaxKw(maxKw));
        submitAccepted(ROUND, "plant", createFirm("home:plant", 800));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("west:peaker", 400)
                        .setPricePerMwh(20)
                        .setStandby(true)
                        .setCondition(Condition.newBuilder().setRequiresResource("north:battery")));
        submitAccepted(
                ROUND,
                "battery",
                createFirm("north:battery", 400).setPricePerMwh(30).setStandby(true));
        federation.runUntil(DEADLINE + 2_000);
        federation.pause("north", DEADLINE + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "home:plant");
        federation.runUntil(DEADLINE + 59_000);

        assertThat(listEffects("west")).isEmpty();
        federation.runUntil(DEADLINE + 61_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "north:battery");
        federation.runUntil(DEADLINE + 80_000);
        assertThat(listEffects("west")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, 20_000})
    void waitsUpTo15SecondsForAnOverdueOwnerThatCanRestoreAConditionWhileTheTargetHolds(long pauseMillis) {
        putResources(400, "home:base", "east:factory", "north:battery");
        putResource("home:plant", createResourceTerms(400).setZone("coast"));
        putResource("west:peaker", createResourceTerms(400).setZone("coast"));
        openRound(ROUND, createRoundTerms(400).setCapKw(900).setStandbyKw(500));
        Condition.Builder zoneTotal = Condition.newBuilder();
        zoneTotal.getZoneTotalAtLeastBuilder().setZone("coast").setKw(400);
        submitAccepted(ROUND, "base", createFirm("home:base", 400));
        submitAccepted(ROUND, "plant", createFirm("home:plant", 400));
        submitAccepted(ROUND, "factory", createFirm("east:factory", 100).setCondition(zoneTotal));
        submitAccepted(
                ROUND,
                "battery",
                createFirm("north:battery", 100).setPricePerMwh(20).setStandby(true));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("west:peaker", 400)
                        .setPricePerMwh(30)
                        .setStandby(true)
                        .setCondition(Condition.newBuilder().setRequiresResource("north:battery")));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:base", "home:plant", "east:factory");
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 60_000 + pauseMillis);

        respond(EFFECT_RESPONSE_DECLINED, "home:plant");
        federation.runUntil(DEADLINE + 75_500);

        boolean isRestored = pauseMillis < 15_000;
        assertThat(getPledge("east:factory").getConditionLost()).isEqualTo(!isRestored);
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(isRestored ? 1_000 : 400);
    }

    @Test
    void lowersTheCheaperOfTwoDivisiblePledgesToPreventAStandDown() {
        putResource("east:plant", createResourceTerms(400).setZone("north"));
        putResource("east:factory", createResourceTerms(400).setZone("north"));
        putResource("west:battery", createResourceTerms(200).setZone("south"));
        putResource("west:peaker", createResourceTerms(300).setZone("north"));
        openRound(ROUND, createCappedTerms().setStandbyKw(500).setMaxKw(800).setRequiredKw(800));
        Condition.Builder zoneTotal = Condition.newBuilder();
        zoneTotal.getZoneTotalAtLeastBuilder().setZone("north").setKw(700);
        submitAccepted(ROUND, "plant", createFirm("east:plant", 400));
        submitAccepted(ROUND, "factory", createFirm("east:factory", 400).setCondition(zoneTotal));
        submitAccepted(
                ROUND,
                "battery",
                createFirm("west:battery", 200).setMinKw(10).setPricePerMwh(20).setStandby(true));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("west:peaker", 300).setMinKw(50).setPricePerMwh(30).setStandby(true));
        federation.runUntil(DEADLINE + 300);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:plant", "east:factory");

        respond(EFFECT_RESPONSE_DECLINED, "east:plant");
        federation.runFor(500);

        assertThat(getRound(ROUND).hasStandDown()).isFalse();
        assertThat(listEffects("west")).extracting(Effect::getKw).containsExactly(100L, 300L);
    }

    @Test
    void callsAnOverdueOwnerIfNoOtherStandbyFitsTheMaximum() {
        decideRound(createCappedTerms().setStandbyKw(450).setMaxKw(800), createFirm("north:peaker", 200));
        acknowledgeCommitted();
        federation.runUntil(DEADLINE + 60_000);
        federation.pause("north", DEADLINE + 62_000);

        respond(EFFECT_RESPONSE_DECLINED, "west:battery");
        federation.runUntil(DEADLINE + 63_000);

        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(200);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("west:battery");
    }

    @Test
    void callsAnOverdueOwnerUnderTheMaximumIfNoOtherStandbyRemains() {
        decideRound(createCappedTerms().setStandbyKw(200).setMaxKw(850), createFirm("north:peaker", 200));
        acknowledgeCommitted();
        federation.pause("north", DEADLINE + 70_000);
        federation.runUntil(DEADLINE + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "west:battery");
        federation.runUntil(DEADLINE + 71_000);

        assertThat(listEffects("north")).hasSize(1);
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("west:battery");
    }
}
