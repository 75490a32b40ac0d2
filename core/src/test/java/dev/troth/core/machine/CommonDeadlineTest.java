package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Command;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeTerms;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The first rounds of a home share one deadline. A one-way trip takes 30 ms, and north is a bystander. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_5")
class CommonDeadlineTest extends Scenario {
    private static final int ROUND_COUNT = 4;

    /** Empty rounds that make the deadline common, and precede the others. */
    private static final int EMPTY_ROUND_COUNT = 252;

    CommonDeadlineTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void openRounds() {
        federation.disableJitter();
        putResources(10_000, "home:plant", "east:plant", "west:plant");
        List<String> audience = List.of("east", "north", "west");
        federation.executeCommands(
                "home",
                OPERATOR,
                createCommands(index ->
                        createOpen("home:r" + index, createRoundTerms(30).addAllAudience(audience))));
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, EMPTY_ROUND_COUNT)
                        .mapToObj(index -> createOpen(
                                "home:empty" + index, createRoundTerms(1).addAudience("home")))
                        .toList());
        federation.runFor(100);
        pledgeToAll("home", createShared("home:plant", 10));
        pledgeToAll("east", createFirm("east:plant", 10));
        pledgeToAll("west", createShared("west:plant", 10));
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(DEADLINE + 30_000);
        Promises.checkAll(federation);
    }

    @Test
    void finalizesEveryRoundInTheBlockOfTheFirstDeadline() {
        federation.runUntil(DEADLINE);

        assertThat(listFinalizations()).hasSize(ROUND_COUNT);
        assertThat(listFinalizations().stream().map(Event::getHeight).distinct())
                .hasSize(1);
    }

    @Test
    void followsPledgesThatChangeAfterTheDecisionWasPrepared() {
        federation.runUntil(DEADLINE - 35);
        federation.execute("east", AGENT, createWithdraw("home:r0", "p0"));
        federation.execute("east", AGENT, createSubmit("home:r1", "last", createFirm("east:plant", 5)));

        federation.runUntil(DEADLINE);

        assertThat(getRound("home:r0").getShortfallKw()).isEqualTo(10);
        assertThat(getRound("home:r1").getCommittedKw()).isEqualTo(35);
    }

    @Test
    void needsNoFurtherProbeForRoundsThatWaitedBehindOthers() {
        runSlowBlocks(300, 50, 0);

        assertThat(listFinalizations()).hasSize(ROUND_COUNT);
        assertThat(listFinalizations().getLast().getTimeMillis()).isGreaterThanOrEqualTo(DEADLINE + 200);
        assertThat(federation.getOrganization("home").events)
                .noneMatch(event -> event.getRound().hasReadinessChanged());
    }

    @Test
    void evaluatesEachRoundOnceAtAHomeWhoseLagMakesItsPeersLate() {
        runSlowBlocks(1_200, 300, 3_000);

        assertThat(listFinalizations()).hasSize(ROUND_COUNT).allMatch(event -> event.getTimeMillis() == DEADLINE);
        assertThat(federation.getOrganization("home").events)
                .noneMatch(event -> event.getRound().hasReadinessChanged());
    }

    @Test
    void finalizesNoRoundOnAnswersThatAgedInTheBacklog() {
        runSlowBlocks(1_200, 300, 0);

        assertThat(listFinalizations()).isEmpty();
        federation.runFor(500);
        assertThat(listFinalizations()).hasSize(ROUND_COUNT);
    }

    @Test
    void finalizesNoRoundWhoseOwnerMissedTheLastProbe() {
        federation.runUntil(DEADLINE - 200);
        federation.isolate("east", DEADLINE + 2_100);
        federation.getOrganization("home").blockCustomizer = block -> block.setCommonDeadlineWork(100_000);

        federation.runUntil(DEADLINE + 999);

        assertThat(listFinalizations()).isEmpty();
    }

    @Test
    void keepsTheDeadlineCommonUntilItsRoundsAreDecided() {
        runSlowBlocks(2_800, 700, 0);

        assertThat(federation.getOrganization("home").listRoundEvents("home:r3"))
                .filteredOn(event -> event.getRound().hasAttemptStarted())
                .extracting(event -> event.getRound().getAttemptStarted().getBacklogMillis())
                .containsExactly(2_800L);
    }

    @Test
    void doesNoFurtherWorkOnceTheRoundsOfTheCommonDeadlineAreDecided() {
        federation.executeCommands(
                "home",
                OPERATOR,
                createCommands(index -> createOpen(
                        "home:later" + index,
                        createRoundTerms(1).addAudience("home").setDeadlineMillis(DEADLINE + 1_500))));
        federation.runUntil(DEADLINE + 1_499);
        TestOrganization home = federation.getOrganization("home");
        home.blockCustomizer = block -> block.setTimerWork(1).setCommonDeadlineWork(100_000);

        federation.runUntil(DEADLINE + 1_500);

        assertThat(home.events.stream()
                        .filter(event -> event.getActorId().startsWith("home:later")
                                && event.getRound().hasDecided())
                        .map(Event::getHeight)
                        .distinct())
                .hasSize(ROUND_COUNT);
    }

    @Test
    void probesAgainIfTheHomeWasPausedAtTheDeadline() {
        federation.runUntil(DEADLINE - 1);
        federation.pause("home", DEADLINE + 300);
        federation.isolate("east", DEADLINE + 2_000);

        federation.runUntil(DEADLINE + 1_999);

        assertThat(listFinalizations()).isEmpty();
    }

    @Test
    void informsABystanderAfterTheParticipantsOnlyBeforeVersion6() {
        decideWithoutACheckpoint();
        federation.isolate("east", DEADLINE + 2_100);

        federation.runUntil(DEADLINE + 30);
        assertThat(getRound("west", "home:r0").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("north", "home:r0").getStatus() == ROUND_STATUS_FINALIZED)
                .isEqualTo(initialRules.has(Feature.CLOSURES));

        federation.runUntil(DEADLINE + 1_530);
        assertThat(getRound("north", "home:r0").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void sendsABystanderTheOutcomeBeforeANotice() {
        decideWithoutACheckpoint();
        federation.execute("home", AGENT, createResponse("home:p0", EFFECT_RESPONSE_DECLINED));

        federation.runUntil(DEADLINE + 30);

        assertThat(getRound("north", "home:r0").getRemainingKw()).isEqualTo(20);
    }

    @Test
    void reportsTheDeadlineUntilItsRoundsAreDecided() {
        federation.runUntil(DEADLINE - 6_000);
        assertThat(getReportedDeadlineMillis()).isZero();

        federation.runUntil(DEADLINE - 2_000);
        assertThat(getReportedDeadlineMillis()).isEqualTo(DEADLINE);

        federation.runUntil(DEADLINE + 499);
        assertThat(getReportedDeadlineMillis()).isEqualTo(DEADLINE);

        federation.runUntil(DEADLINE + 500);
        assertThat(getReportedDeadlineMillis()).isZero();
    }

    @Test
    void reportsAnotherHomesDeadlineForAtMostSixSeconds() {
        federation.executeCommands(
                "east",
                OPERATOR,
                IntStream.range(0, EMPTY_ROUND_COUNT + ROUND_COUNT)
                        .mapToObj(index -> createOpen(
                                "east:empty" + index, createRoundTerms(1).addAudience("home")))
                        .toList());
        federation.runUntil(DEADLINE - 1);
        federation.pause("east", DEADLINE + 10_000);

        federation.runUntil(DEADLINE + 5_500);
        assertThat(getReportedDeadlineMillis()).isEqualTo(DEADLINE);

        federation.runUntil(DEADLINE + 6_200);
        assertThat(getReportedDeadlineMillis()).isZero();
    }

    private long getReportedDeadlineMillis() {
        return federation.executeCommands("home", ADMIN, List.of()).commonDeadlineMillis();
    }

    private void decideWithoutACheckpoint() {
        federation.runUntil(DEADLINE - 1);
        federation.disableCheckpointsUntil(DEADLINE + 2_100);
        federation.runUntil(DEADLINE);
    }

    /** Gives the home one block in each interval, with the timer work of 60 empty rounds. No message leaves meanwhile. */
    private void runSlowBlocks(long durationMillis, long intervalMillis, int commonDeadlineWork) {
        federation.runUntil(DEADLINE - 1);
        federation.getOrganization("home").blockCustomizer =
                block -> block.setTimerWork(600).setCommonDeadlineWork(commonDeadlineWork);
        federation.pause("home", DEADLINE + durationMillis + 1);
        for (long offsetMillis = 0; offsetMillis <= durationMillis; offsetMillis += intervalMillis) {
            federation.runUntil(DEADLINE + offsetMillis);
            federation.executeCommands("home", ADMIN, List.of());
        }
    }

    private List<Event> listFinalizations() {
        return federation.getOrganization("home").events.stream()
                .filter(event -> event.getRound().getDecided().getSummary().getStatus() == ROUND_STATUS_FINALIZED)
                .toList();
    }

    private void pledgeToAll(String ownerId, PledgeTerms.Builder terms) {
        federation.executeCommands(
                ownerId, AGENT, createCommands(index -> createSubmit("home:r" + index, "p" + index, terms)));
    }

    private static List<Command> createCommands(IntFunction<Command> createCommand) {
        return IntStream.range(0, ROUND_COUNT).mapToObj(createCommand).toList();
    }
}
