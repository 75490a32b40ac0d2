package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AbortReason;
import dev.troth.proto.ContendedResource;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pooled grants of rules version 6. A one-way trip takes 30 ms. */
class PoolTest extends Scenario {
    private static final String BATTERY = "east:battery";
    private static final long HEAL = DEADLINE + 20_000;

    /** The oracles of {@link Promises} know neither standby nor retirement. */
    private boolean isCoveredByOracles = true;

    PoolTest() {
        super(Rules.VERSION_6);
    }

    @BeforeEach
    void measureRoundTrips() {
        federation.disableJitter();
        putResources(40, BATTERY, "east:pump", "east:plant", "west:factory");
        for (String homeId : List.of("home", "north")) {
            openRound(
                    homeId + ":sample",
                    createRoundTerms(1).setDeadlineMillis(START + 1_000).setWindow(createWindow(9, 10)));
            submitAccepted(homeId + ":sample", homeId, createFirm("east:plant", 1));
        }
        federation.runUntil(START + 2_000);
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(HEAL + 30_000);
        if (isCoveredByOracles) {
            Promises.checkAll(federation);
        }
        assertThat(getResource(BATTERY).getEscrowList()).allMatch(interval -> interval.getLockedKw() == 0);
    }

    @Test
    void requestsOnlyWhatACappedRoundSelectsAndDecidesAtTheDeadline() {
        openRound("home:a", createRoundTerms(40).setCapKw(40));
        submitAccepted("home:a", "cheap", createShared(BATTERY, 40).setPricePerMwh(1));
        submitAccepted("home:a", "costly", createShared("east:pump", 40).setPricePerMwh(9));

        federation.runUntil(DEADLINE - 1);
        assertThat(getLockedKw(BATTERY)).isEqualTo(40);
        assertThat(getLockedKw("east:pump")).isZero();
        federation.runUntil(DEADLINE);

        assertThat(getRound("home:a").getPledgesList())
                .extracting(pledge -> pledge.getDisposition())
                .containsExactly(DISPOSITION_COMMITTED, DISPOSITION_SURPLUS);
    }

    @Test
    void sendsOneRequestAndOneReportForAllRoundsOfADeadline() {
        int previousCount = listPoolMessages("home", "east").size();
        for (int index = 0; index < 20; index++) {
            openRound("home:r" + index, createRoundTerms(2));
            submitAccepted("home:r" + index, "p" + index, createShared(BATTERY, 2));
        }

        federation.runUntil(DEADLINE + 100);

        assertThat(listEffects("east"))
                .filteredOn(effect -> effect.getKw() == 2)
                .hasSize(20);
        assertThat(listPoolMessages("home", "east"))
                .hasSize(previousCount + 2)
                .last()
                .matches(message -> message.getPoolRequests().getComplete()
                        && message.getPoolRequests().getRequestsCount() == 0);
        assertThat(listPoolMessages("east", "home")).hasSize(1);
    }

    @Test
    void debitsThePoolForEachRoundThatCommits() {
        for (String name : List.of("a", "b", "c")) {
            openRound("home:" + name, createRoundTerms(20));
            submitAccepted("home:" + name, name, createShared(BATTERY, 20));
        }

        federation.runUntil(DEADLINE + 200);

        assertThat(getRound("home:b").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getPledge("east:c").getDisposition()).isEqualTo(DISPOSITION_CAPACITY_TAKEN);
        assertThat(getPledge("east:c").getTakenByList()).containsExactly("home:a", "home:b");
    }

    /** Each window fits alone, and no two overlap. */
    @Test
    void givesAnEnergyBudgetToTheRoundsOfOnePoolByPriority() {
        putResource(BATTERY, createResourceTerms(40).addEnergyBudgets(createBudget(createWindow(0, 8), 80)));
        for (int index = 0; index < 3; index++) {
            openRound("home:r" + index, createRoundTerms(40).setWindow(createWindow(5 - index, 6 - index)));
            submitAccepted("home:r" + index, "p" + index, createShared(BATTERY, 40));
        }

        federation.runUntil(DEADLINE + 200);

        assertThat(IntStream.range(0, 3)
                        .mapToObj(index -> getRound("home:r" + index).getStatus()))
                .containsExactly(ROUND_STATUS_FINALIZED, ROUND_STATUS_FINALIZED, ROUND_STATUS_ABORTED);
    }

