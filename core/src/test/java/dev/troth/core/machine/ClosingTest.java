package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_CANCELLED;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.Role.ROLE_OPERATOR;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Effect;
import dev.troth.proto.Event;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Rules.class)
class ClosingTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long HEAL = DEADLINE + 60_000;

    ClosingTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void createResources() {
        putResources(40, "home:plant", "east:plant", "west:plant", "north:plant");
    }

    @Test
    void finalizesACycleAndRemovesOnlyTheFalseCondition() {
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createShared("west:plant", 40).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setCondition(requirePledge("north:absent")));
        federation.runUntil(DEADLINE - 1);
        assertThat(getRound(ROUND))
                .extracting(Round::getStatus, Round::getPledgedKw, Round::getHoldingKw)
                .containsExactly(ROUND_STATUS_OPEN, 120L, 80L);

        federation.runUntil(DEADLINE + 200);

        assertThat(getRound(ROUND).getPledgesList())
                .extracting(Pledge::getDisposition)
                .containsExactly(DISPOSITION_COMMITTED, DISPOSITION_COMMITTED, DISPOSITION_CONDITION_UNMET);
        assertThat(getRound(ROUND).getSettled()).isTrue();
        assertThat(getRound("north", ROUND).getCommittedKw()).isEqualTo(80);
        assertThat(getPledge("home:p").getReason()).contains("north:absent");
        assertThat(listEffects("east"))
                .extracting(Effect::getId, Effect::getKw, Effect::getLate)
                .containsExactly(tuple("east:p", 40L, false));
        assertThat(listEffects("home")).isEmpty();
        assertThat(getHeldKw("home:plant")).isZero();
    }

    @Test
    void abortsWithoutWaitingForAnyReply() {
        putResource("west:line", createResourceTerms(100).setProduct("line"));
        openRound(ROUND, createRoundTerms(100));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:line", 100));
        federation.isolate("east", HEAL);

        federation.runUntil(DEADLINE);

        assertThat(getRound(ROUND))
                .extracting(Round::getAbortReason, Round::getShortfallKw)
                .containsExactly(ABORT_REASON_TARGET_NOT_MET, 60L);
        federation.runUntil(HEAL - 1);
        assertThat(getHeldKw("east:plant")).as("no timeout releases a hold").isEqualTo(40);
        federation.runUntil(HEAL);
        assertThat(getPledge("east:p").getDisposition()).isEqualTo(DISPOSITION_ROUND_ABORTED);
        assertThat(getHeldKw("east:plant")).isZero();
    }

    @Test
    void waitsForAnOrganizationThatCarriesTheTarget() {
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        federation.isolate("east", HEAL);

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        assertThat(getRound(ROUND).getWaitingForList()).containsExactly("east");
        assertThat(getResource("west:plant").getHolders(0).getLocked())
                .as("a parked round holds no lock")
                .isFalse();
        federation.runUntil(HEAL + 300);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(80);
        assertThat(hasRoundEvent(
                        ROUND,
                        event -> usesPools()
                                ? event.getAttemptStarted().getAttempt() == 2
                                : usesGrants()
                                        ? hasRequest(event, request -> request.getTimeoutMillis() == 6_000)
                                        : event.getAttemptStarted().getGraceMillis() == 6_000))
                .isTrue();
    }

    @Test
    void skipsTheConfirmationOfFirmPledgesOnRequest() {
        openRound(ROUND, createRoundTerms(40).setConfirmFirmPledges(false));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        federation.isolate("east", START + 2 * HOUR - 1);

        federation.runUntil(DEADLINE);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        federation.runUntil(START + 2 * HOUR - 1);
        assertThat(listEffects("east")).extracting(Effect::getLate).containsExactly(true);
    }

    @Test
    void leavesOutASharedPledgeOnlyAfterGrace() {
        openRoundWithSilentSharedPledge();

        federation.runUntil(DEADLINE + 2_999);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        federation.runUntil(DEADLINE + 3_000 + getConfirmationMillis());

        assertThat(getRound(ROUND).getPledgesList())
                .extracting(Pledge::getDisposition)
                .containsExactly(DISPOSITION_COMMITTED, DISPOSITION_UNCONFIRMED);
    }

    @Test
    void lengthensGraceWhenTheHomeChangesLeader() {
        openRoundWithSilentSharedPledge();
        federation.runUntil(DEADLINE + 1_100);
        federation.executeCommands("home", ADMIN, List.of());
        federation.pause("home", DEADLINE + 2_001);
        federation.runUntil(DEADLINE + 2_000);
        federation.getOrganization("home").leaderTerm++;
        federation.executeCommands("home", ADMIN, List.of());

        federation.runUntil(DEADLINE + 10_000);

        // Grace restarts, or the gap of 900 ms counts as 250 ms.
        long graceEndMillis = DEADLINE + (usesGrants() ? 3_650 : 5_000);
        assertThat(getRound(ROUND).getDecidedAtMillis())
                .isBetween(graceEndMillis, graceEndMillis + getConfirmationMillis());
    }

    @Test
    void lengthensGraceWhenTheHomeWasPaused() {
        openRoundWithSilentSharedPledge();
        federation.runUntil(DEADLINE + 100);
        federation.executeCommands("home", ADMIN, List.of());
        federation.pause("home", DEADLINE + 2_900);

        federation.runUntil(DEADLINE + 10_000);

        // Grace restarts, or the gap of 2,800 ms counts as 250 ms.
        long graceEndMillis = DEADLINE + (usesGrants() ? 5_550 : 5_900);
        assertThat(getRound(ROUND).getDecidedAtMillis())
                .isBetween(graceEndMillis, graceEndMillis + getConfirmationMillis());
    }

    @Test
    void defersAnEffectThatRestsOnAnUnansweredFirmPledge() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("north:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setCondition(requirePledge("east:p")));
        federation.isolate("east", HEAL);

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(120);
        assertThat(listEffects("north")).hasSize(1);
        assertThat(getPledge("home:p").getDeferred()).isTrue();
        assertThat(listEffects("home")).isEmpty();
        federation.runUntil(HEAL + REPLY_MILLIS);
        assertThat(listEffects("home")).hasSize(1);
        assertThat(getRound(ROUND).getSettled()).isTrue();
    }

    @Test
    void expiresOnlyAtDecideBy() {
        openRound(ROUND, createRoundTerms(40).setDecideByMillis(DEADLINE + 20_000));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        federation.isolate("east", HEAL);

        federation.runUntil(HEAL + REPLY_MILLIS);

        assertThat(getRound("east", ROUND))
                .extracting(Round::getAbortReason, Round::getDecidedAtMillis)
                .containsExactly(ABORT_REASON_EXPIRED, DEADLINE + 20_000);
        assertThat(getHeldKw("east:plant")).isZero();
    }

    @Test
    void letsOnlyAPermittedOperatorCancelAnUndecidedRound() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitPledge(ROUND, "crossing", createFirm("west:plant", 40));

        Caller denied = initialRules.has(Feature.SHARED_CANCELLATION) ? AGENT : createCaller("other", ROLE_OPERATOR);
        assertThat(getRefusal(federation.execute("home", denied, createCancel(ROUND)))
                        .getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        CommandResult.OfRound cancelled =
                (CommandResult.OfRound) federation.execute("home", OPERATOR, createCancel(ROUND));
        federation.runFor(REPLY_MILLIS);

        assertThat(cancelled.round().toProto().getAbortReason()).isEqualTo(ABORT_REASON_CANCELLED);
        assertThat(cancelled.round().getOutcomeLocation()).isNotNull();
        assertThat(federation.execute("home", OPERATOR, createCancel(ROUND))).isInstanceOf(CommandResult.OfRound.class);
        assertThat(getPledge("west:crossing").getRefusal().getCode()).isEqualTo(ERROR_CODE_ROUND_DECIDED);
        assertThat(getHeldKw("east:plant") + getHeldKw("west:plant")).isZero();
    }

    @Test
    void callsACappedRoundInMeritOrder() {
        openRound(ROUND, createRoundTerms(40).setCapKw(50));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setPricePerMwh(90));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setPricePerMwh(10));
        submitAccepted(
                ROUND, "p", createFirm("west:plant", 40).setPricePerMwh(50).setMinKw(5));

        federation.runUntil(DEADLINE + 200);

        assertThat(getRound(ROUND).getPledgesList())
                .extracting(Pledge::getDisposition, Pledge::getCommittedKw)
                .containsExactly(
                        tuple(DISPOSITION_SURPLUS, 0L),
                        tuple(DISPOSITION_COMMITTED, 40L),
                        tuple(DISPOSITION_COMMITTED, 10L));
        assertThat(getResource("west:plant").getEscrow(0).getFreeKw()).isEqualTo(30);
    }

    @Test
    void commitsCapacitySharedByThirtyRoundsOnce() {
        List<String> roundIds = IntStream.range(0, 30)
                .mapToObj(index -> (index % 2 == 0 ? "home:r" : "north:r") + index)
                .toList();
        for (String roundId : roundIds) {
            openRound(roundId, createRoundTerms(80));
            submitPledge(roundId, Identifiers.getName(roundId), createShared("east:plant", 40));
            submitPledge(roundId, Identifiers.getName(roundId), createShared("west:plant", 40));
        }

        federation.runUntil(DEADLINE + 1_000);

        List<String> winners = roundIds.stream()
                .filter(id -> getRound(id).getStatus() == ROUND_STATUS_FINALIZED)
                .toList();
        assertThat(winners).hasSize(1);
        assertThat(roundIds.stream().filter(id -> !winners.contains(id)).map(this::getRound))
                .allSatisfy(round -> {
                    assertThat(round.getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
                    assertThat(round.getPledgesList())
                            .anySatisfy(pledge ->
                                    assertThat(pledge.getTakenByList()).isEqualTo(winners));
                });
    }

    @Test
    void recallsLocksToBreakADeadlock() {
        // Each home locks its own resource first, so each round has one of the two locks that it needs.
        for (String roundId : List.of("east:a", "west:b")) {
            openRound(roundId, createRoundTerms(80));
            submitAccepted(roundId, Identifiers.getName(roundId), createShared("east:plant", 40));
            submitAccepted(roundId, Identifiers.getName(roundId), createShared("west:plant", 40));
        }

        // Since version 5, west grants its resource to the later round only if the earlier one's request is late.
        long delayMillis = initialRules.has(Feature.MERGED_PRIORITY) ? 300 : 0;
        if (delayMillis > 0) {
            federation.isolate("east", DEADLINE + delayMillis);
        }

        federation.runUntil(DEADLINE + delayMillis + 300);

        assertThat(hasRoundEvent(
                        "west:b",
                        event -> usesGrants()
                                ? event.getGrantsReported().getReportsList().stream()
                                        .anyMatch(report -> report.getKeepKw() < report.getGrantedKw())
                                : event.getLocksReleased().getRequeue()))
                .isEqualTo(!usesPools());
        assertThat(getRound("east:a").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("west:b").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
    }

    @Test
    void keepsAStalledRoundFromBlockingOthers() {
        openRound("home:stalled", createRoundTerms(80));
        openRound("north:later", createRoundTerms(40).setDeadlineMillis(DEADLINE + 100));
        submitAccepted("home:stalled", "a", createFirm("east:plant", 40));
        submitAccepted("home:stalled", "a", createShared("west:plant", 40));
        submitAccepted("north:later", "b", createShared("west:plant", 40));
        federation.isolate("east", HEAL);

        federation.runUntil(DEADLINE + 3_500);

        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        federation.runUntil(HEAL + 500);
        assertThat(getPledge("west:a").getTakenByList()).containsExactly("north:later");
    }

    @Test
    void resolvesAChainOfContendedRounds() {
        List<String> roundIds =
                IntStream.range(10, 30).mapToObj(number -> "home:r" + number).toList();
        putResources(40, "east:link0");
        for (int index = 0; index < roundIds.size(); index++) {
            putResources(40, "east:link" + (index + 1));
            openRound(roundIds.get(index), createRoundTerms(40));
            submitAccepted(roundIds.get(index), "left" + index, createShared("east:link" + index, 40));
            submitAccepted(roundIds.get(index), "right" + index, createShared("east:link" + (index + 1), 40));
        }

        // Before version 5 the chain takes two round trips. Since then each round takes a report and a probe.
        federation.runUntil(DEADLINE + (initialRules.has(Feature.ADVISORY_INTENTS) ? roundIds.size() * 105L : 150));

        assertThat(roundIds).allMatch(roundId -> getRound(roundId).getStatus() == ROUND_STATUS_FINALIZED);
        assertThat(getRound("home:r29").getPledgesList())
                .extracting(Pledge::getDisposition, Pledge::getTakenByList)
                .containsExactly(
                        tuple(DISPOSITION_CAPACITY_TAKEN, List.of("home:r28")),
                        tuple(DISPOSITION_COMMITTED, List.of()));
    }

    @Test
    void refusesToCancelARoundThatHasPrecommitted() {
        assumeFalse(usesGrants());
        openRoundsBehindAStalledOne(createRoundTerms(40));

        CommandResult cancellation = federation.execute("home", OPERATOR, createCancel("home:second"));

        assertThat(getRefusal(cancellation).getMessage()).isEqualTo("round home:second is certain to finalize");
        assertThat(getRound("home:third").getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        federation.runUntil(HEAL + 300);
        assertThat(getPledge("west:second").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void expiresAtDecideByWhileItAwaitsASharedPledge() {
        // With pools, no wait for a rival lasts until decide_by.
        assumeFalse(usesPools());
        openRoundsBehindAStalledOne(createRoundTerms(40).setDecideByMillis(DEADLINE + 1_000));

        federation.runUntil(DEADLINE + 1_200);

        assertThat(getRound("home:second").getAbortReason()).isEqualTo(ABORT_REASON_EXPIRED);
        assertThat(getRound("home:third").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void parksARivalOfAnIntentUntilTheRoundIsCancelled() {
        assumeFalse(usesPools());
        assumeTrue(usesGrants());
        openRoundsBehindAStalledOne(createRoundTerms(40));
        assertThat(hasRoundEvent("home:second", event -> hasRequest(event, request -> request.getIntendedKw() == 40)))
                .isTrue();
        assertThat(hasRoundEvent("home:third", RoundEvent::hasParked)).isTrue();

        federation.execute("home", OPERATOR, createCancel("home:second"));
        federation.runFor(300);

        assertThat(getRound("home:second").getAbortReason()).isEqualTo(ABORT_REASON_CANCELLED);
        assertThat(getRound("home:third").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void spreadsSimultaneousDeadlinesOverBlocks() {
        int roundCount = 5_000;
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, roundCount)
                        .mapToObj(index ->
                                createOpen("home:r" + index, createRoundTerms(1).addAudience("home")))
                        .toList());
        TestOrganization home = federation.getOrganization("home");

        federation.runUntil(DEADLINE);

        List<Event> decisions = home.events.stream()
                .filter(event -> event.getRound().hasDecided())
                .toList();
        assertThat(decisions).hasSize(roundCount);
        assertThat(decisions.stream().map(Event::getHeight).distinct()).hasSize(5);
    }

    @Test
    void firesMoreTimersInABlockWithMoreInputs() {
        List<Command> opens = IntStream.range(0, 2_000)
                .mapToObj(index ->
                        createOpen("home:r" + index, createRoundTerms(1).addAudience("home")))
                .toList();
        federation.executeCommands("home", OPERATOR, opens);
        CommandBatch retries = CommandBatch.newBuilder()
                .setCaller(OPERATOR)
                .addAllCommands(opens)
                .build();

        BlockOutput output =
                federation.getOrganization("home").executeBlock(DEADLINE, List.of(), List.of(retries), false);

        // The limit is 10,000 plus 4 for each of 2,000 commands, and an empty round costs 10.
        assertThat(output.events().list())
                .filteredOn(event -> event.getRound().hasDecided())
                .hasSize(1_800);
    }

    private static boolean hasRequest(RoundEvent event, Predicate<GrantRequest> predicate) {
        return event.getGrantsRequested().getRequestsList().stream().anyMatch(predicate);
    }

    /** The second round locks west's plant and queues behind the first for east's. The third needs west's plant. */
    private void openRoundsBehindAStalledOne(RoundTerms.Builder secondTerms) {
        openRound("home:first", createRoundTerms(80));
        openRound("home:second", secondTerms);
        openRound("home:third", createRoundTerms(40));
        submitAccepted("home:first", "first", createFirm("north:plant", 40));
        submitAccepted("home:first", "first", createShared("east:plant", 40));
        submitAccepted("home:second", "second", createShared("east:plant", 40));
        submitAccepted("home:second", "second", createShared("west:plant", 40));
        submitAccepted("home:third", "third", createShared("west:plant", 40));
        federation.isolate("north", HEAL);
        federation.runUntil(DEADLINE + 500);
    }

    /** Returns the longest round trip if votes that are a grace period old need a confirmation, and otherwise 0. */
    private long getConfirmationMillis() {
        return initialRules.has(Feature.FRESH_CONFIRMATION) ? 70 : 0;
    }

    private void openRoundWithSilentSharedPledge() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        federation.isolate("east", HEAL);
    }
}
