package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createEnd;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_UNACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.Test;

final class DayContingencyTest extends DayScenario {
    private static Condition.Builder requireTotal(long kw) {
        return Condition.newBuilder().setTotalAtLeastKw(kw);
    }

    /** Each of two intervals has a plant of 100 kW and a dependent of 20 kW. */
    private void offerPlants(RoundTerms.Builder terms) {
        putResources(100, "east:plant", "west:pump");
        openRound(ROUND, terms);
        for (int slot = 1; slot <= 2; slot++) {
            submitAccepted(ROUND, "plant-" + slot, createBid("east:plant", 100, slot, slot + 1, 10));
            submitAccepted(
                    ROUND,
                    "pump-" + slot,
                    createBid("west:pump", 20, slot, slot + 1, 10).setCondition(requireTotal(120)));
        }
    }

    private void acknowledgePlants() {
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:plant-1", "east:plant-2", "west:pump-1", "west:pump-2");
    }

    @Test
    void notifiesOnlyTheIntervalsOfADecline() {
        offerPlants(createDayTerms(120, 130));
        putResources(10, "north:fan");
        submitAccepted(ROUND, "fan", createBid("north:fan", 10, 2, 3, 10));
        decideDay(100, 20, 100, 20, 10);

        respond(EFFECT_RESPONSE_DECLINED, "east:plant-2");

        assertThat(listNotices())
                .extracting(
                        EffectNotice::getEffectId,
                        EffectNotice::getReason,
                        EffectNotice::getWindow,
                        EffectNotice::getRemainingKw,
                        EffectNotice::getTargetKw)
                .containsExactlyInAnyOrder(
                        tuple("east:plant-2", NOTICE_REASON_DECLINED, createWindow(2, 3), 0L, 130L),
                        tuple("west:pump-2", NOTICE_REASON_CONDITION_LOST, createWindow(2, 3), 10L, 130L),
                        tuple("north:fan", NOTICE_REASON_TARGET_LOST, createWindow(2, 3), 10L, 130L));
        assertThat(getRound("north", ROUND).getIntervalRemainingKwList()).containsExactly(120L, 10L);
    }

    @Test
    void anOwnerFindsItsOwnLossesByIntervalWithoutTheHome() {
        offerPlants(createDayTerms(120, 130));
        putResources(10, "west:fan");
        submitAccepted(ROUND, "fan", createBid("west:fan", 10, 2, 3, 10).setCondition(requireTotal(130)));
        decideDay(100, 20, 100, 20, 10);
        federation.isolate("home", DEADLINE + 2_000);

        respond(EFFECT_RESPONSE_DECLINED, "west:pump-1");
        assertThat(getPledge("west:fan").getConditionLost()).isFalse();
        respond(EFFECT_RESPONSE_DECLINED, "west:pump-2");

        assertThat(getPledge("west:fan").getConditionLost()).isTrue();
    }

    @Test
    void warnsOnlyTheIntervalsThatAreAtRisk() {
        putResources(100, "east:plant", "west:plant");
        openRound(ROUND, createDayTerms(100, 150));
        submitAccepted(ROUND, "first", createBid("east:plant", 100, 1, 2, 10));
        submitAccepted(ROUND, "second", createBid("east:plant", 100, 2, 3, 10));
        submitAccepted(ROUND, "silent", createBid("west:plant", 50, 2, 3, 10));
        decideDay(100, 100, 50);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:first", "east:second");

        federation.runUntil(getMillis(1));

        assertThat(listWarnings())
                .extracting(
                        EffectWarning::getEffectId,
                        EffectWarning::getReason,
                        EffectWarning::getWindow,
                        EffectWarning::getAssuredKw,
                        EffectWarning::getTargetKw)
                .containsExactlyInAnyOrder(
                        tuple("east:second", WARNING_REASON_TARGET_AT_RISK, createWindow(2, 3), 100L, 150L),
                        tuple("west:silent", WARNING_REASON_UNACKNOWLEDGED, createWindow(2, 3), 100L, 150L));
        assertThat(getRound(ROUND).getIntervalAssuredKwList()).containsExactly(100L, 100L);
        assertThat(getRound("east", ROUND).getIntervalAssuredKwList()).containsExactly(100L, 100L);
    }

    @Test
    void doesNotCountAnAcknowledgementAfterThePledgesWindow() {
        offerPlants(createDayTerms(120, 120));
        decideDay(100, 20, 100, 20);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:plant-1", "east:plant-2", "west:pump-2");
        federation.runUntil(getMillis(2));

        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "west:pump-1");