    @Test
    void requestsTheStandbyThatItRetains() {
        openRound("home:a", createRoundTerms(40).setCapKw(40).setStandbyKw(40));
        openRound("north:b", createRoundTerms(40));
        submitAccepted("home:a", "called", createShared("east:pump", 40).setPricePerMwh(1));
        submitAccepted(
                "home:a", "spare", createShared(BATTERY, 40).setPricePerMwh(9).setStandby(true));
        submitAccepted("north:b", "rival", createShared(BATTERY, 40));

        federation.runUntil(DEADLINE + 200);

        assertThat(getPledge("east:spare").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(getPledge("east:rival").getDisposition()).isEqualTo(DISPOSITION_CAPACITY_TAKEN);
        isCoveredByOracles = false;
    }

    /** The earlier round holds the battery while it waits for a paused owner, and is cancelled after 1 s. */
    @ParameterizedTest
    @CsvSource({
        "0, 250, DISPOSITION_UNCONFIRMED",
        "600, 600, DISPOSITION_UNCONFIRMED",
        "5000, 1060, DISPOSITION_COMMITTED"
    })
    void waitsForARivalThatHasPriorityAsLongAsTheOpenerAsks(
            long waitMillis, long expectedMillis, Disposition expected) {
        openStalledRound();
        openRound("north:later", createRoundTerms(40).setPriorityWaitMillis(waitMillis));
        submitAccepted("north:later", "needed", createFirm("east:plant", 40));
        submitAccepted("north:later", "optional", createShared(BATTERY, 40));

        federation.runUntil(DEADLINE + 940);
        federation.execute("home", OPERATOR, createCancel("home:stalled"));
        federation.runUntil(DEADLINE + 2_000);

        assertThat(getRound("north:later").getDecidedAtMillis() - DEADLINE)
                .isBetween(expectedMillis, expectedMillis + 60);
        assertThat(getPledge("east:optional").getDisposition()).isEqualTo(expected);
    }

    @Test
    void abortsOnlyForWhatItCanNeverAttainAndNamesWhoHasIt() {
        openStalledRound();
        openRound("north:later", createRoundTerms(40));
        submitAccepted("north:later", "needed", createShared(BATTERY, 40));

        federation.runUntil(DEADLINE + 2_000);
        assertThat(getRound("north:later").getContendedResourcesList())
                .containsExactly(ContendedResource.newBuilder()
                        .setResource(BATTERY)
                        .setPledgedKw(40)
                        .setAttainableKw(40)
                        .addHeldBy("home")
                        .build());
        federation.runUntil(DEADLINE + 3_500);

        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void doesNotAbortForAFirmHoldThatIsWithdrawnBeforeTheDeadline() {
        openRound("home:a", createRoundTerms(40));
        openRound("east:other", createRoundTerms(40).setDeadlineMillis(DEADLINE + 5_000));
        submitAccepted("home:a", "needed", createShared(BATTERY, 40));
        putResources(20, BATTERY);
        submitAccepted("east:other", "firm", createFirm(BATTERY, 20));
        putResources(40, BATTERY);

        federation.runUntil(DEADLINE - 5);
        federation.execute("east", AGENT, createWithdraw("east:other", "firm"));
        federation.runUntil(DEADLINE + 200);

        assertThat(getRound("home:a").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    /** The paused home has priority, and has been granted the cheapest pledge of both rounds. */
    @ParameterizedTest
    @ValueSource(longs = {-200, -70, -20, -1})
    void selectsAroundTheGrantOfAPausedHome(long pauseOffsetMillis) {
        for (String roundId : List.of("home:a", "north:b")) {
            openRound(roundId, createRoundTerms(40).setCapKw(40));
            submitAccepted(
                    roundId,
                    roundId.charAt(0) + "-cheap",
                    createShared(BATTERY, 40).setPricePerMwh(1));
            submitAccepted(
                    roundId,
                    roundId.charAt(0) + "-costly",
                    createShared("east:pump", 40).setPricePerMwh(9));
        }

        federation.runUntil(DEADLINE + pauseOffsetMillis);
        federation.pause("home", HEAL);
        federation.runUntil(DEADLINE + 320);
        assertThat(getRound("north:b").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        federation.runUntil(HEAL + 500);

        assertThat(getRound("home:a").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void selectsAroundALaterHomeThatStopsBeforeItReleasesItsGrant() {
        openRound("home:a", createRoundTerms(40).setCapKw(40));
        openRound("north:b", createRoundTerms(40));
        submitAccepted("home:a", "cheap", createShared(BATTERY, 40).setPricePerMwh(1));
        submitAccepted("home:a", "costly", createShared("east:pump", 40).setPricePerMwh(9));
        submitAccepted("north:b", "rival", createShared(BATTERY, 40));
        federation.pause("home", DEADLINE + 100);

        federation.runUntil(DEADLINE + 50);
        federation.pause("north", HEAL);
        federation.runUntil(DEADLINE + 2_500);

        assertThat(getPledge("east:costly").getEffectIssued()).isTrue();
        assertThat(getPledge("east:cheap").getDisposition()).isEqualTo(DISPOSITION_UNCONFIRMED);
    }

    @Test
    void givesAnotherRoundOfThePoolNoKwOfAPlantThatDeclined() {
        openStalledRound();
        openRound("home:waiting", createRoundTerms(40));
        submitAccepted("home:waiting", "waiting", createShared(BATTERY, 40));

        federation.runUntil(DEADLINE + 500);
        declinePledge("east:stalled");
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:waiting").getAbortReason()).isEqualTo(AbortReason.ABORT_REASON_TARGET_NOT_MET);
    }

    /** The owner cannot know that the grant was for the stalled round, which releases it when it parks. */
    @Test
    void takesNothingFromARoundForTheDeclineOfAPledgeThatHadNoGrant() {
        openStalledRound();
        openRound("home:waiting", createRoundTerms(40));
        submitAccepted("home:waiting", "waiting", createShared(BATTERY, 40));

        federation.runUntil(DEADLINE + 500);
        declinePledge("east:waiting");
        federation.runUntil(HEAL + 500);

        assertThat(getRound("home:stalled").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void consumesOnlyThePoolOfARetiredHome() {
        openRound("home:a", createRoundTerms(10));
        openRound("north:b", createRoundTerms(30).setDeadlineMillis(DEADLINE + 5_000));
        submitAccepted("home:a", "a", createShared(BATTERY, 10));
        submitAccepted("north:b", "fitting", createShared(BATTERY, 30));
        submitAccepted("north:b", "excess", createShared(BATTERY, 10).setPricePerMwh(9));
        federation.runUntil(DEADLINE - 1);
        federation.isolate("home", HEAL);
        federation.runUntil(DEADLINE + 1_000);

        federation.execute("east", ADMIN, createRetire("home"));
        federation.runUntil(DEADLINE + 5_300);

        assertThat(getRound("north:b").getCommittedKw()).isEqualTo(30);
        assertThat(getPledge("east:excess").getTakenByList()).containsExactly("home:a");
        isCoveredByOracles = false;
        assertThat(getLockedKw(BATTERY)).isZero();
    }

    private void openStalledRound() {
        RoundTerms.Builder terms = createRoundTerms(80);
        openRound("home:stalled", terms);
        submitAccepted("home:stalled", "factory", createFirm("west:factory", 40));
        submitAccepted("home:stalled", "stalled", createShared(BATTERY, 40));
        federation.pause("west", HEAL);
    }

    private void declinePledge(String pledgeId) {
        var decline = createResponse(pledgeId, EffectResponse.EFFECT_RESPONSE_DECLINED);
        assertThat(getRefusal(federation.execute("east", AGENT, decline)).getMessage())
                .isEmpty();
    }

    private long getLockedKw(String resourceId) {
        return getResource(resourceId).getEscrowList().stream()
                .mapToLong(EscrowInterval::getLockedKw)
                .sum();
    }

    private List<StreamMessage> listPoolMessages(String senderId, String receiverId) {
        return federation.getOrganization(senderId).sent.get(receiverId).stream()
                .filter(message -> message.hasPoolRequests() || message.hasPoolReports())
                .toList();
    }
}
