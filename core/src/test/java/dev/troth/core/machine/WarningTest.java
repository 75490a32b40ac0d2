package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_HOME_UNREACHABLE;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_UNACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.WarningReason;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** East pledges 400 kW, west 200 kW that require east's, and the home 200 kW. North is a bystander. */
class WarningTest extends Scenario {
    private static final String ROUND_ID = "home:r";
    private static final long WARNED_MILLIS = DEADLINE + 16_000;

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runFor(120_000);
        Promises.checkAll(federation);
    }

    @Test
    void sendsNothingIfEveryEffectIsAcknowledgedInTime() {
        pledgeAll(createRoundTerms(800));
        federation.runUntil(DEADLINE + 14_000);
        assertThat(getRound(ROUND_ID).hasAssuredKw()).isTrue();
        assertThat(getRound(ROUND_ID).getAssuredKw()).isZero();

        acknowledge("home", "east", "west");
        federation.runFor(60_000);

        assertThat(hasRoundEvent(ROUND_ID, RoundEvent::hasWarningSent)).isFalse();
        assertThat(federation.getOrganizations()).allMatch(organization -> organization.warnings.isEmpty());
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(800);
    }

    @Test
    void warnsEveryParticipantOfASilentAgentUntilItAcknowledges() {
        finalizeWithSilentEast(createRoundTerms(800));

        for (String id : List.of("home", "east", "west")) {
            assertThat(getRound(id, ROUND_ID).getAssuredKw()).isEqualTo(200);
            assertThat(getRound(id, ROUND_ID).getUnconfirmedOrganizationsList()).containsExactly("east");
            assertThat(federation.getOrganization(id).notices).isEmpty();
        }
        assertThat(federation.getOrganization("west").warnings)
                .containsExactly(EffectWarning.newBuilder()
                        .setEffectId("west:p")
                        .setRoundId(ROUND_ID)
                        .setResource("west:plant")
                        .setKw(200)
                        .setWindow(createWindow(1, 2))
                        .setReason(WARNING_REASON_CONDITION_AT_RISK)
                        .setAssuredKw(200)
                        .setTargetKw(800)
                        .addUnconfirmedOrganizations("east")
                        .build());

        acknowledge("east");
        federation.runFor(1_000);

        assertThat(listReasons("east")).containsExactly(WARNING_REASON_UNACKNOWLEDGED, WARNING_REASON_CLEARED);
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK, WARNING_REASON_CLEARED);
        assertThat(listReasons("home")).containsExactly(WARNING_REASON_TARGET_AT_RISK, WARNING_REASON_CLEARED);
        assertThat(getRound("west", ROUND_ID).getAssuredKw()).isEqualTo(800);
        assertThat(getRound("west", ROUND_ID).getUnconfirmedOrganizationsList()).isEmpty();
        assertThat(federation.getOrganization("home").sent.get("north")).noneMatch(StreamMessage::hasWarning);
        assertThat(federation.getOrganization("north").sent.get("home")).noneMatch(StreamMessage::hasProbe);
    }

    @Test
    void warnsThePlantOfACutOffHomeIfAnotherPlantThenTrips() {
        pledgeAll(createRoundTerms(800));
        federation.runUntil(DEADLINE + 1_000);
        acknowledge("home", "east", "west");
        long startMillis = createWindow(1, 2).getStartMillis();
        federation.runUntil(startMillis - 60_000);
        federation.isolate("home", startMillis + 60_000);

        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.runUntil(startMillis + 30_000);

        assertThat(listReasons("west")).isNotEmpty();
        assertThat(listReasons("home")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
        assertThat(federation.getOrganization("home").notices).isEmpty();
    }

    @Test
    void givesNoFeedEntryToAnEffectWhoseConditionAndTargetAreAssured() {
        finalizeWithSilentEast(createRoundTerms(200));

        assertThat(listReasons("home")).isEmpty();
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(getRound(ROUND_ID).getUnconfirmedOrganizationsList()).containsExactly("east");
    }

    @Test
    void updatesTheWarningWhenAnOrganizationLeavesTheSet() {
        pledgeAll(createRoundTerms(800));
        federation.runUntil(WARNED_MILLIS);

        acknowledge("east");
        federation.runFor(60_000);

        assertThat(federation.getOrganization("west").warnings)
                .extracting(warning -> warning.getAssuredKw() + " " + warning.getUnconfirmedOrganizationsList())
                .containsExactly("0 [east, home, west]", "400 [home, west]");
    }

    @Test
    void replacesTheWarningByANoticeIfTheSilentAgentDeclines() {
        finalizeWithSilentEast(createRoundTerms(800));

        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.runFor(1_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(federation.getOrganization("west").notices)
                .extracting(EffectNotice::getReason)
                .containsExactly(NOTICE_REASON_CONDITION_LOST);
        assertThat(getRound("west", ROUND_ID).getUnconfirmedOrganizationsList()).isEmpty();
        assertThat(getRound("west", ROUND_ID).getAssuredKw()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 4_000, 20_000})
    void warnsBeforeANearStart(long leadMillis) {
        pledgeAll(createRoundTerms(800).setWindow(createWindowAtOffsets(DEADLINE - START + leadMillis, HOUR)));
        federation.runUntil(DEADLINE + 200);
        federation.pause("east", DEADLINE + 60_000);
        acknowledge("home", "west");

        federation.runUntil(DEADLINE + leadMillis * 3 / 4);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(listReasons("home")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
    }

    @Test
    void warnsOfAFirmPledgeWhoseOwnerWasSilentBeforeTheDeadline() {
        pledgeAll(createRoundTerms(200));
        federation.pause("east", DEADLINE + 60_000);

        federation.runUntil(DEADLINE + 20_000);

        assertThat(getRound("west", ROUND_ID).getCommittedKw()).isEqualTo(800);
        assertThat(getRound("west", ROUND_ID).getUnconfirmedOrganizationsList()).containsExactly("east", "home");
        assertThat(listEffects("west")).isEmpty();
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);

        federation.runUntil(DEADLINE + 61_000);
        assertThat(listEffects("west")).hasSize(1);
        acknowledge("home", "east", "west");
        federation.runFor(1_000);

        assertThat(listReasons("west")).endsWith(WARNING_REASON_CLEARED);
    }

    @Test
    void keepsTheWarningIfTheAcknowledgementFollowsTheWindow() {
        finalizeWithSilentEast(createRoundTerms(800).setWindow(createWindowAtOffsets(20_000, 25_000)));

        acknowledge("east");
        federation.runFor(1_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainsASettledRoundUntilItsWarningUnlessTheHeapIsNeeded(boolean isHeapNeeded) {
        federation.getOrganizations().forEach(organization -> organization.heapBudgetBytes = 1 << 30);
        pledgeAll(createRoundTerms(800).setWindow(createWindow(24, 25)));
        federation.runUntil(DEADLINE + 1_000);
        federation.storeCheckpoints();
        assertThat(federation.getOrganization("home").isInMemory(ROUND_ID)).isTrue();
        assertThat(federation.getOrganization("west").isInMemory(ROUND_ID)).isTrue();

        if (isHeapNeeded) {
            federation.getOrganizations().forEach(organization -> organization.heapBudgetBytes = 0);
        } else {
            federation.runUntil(WARNED_MILLIS + 2_000);
        }
        federation.storeCheckpoints();

        assertThat(federation.getOrganizations()).noneMatch(organization -> organization.isInMemory(ROUND_ID));
        federation.runUntil(WARNED_MILLIS + 3_000);
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_UNACKNOWLEDGED);
    }

    @Test
    void keepsNoRoundInMemoryUntilItsStart() {
        pledgeAll(createRoundTerms(800).setWindow(createWindow(24, 25)));
        for (long millis : List.of(DEADLINE + 1_000, WARNED_MILLIS)) {
            federation.runUntil(millis);
            federation.storeCheckpoints();

            assertThat(federation.getOrganizations()).noneMatch(organization -> organization.isInMemory(ROUND_ID));
        }
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_UNACKNOWLEDGED);
    }

    @ParameterizedTest
    @ValueSource(longs = {30_000, HOUR - 20_000, HOUR - 3_000})
    void warnsWhileTheHomeOfAnUnstartedEffectIsUnreachable(long outageOffsetMillis) {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(START + outageOffsetMillis);

        federation.pause("home", federation.getTimeMillis() + 30_000);
        federation.runFor(Math.min(9_000, HOUR - outageOffsetMillis - 1));

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);
        assertThat(getRound("west", ROUND_ID).getHomeUnreachable()).isTrue();

        federation.runFor(30_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE, WARNING_REASON_CLEARED);
        assertThat(getRound("west", ROUND_ID).getHomeUnreachable()).isFalse();
    }

    @Test
    void warnsIfTheHomeStopsJustBeforeTheStart() {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(START + HOUR - 100);
        federation.pause("home", START + HOUR + 60_000);
        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.runFor(2_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"4000, 1", "20000, 1", "40000, 0"})
    void warnsWithinTheWindowAfterAnOwnOutageThatOverlapsTheHomes(long outageMillis, int expectedCount) {
        pledgeAll(createRoundTerms(800).setWindow(createWindowAtOffsets(12_000, 40_000)));
        federation.runUntil(DEADLINE + 200);
        federation.pause("home", DEADLINE + 60_000);
        federation.pause("west", federation.getTimeMillis() + outageMillis);
        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.runFor(outageMillis + 2_000);

        assertThat(listEffects("west")).hasSize(1);
        assertThat(listReasons("west")).hasSize(expectedCount).isSubsetOf(WARNING_REASON_HOME_UNREACHABLE);
    }

    @Test
    void toleratesAFailoverOfTheHome() {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(DEADLINE + 3_990);

        federation.pause("home", federation.getTimeMillis() + 2_900);
        federation.runFor(10_000);

        assertThat(listReasons("west")).isEmpty();
    }

    @Test
    void probesTheHomeOfADayAheadRoundRarelyButInTime() {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindow(24, 25)));
        federation.runUntil(START + 12 * HOUR);
        federation.pause("home", START + 16 * HOUR);

        federation.runUntil(START + 15 * HOUR);
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);

        federation.runUntil(START + 24 * HOUR);
        assertThat(federation.getOrganization("west").sent.get("home"))
                .filteredOn(StreamMessage::hasProbe)
                .hasSizeLessThan(120);
    }

    @Test
    void stopsProbingTheHomeAtTheEnd() {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindowAtOffsets(60_000, HOUR)));

        federation.runUntil(START + 2 * HOUR);

        assertThat(federation.getOrganization("west").sent.get("home"))
                .filteredOn(StreamMessage::hasProbe)
                .hasSizeLessThan(500)
                .filteredOn(message -> message.getProbe().getTimeMillis() >= START + HOUR)
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1000, 5000", "20000, 8000", "200000, 12000", "1800000, 12000", "3300000, 12000"})
    void warnsIfTheHomeFailsDuringTheWindow(long outageOffsetMillis, long detectionMillis) {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(START + HOUR + outageOffsetMillis);

        federation.pause("home", federation.getTimeMillis() + 240_000);
        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.runFor(detectionMillis);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);
        assertThat(federation.getOrganization("west").notices).isEmpty();
        federation.runFor(240_000);
        assertThat(federation.getOrganization("west").notices).hasSize(1);
        assertThat(getRound("west", ROUND_ID).getHomeUnreachable()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void keepsTheWarningIfTheHomeAnswersOnlyOneProbeBetweenOutages(int outageCount) {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(START + HOUR - 30_000 - 60_000L * outageCount);
        for (int index = 0; index < outageCount; index++) {
            federation.pause("home", federation.getTimeMillis() + 60_000);
            // A message takes 25 to 35 ms, so the answer arrives and the next probe does not.
            federation.runFor(60_040);
        }
        federation.pause("home", START + HOUR + 60_000);

        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.runUntil(START + HOUR);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_700, 30_000})
    void warnsOnceIfEveryRoundTripExceedsTheTimeout(long oneWayMillis) {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindowAtOffsets(300_000, 600_000)));

        federation.delayLinks("west", oneWayMillis);
        federation.runUntil(START + 600_000);
        // The second entry has the same reason, and adds that the home no longer counts on west.
        assertThat(federation.getOrganization("west").warnings)
                .extracting(warning -> warning.getReason() + " " + warning.getUnconfirmedOrganizationsList())
                .containsExactly(WARNING_REASON_HOME_UNREACHABLE + " []", WARNING_REASON_HOME_UNREACHABLE + " [west]");

        federation.runFor(150_000);
        assertThat(getRound("west", ROUND_ID).getHomeUnreachable()).isFalse();
    }

    @Test
    void subtractsAnOwnDeclineFromAssuredKwWhileTheHomeIsUnreachable() {
        finalizeWithSilentEast(createRoundTerms(800));
        acknowledge("east");
        federation.runFor(1_000);
        federation.pause("home", federation.getTimeMillis() + 60_000);

        respond("east", EFFECT_RESPONSE_DECLINED);
        federation.storeCheckpoints();

        assertThat(getRound("east", ROUND_ID).getAssuredKw()).isEqualTo(200);
        federation.runFor(61_000);
        assertThat(getRound("east", ROUND_ID).getAssuredKw()).isEqualTo(200);
    }

    @Test
    void subtractsAnOwnDeclineFromAWarningThatWasInFlight() {
        finalizeWithSilentEast(createRoundTerms(800));
        acknowledge("east");
        federation.runFor(50);
        federation.delayLinks("east", 1_000);
        federation.runFor(500);

        respond("east", EFFECT_RESPONSE_DECLINED);
        // The first warning did not count the effect.
        assertThat(getRound("east", ROUND_ID).getAssuredKw()).isEqualTo(200);
        federation.runFor(800);

        assertThat(getRound("east", ROUND_ID).getUnconfirmedOrganizationsList()).isEmpty();
        assertThat(getRound("east", ROUND_ID).getAssuredKw()).isEqualTo(200);
    }

    @Test
    void statesNoMoreThanRemainsInTheNoticeOfAnOwnDecline() {
        finalizeAndAcknowledge(createRoundTerms(800));

        respond("east", EFFECT_RESPONSE_DECLINED);

        assertThat(federation.getOrganization("east").notices)
                .extracting(EffectNotice::getRemainingKw)
                .containsExactly(200L);
        federation.runFor(1_000);
        assertThat(getRound(ROUND_ID).getRemainingKw()).isEqualTo(200);

        respond("home", EFFECT_RESPONSE_DECLINED);

        assertThat(federation.getOrganization("home").notices)
                .extracting(EffectNotice::getRemainingKw)
                .containsExactly(200L, 0L);
    }

    private void pledgeAll(RoundTerms.Builder terms) {
        putResources(400, "home:plant", "east:plant", "west:plant");
        openRound(ROUND_ID, terms);
        submitAccepted(ROUND_ID, "p", createFirm("east:plant", 400));
        submitAccepted(ROUND_ID, "p", createFirm("west:plant", 200).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND_ID, "p", createFirm("home:plant", 200));
    }

    private void finalizeWithSilentEast(RoundTerms.Builder terms) {
        pledgeAll(terms);
        federation.runUntil(DEADLINE + 1_000);
        acknowledge("home", "west");
        federation.runUntil(WARNED_MILLIS);
    }

    private void finalizeAndAcknowledge(RoundTerms.Builder terms) {
        pledgeAll(terms);
        federation.runUntil(DEADLINE + 1_000);
        acknowledge("home", "east", "west");
    }

    private void acknowledge(String... organizationIds) {
        for (String id : organizationIds) {
            respond(id, EFFECT_RESPONSE_ACKNOWLEDGED);
        }
    }

    private void respond(String organizationId, EffectResponse response) {
        assertThat(getRefusal(federation.execute(
                                organizationId, AGENT, createResponse(organizationId + ":p", response)))
                        .getMessage())
                .isEmpty();
    }

    private List<WarningReason> listReasons(String organizationId) {
        return federation.getOrganization(organizationId).warnings.stream()
                .map(EffectWarning::getReason)
                .toList();
    }
}