        assertThat(getRound(ROUND).getIntervalAssuredKwList()).containsExactly(100L, 120L);
    }

    @Test
    void callsStandbyForTheShortIntervalWithinItsZoneLimit() {
        putResource("north:cheap", createResourceTerms(100).setZone("line-7"));
        putResources(100, "north:dear");
        offerPlants(createDayTerms(120, 120).setStandbyKw(150).addZoneLimits(createLimit("line-7", 30)));
        for (int slot = 1; slot <= 2; slot++) {
            submitAccepted(
                    ROUND,
                    "cheap-" + slot,
                    createBid("north:cheap", 100, slot, slot + 1, 20)
                            .setMinKw(1)
                            .setStandby(true));
            submitAccepted(
                    ROUND,
                    "dear-" + slot,
                    createBid("north:dear", 100, slot, slot + 1, 30).setMinKw(1).setStandby(true));
        }
        decideDay(100, 20, 100, 20, 0, 0, 0, 0);
        acknowledgePlants();

        respond(EFFECT_RESPONSE_DECLINED, "east:plant-2");
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "north:cheap-2", "north:dear-2");

        assertThat(listEffects("north"))
                .extracting(Effect::getId, Effect::getKw, Effect::getWindow)
                .containsExactly(
                        tuple("north:cheap-2", 30L, createWindow(2, 3)),
                        tuple("north:dear-2", 70L, createWindow(2, 3)));
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:plant-2");
        assertThat(getPledge("north:dear-1").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        federation.runUntil(getMillis(2));
        assertThat(getPledge("north:dear-1").getDisposition()).isEqualTo(DISPOSITION_SURPLUS);
    }

    @Test
    void countsStandbyTowardItsGroup() {
        putResources(100, "north:battery");
        offerPlants(createDayTerms(120, 120).setStandbyKw(100));
        for (int slot = 1; slot <= 2; slot++) {
            submitAccepted(
                    ROUND,
                    "battery-" + slot,
                    createBid("north:battery", 100, slot, slot + 1, 50 - slot)
                            .setGroup(createGroup(1, 0))
                            .setStandby(true));
        }

        decideDay(100, 20, 100, 20, 0, 0);

        assertThat(getPledge("north:battery-1").getDisposition()).isEqualTo(DISPOSITION_SURPLUS);
        assertThat(getPledge("north:battery-2").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(getHeldKw("north:battery")).isEqualTo(100);
    }

    @Test
    void keepsAnOrdinaryRoundsCallWithinItsZoneLimit() {
        putResource("north:cheap", createResourceTerms(100).setZone("line-7"));
        putResources(100, "east:plant", "west:dear");
        openRound(
                ROUND,
                createOrdinaryTerms(100).setMaxKw(100).setStandbyKw(200).addZoneLimits(createLimit("line-7", 30)));
        submitAccepted(ROUND, "plant", createFirm("east:plant", 100));
        submitAccepted(
                ROUND,
                "cheap",
                createFirm("north:cheap", 100).setMinKw(1).setPricePerMwh(1).setStandby(true));
        submitAccepted(
                ROUND,
                "dear",
                createFirm("west:dear", 100).setMinKw(1).setPricePerMwh(2).setStandby(true));
        decideDay(100, 0, 0);

        respond(EFFECT_RESPONSE_DECLINED, "east:plant");

        assertThat(getPledge("north:cheap").getCommittedKw()).isEqualTo(30);
        assertThat(getPledge("west:dear").getCommittedKw()).isEqualTo(70);
    }

    @Test
    void standsTheDayDownIfOneIntervalLacksRequiredKw() {
        offerPlants(createDayTerms(120, 120).setRequiredKw(100));
        decideDay(100, 20, 100, 20);
        respond(EFFECT_RESPONSE_DECLINED, "west:pump-1");
        assertThat(getRound(ROUND).hasStandDown()).isFalse();

        respond(EFFECT_RESPONSE_DECLINED, "east:plant-2");

        assertThat(getRound(ROUND).getStandDown().getReason())
                .isEqualTo("0 kW remain of required_kw=100 in interval 1");
        assertThat(getPledge("east:plant-1").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void endsOnlyTheEffectsThatOutlastTheStandDown() {
        offerPlants(createDayTerms(120, 120));
        decideDay(100, 20, 100, 20);
        acknowledgePlants();

        federation.execute("home", OPERATOR, createEnd(ROUND, getMillis(2) + 10_000));
        federation.runUntil(getMillis(2) + 11_000);

        assertThat(listWarnings())
                .filteredOn(warning -> warning.getStandDownAtMillis() != 0)
                .extracting(EffectWarning::getEffectId)
                .containsExactlyInAnyOrder("east:plant-2", "west:pump-2");
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsOnly("east:plant-2", "west:pump-2");
        assertThat(getPledge("east:plant-1").getStandDownAtMillis()).isZero();
        assertThat(getRound(ROUND).getIntervalRemainingKwList()).containsExactly(120L, 0L);
    }

    @Test
    void callsStandbyForAnEffectThatIsNotAcknowledgedInTime() {
        putResources(100, "north:reserve");
        offerPlants(createDayTerms(120, 120).setStandbyKw(100).setAcknowledgeWithinMillis(10_000));
        submitAccepted(
                ROUND, "reserve", createBid("north:reserve", 100, 1, 2, 50).setStandby(true));
        decideDay(100, 20, 100, 20, 0);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:plant-2", "west:pump-1", "west:pump-2");

        federation.runUntil(DEADLINE + 12_000);

        assertThat(listEffects("north")).extracting(Effect::getId).containsExactly("north:reserve");
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("east:plant-1");
    }
}
