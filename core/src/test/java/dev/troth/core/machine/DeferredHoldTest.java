package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ApiError;
import dev.troth.proto.Effect;
import dev.troth.proto.Event;
import dev.troth.proto.Resource;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time between an outcome of rules version 6 and the end of its holds. Each checkpoint is followed by a restart. */
class DeferredHoldTest extends Scenario {
    /** The outcome has arrived, and no hold is due. */
    private static final long BURST_MILLIS = DEADLINE + 200;

    private final TestOrganization east = federation.getOrganization("east");

    DeferredHoldTest() {
        super(Rules.VERSION_6, TestFederation.BURST_LIMITS);
    }

    @BeforeEach
    void createResources() {
        federation.disableJitter();
        putResources(100, "east:plant", "east:battery");
    }

    @Test
    void issuesEffectsAndShowsTheResultBeforeTheHoldsEnd() throws VerificationException {
        openRound("home:capped", createRoundTerms(30).setCapKw(30).setMaxKw(30).setStandbyKw(20));
        openRound("home:short", createRoundTerms(500));
        submitAccepted("home:capped", "whole", createFirm("east:plant", 10).setPricePerMwh(1));
        submitAccepted(
                "home:capped",
                "partial",
                createFirm("east:plant", 30).setPricePerMwh(2).setMinKw(5));
        submitAccepted(
                "home:capped",
                "standby",
                createFirm("east:plant", 20).setPricePerMwh(3).setStandby(true));
        submitAccepted("home:capped", "surplus", createFirm("east:plant", 15).setPricePerMwh(4));
        submitAccepted("home:short", "firm", createFirm("east:plant", 5));
        submitAccepted("home:short", "shared", createShared("east:plant", 20));
        federation.runUntil(BURST_MILLIS);
        federation.storeCheckpoints();

        assertThat(listEffects("east")).extracting(Effect::getKw).containsExactly(10L, 20L);
        assertThat(getPledge("east:standby").getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(listLoggedResolutions()).isEmpty();
        Resource during = getResource("east:plant");
        assertThat(during.getEscrow(0).getFreeKw()).isEqualTo(50);

        federation.runFor(2_000);

        assertThat(listLoggedResolutions()).hasSize(6);
        Resource after = getResource("east:plant");
        assertThat(during.getEscrowList()).isEqualTo(after.getEscrowList());
        assertThat(during.getHoldersList()).containsExactlyInAnyOrderElementsOf(after.getHoldersList());
        assertThat(Promises.checkHistory(federation, checker -> checker.withSettledBy(0))
                        .violations())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3000, 3500", "60000, 6100"})
    void endsNoHoldWhileAnotherHomeIsClosingForUpToSixSeconds(long pauseMillis, long expectedDelayMillis) {
        openRound("home:prompt", createRoundTerms(10));
        openRound("west:slow", createRoundTerms(10));
        submitAccepted("home:prompt", "winner", createFirm("east:plant", 10));
        federation.pause("west", DEADLINE + pauseMillis);
        federation.runUntil(DEADLINE + Math.min(pauseMillis, 6_000) - 100);
        federation.storeCheckpoints();

        assertThat(listEffects("east")).hasSize(1);
        assertThat(listLoggedResolutions()).isEmpty();

        federation.runUntil(DEADLINE + expectedDelayMillis);

        assertThat(listLoggedResolutions()).containsExactly("winner");
    }

    @Test
    void endsOnlyTheHoldsThatANewPledgeCompetesWith() {
        openRound("home:short", createRoundTerms(500));
        openRound("home:other-hour", createRoundTerms(500).setWindow(createWindow(3, 4)));
        openRound("home:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted("home:short", "released", createFirm("east:plant", 100));
        submitAccepted("home:other-hour", "untouched", createFirm("east:plant", 100));
        federation.runUntil(BURST_MILLIS);
        assertThat(getRound("east", "home:short").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);

        submitAccepted("home:later", "successor", createFirm("east:plant", 100));

        assertThat(listLoggedResolutions()).containsExactly("released");
    }

    @Test
    void refusesASharedPledgeBesideACommitmentWhoseHoldIsDeferred() {
        openRound("home:first", createRoundTerms(100));
        openRound("home:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted("home:first", "winner", createShared("east:plant", 100));
        federation.runUntil(BURST_MILLIS);

        assertThat(getRefusal(submitPledge("home:later", "loser", createShared("east:plant", 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
    }

    @Test
    void lowersTheLimitsIntoReleasedCapacity() {
        openRound("home:short", createRoundTerms(500));
        submitAccepted("home:short", "released", createFirm("east:plant", 100));
        federation.runUntil(BURST_MILLIS);
        var put = createPut("east:plant", createResourceTerms(1));

        ApiError dryRun = east.query(queries -> queries.checkPutResource(ADMIN, put.getPutResource(), 0));

        assertThat(dryRun.getRetryable()).isTrue();
        assertThat(federation.execute("east", ADMIN, put)).isInstanceOf(CommandResult.OfResource.class);
    }

    @Test
    void endsTheHoldsOfOneGrantTogether() throws VerificationException {
        openRound("home:first", createRoundTerms(100));
        submitAccepted("home:first", "a", createShared("east:plant", 50));
        submitAccepted("home:first", "b", createShared("east:plant", 50));
        submitAccepted("home:first", "c", createFirm("east:battery", 50));
        federation.runUntil(BURST_MILLIS);

        federation.execute("east", AGENT, createResponse("east:a", EFFECT_RESPONSE_ACKNOWLEDGED));

        assertThat(listLoggedResolutions()).containsExactly("a", "b");
        federation.runFor(5_000);
        Promises.checkAll(federation);
    }

    @Test
    void releasesAtOnceWhatAnotherRoundAwaits() {
        openRound("home:short", createRoundTerms(500));
        openRound("west:waiting", createRoundTerms(100));
        submitAccepted("west:waiting", "shared", createShared("east:plant", 100));
        submitAccepted("home:short", "rival", createShared("east:plant", 100));
        submitAccepted("home:short", "unrelated", createFirm("east:battery", 100));
        federation.runUntil(BURST_MILLIS);

        assertThat(getRound("west:waiting").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(listLoggedResolutions()).contains("rival").doesNotContain("unrelated");
    }

    @Test
    void defersTheOtherHoldsOfARoundWithADecline() throws VerificationException {
        openRound("home:peak", createRoundTerms(10));
        submitAccepted("home:peak", "tripped", createFirm("east:plant", 50));
        submitAccepted("home:peak", "running", createFirm("east:battery", 50));
        federation.runUntil(DEADLINE + 10);
        federation.execute("east", AGENT, createResponse("east:tripped", EFFECT_RESPONSE_DECLINED));
        federation.runUntil(BURST_MILLIS);

        assertThat(listEffects("east")).extracting(Effect::getId).containsExactly("east:running");
        assertThat(listLoggedResolutions()).containsExactly("tripped");
        federation.runFor(5_000);
        Promises.checkAll(federation);
    }

    @Test
    void endsALargeRoundsHoldsWithinEachBlocksWork() throws VerificationException {
        openRound("home:fleet", createRoundTerms(1));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, 100)
                        .mapToObj(index -> createSubmit("home:fleet", "p" + index, createFirm("east:plant", 1)))
                        .toList());
        east.blockCustomizer = block -> block.setTimerWork(40);
        federation.runUntil(DEADLINE + 5_000);

        assertThat(east.loggedEvents.stream()
                        .filter(event -> event.getEscrow().hasResolved())
                        .collect(Collectors.groupingBy(Event::getHeight, Collectors.counting()))
                        .values())
                .hasSize(10)
                .containsOnly(10L);
        Promises.checkAll(federation);
    }

    @Test
    void neverPrunesAHoldThatAnAbortReleasesLate() throws VerificationException {
        var window = Requests.createWindowAtOffsets(20_000, 30_000);
        openRound("home:short", createRoundTerms(500).setWindow(window));
        openRound("west:met", createRoundTerms(10).setWindow(window));
        submitAccepted("home:short", "released", createFirm("east:plant", 60));
        submitAccepted("west:met", "committed", createFirm("east:plant", 40));
        // The outcome arrives 100 ms before a minute's pruning.
        federation.isolate("home", START + 143_400);
        federation.runUntil(START + 143_600);
        assertThat(getRound("east", "home:short").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        assertThat(listLoggedResolutions()).containsExactly("committed");

        federation.runFor(120_000);

        assertThat(east.loggedEvents.stream()
                        .filter(event -> event.getEscrow().hasResolved()
                                || event.getEscrow().getCommitmentsPruned().getWindowsCount() > 0)
                        .map(event -> event.getEscrow().getPledgeName()))
                .containsExactly("committed", "released", "");
        Promises.checkAll(federation);
    }

    private List<String> listLoggedResolutions() {
        return east.loggedEvents.stream()
                .filter(event -> event.getEscrow().hasResolved())
                .map(event -> event.getEscrow().getPledgeName())
                .toList();
    }
}
