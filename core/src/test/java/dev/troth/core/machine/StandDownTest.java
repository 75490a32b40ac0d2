package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createEnd;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.Role.ROLE_OPERATOR;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_STAND_DOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandDownTest extends ContingencyScenario {
    private static final Caller NIGHT_SHIFT = createCaller("night-shift", ROLE_OPERATOR);

    @Test
    void declinesEveryEffectAtTheGivenTimeAndNamesWhoHasNotConfirmed() {
        decideRound(createCappedTerms().setStandbyKw(400));
        acknowledgeCommitted();
        long atMillis = WINDOW_START + 600_000;
        federation.isolate("west", WINDOW_START);

        assertThat(endRound(atMillis).getMessage()).isEmpty();
        assertThat(getRound(ROUND).getStandDownUnconfirmedList()).containsExactly("west");
        assertThat(getRound("east", ROUND).getStandDown().getEndedBy()).isEqualTo("night-shift");
        federation.runUntil(atMillis - 1);
        assertThat(getRound(ROUND).getStandDownUnconfirmedList()).isEmpty();
        assertThat(listNotices()).isEmpty();
        for (String owner : List.of("east", "west")) {
            assertThat(federation.getOrganization(owner).warnings.getLast().getStandDownAtMillis())
                    .isEqualTo(atMillis);
        }
        assertThat(federation.getOrganization("east").warnings.getLast().getReason())
                .isEqualTo(WARNING_REASON_STAND_DOWN);
        federation.isolate("home", atMillis + 60_000);
        federation.runUntil(atMillis);

        assertThat(listNotices())
                .extracting(EffectNotice::getReason, EffectNotice::getCause, EffectNotice::getDeclineReason)
                .hasSize(3)
                .containsOnly(tuple(NOTICE_REASON_DECLINED, DECLINE_CAUSE_STAND_DOWN, "the line is back"));
        assertThat(getHeldKw("north:peaker")).isZero();
        assertThat(getResource("east:smelter").getEscrow(0).getCommittedKw()).isEqualTo(400);
    }

    @Test
    void declinesAtAnOwnerThatGetsAnEarlierOrderOnlyAfterTheWindow() {
        decideRound(createCappedTerms());
        acknowledgeCommitted();
        assertThat(endRound(WINDOW_START + 600_000).getMessage()).isEmpty();
        federation.pause("west", WINDOW_START + HOUR + 1_000);

        assertThat(endRound(WINDOW_START + 300_000).getMessage()).isEmpty();
        federation.runUntil(WINDOW_START + HOUR + 2_000);

        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_STAND_DOWN);
        assertThat(getRound(ROUND).getAssuredKw()).isZero();
    }

    @Test
    void updatesTheWarningsOfAnOwnerThatGetsAnImmediateOrderOnlyAfterTheWindow() {
        decideRound(createCappedTerms());
        acknowledgeCommitted();
        federation.runUntil(WINDOW_START);
        federation.pause("west", WINDOW_START + HOUR + 1_000);
        federation.runFor(60_000);

        assertThat(endRound(0).getMessage()).isEmpty();
        federation.runUntil(WINDOW_START + HOUR + 60_000);

        assertThat(getPledge("west:battery").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(federation.getOrganization("west").warnings.getLast().getStandDownAtMillis())
                .isEqualTo(getRound(ROUND).getStandDown().getAtMillis());
    }

    @Test
    void endsOnlyAFinalizedRoundAndOnlyEarlier() {
        openRound("home:open", createRoundTerms(1));
        assertThat(getRefusal(federation.execute("home", OPERATOR, createEnd("home:open", 0)))
                        .getMessage())
                .contains("cancel it instead");
        assertThat(getRefusal(federation.execute("home", NIGHT_SHIFT, createCancel("home:open")))
                        .getMessage())
                .isEmpty();
        assertThat(getRound("home:open"))
                .returns("operator", Round::getOpenedBy)
                .returns("night-shift", Round::getCancelledBy);
        decideRound(createCappedTerms());
        federation.runFor(60_000);
        federation.storeCheckpoints();

        assertThat(getRefusal(federation.execute("home", AGENT, createEnd(ROUND, 0)))
                        .getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(endRound(WINDOW_START + HOUR).getMessage()).contains("must be before window.end");
        assertThat(endRound(WINDOW_START).getMessage()).isEmpty();
        assertThat(endRound(WINDOW_START).getMessage()).isEmpty();
        assertThat(endRound(WINDOW_START + 1).getMessage()).contains("can only be moved earlier");
        assertThat(endRound(0).getMessage()).isEmpty();
        assertThat(endRound(0).getMessage()).isEmpty();
        assertThat(listNotices()).hasSize(3);
    }

    @Test
    void standsDownInsteadOfCallingTooLittleStandby() {
        decideRound(createCappedTerms().setStandbyKw(100).setRequiredKw(700), createFirm("north:peaker", 350));

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(getRound(ROUND).getStandDown().getReason()).isEqualTo("550 kW remain of required_kw=700");
        assertThat(listEffects("north")).isEmpty();
        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_STAND_DOWN);
    }

    @Test
    void doesNotStandDownShortlyBeforeTheStart() {
        decideRound(createCappedTerms().setRequiredKw(800));
        federation.runUntil(WINDOW_START - 30_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(getRound(ROUND).hasStandDown()).isFalse();
    }

    @Test
    void declinesAnEffectThatIsNotAcknowledgedInTime() {
        decideRound(createCappedTerms().setAcknowledgeWithinMillis(20_000).setStandbyKw(400));
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:hydro", "west:battery");

        federation.runUntil(DEADLINE + 20_400);

        assertThat(getRefusal(federation.execute(
                                "east", AGENT, createResponse("east:smelter", EFFECT_RESPONSE_ACKNOWLEDGED)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(listNotices()).extracting(EffectNotice::getCause).containsExactly(DECLINE_CAUSE_UNACKNOWLEDGED);
        assertThat(listEffects("north")).hasSize(1);
    }

    @Test
    void refusesALateAcknowledgementInTheFirstBlockAfterAPause() {
        decideRound(createCappedTerms().setAcknowledgeWithinMillis(3_000));
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:hydro");
        federation.pause("east", DEADLINE + 13_000);
        federation.runUntil(DEADLINE + 12_000);

        List<CommandResult> results = federation
                .executeCommands(
                        "east",
                        AGENT,
                        List.of(
                                createResponse("east:hydro", EFFECT_RESPONSE_ACKNOWLEDGED),
                                createResponse("east:smelter", EFFECT_RESPONSE_ACKNOWLEDGED)))
                .results()
                .getFirst();

        assertThat(results.getFirst()).isInstanceOf(CommandResult.OfPledge.class);
        assertThat(getRefusal(results.getLast()).getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(getPledge("east:smelter").getDeclineCause()).isEqualTo(DECLINE_CAUSE_UNACKNOWLEDGED);
    }

    /** The home cancels nothing for silence in the last 30 s before the start, so only the owner's timer applies. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesAnUnacknowledgedEffectAfterAPauseThatOutlastsTheWindow(boolean acknowledgesLate) {
        long returnMillis = DEADLINE + 90_000;
        decideRound(createCappedTerms()
                .setAcknowledgeWithinMillis(3_000)
                .setWindow(Window.newBuilder().setStartMillis(DEADLINE + 10_000).setEndMillis(DEADLINE + 60_000)));
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter", "east:hydro");
        federation.pause("west", returnMillis);
        federation.runUntil(returnMillis - 1_000);

        if (acknowledgesLate) {
            CommandResult result =
                    federation.execute("west", AGENT, createResponse("west:battery", EFFECT_RESPONSE_ACKNOWLEDGED));
            assertThat(getRefusal(result).getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        }
        federation.runUntil(returnMillis + 5_000);

        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_UNACKNOWLEDGED);
        assertThat(getPledge("east:hydro").getConditionLost()).isTrue();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(400);
    }

    @Test
    void refusesAnAcknowledgementInTheFirstBlockAfterAStandDown() {
        decideRound(createCappedTerms());
        endRound(DEADLINE + 5_000);
        federation.pause("west", DEADLINE + 13_000);
        federation.runUntil(DEADLINE + 12_000);

        CommandResult result =
                federation.execute("west", AGENT, createResponse("west:battery", EFFECT_RESPONSE_ACKNOWLEDGED));

        assertThat(getRefusal(result).getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_STAND_DOWN);
    }

    @Test
    void appliesAStandDownAfterAPauseThatOutlastsTheWindow() {
        decideRound(createCappedTerms());
        acknowledgeCommitted();
        endRound(WINDOW_START + 60_000);
        federation.runUntil(WINDOW_START);

        federation.pause("west", WINDOW_START + 2 * HOUR);
        federation.runUntil(WINDOW_START + 2 * HOUR + 5_000);

        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_STAND_DOWN);
        assertThat(getRound(ROUND).getAssuredKw()).isZero();
    }

    @Test
    void keepsAWarningWhileTheNoticeWaitsForTheProbeOfACall() {
        decideRound(createCappedTerms().setStandbyKw(100).setMaxKw(900), createFirm("north:peaker", 300));
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:hydro", "west:battery");
        federation.runUntil(DEADLINE + 20_000);
        federation.pause("north", DEADLINE + 30_000);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");
        federation.runFor(5_000);

        assertThat(getPledge("east:hydro").getConditionLost()).isTrue();
        assertThat(federation.getOrganization("east").warnings)
                .filteredOn(warning -> warning.getEffectId().equals("east:hydro"))
                .extracting(EffectWarning::getReason)
                // The second one names the standby owners in place of the smelter's.
                .containsExactly(WARNING_REASON_CONDITION_AT_RISK, WARNING_REASON_CONDITION_AT_RISK);
    }

    @Test
    void refusesAnAcknowledgementDeadlineThatEndsTooLateForAStandDown() {
        RoundTerms.Builder terms = createRoundTerms(800)
                .setRequiredKw(800)
                .setGraceMillis(3_000)
                .setWindow(Window.newBuilder().setStartMillis(DEADLINE + 45_000).setEndMillis(DEADLINE + 200_000));

        ApiError refusal = getRefusal(
                federation.execute("home", OPERATOR, createOpen(ROUND, terms.setAcknowledgeWithinMillis(7_000))));

        assertThat(refusal.getMessage()).startsWith("acknowledge_within=PT7S ends too late for required_kw");
        assertThat(refusal.getMessage()).contains("grace=PT3S");
        openRound(ROUND, terms.setAcknowledgeWithinMillis(6_999));
        // No decision follows decide_by, so a longer grace delays none.
        openRound("home:bounded", terms.setGraceMillis(60_000).setDecideByMillis(DEADLINE + 3_000));
    }

    @Test
    void refusesADecideByThatPermitsADecisionTooLateForAStandDown() {
        ApiError refusal = getRefusal(federation.execute(
                "home", OPERATOR, createOpen(ROUND, createShortLeadTerms().setDecideByMillis(DEADLINE + 4_001))));

        assertThat(refusal.getMessage()).contains("decide_by=" + Instant.ofEpochMilli(DEADLINE + 4_001));
        assertThat(refusal.getMessage()).endsWith("at most " + Instant.ofEpochMilli(DEADLINE + 4_000));
        openRound(ROUND, createShortLeadTerms().setDecideByMillis(DEADLINE + 4_000));
    }

    @Test
    void acceptsARepeatOfTermsThatGotTheDefaultDecideBy() {
        openRound(ROUND, createShortLeadTerms());

        openRound(ROUND, createShortLeadTerms());

        assertThat(getRound("east", ROUND).getTerms().getDecideByMillis()).isEqualTo(DEADLINE + 4_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 3_700})
    void standsDownForASilentPlantIfTheDecisionIsWithinGraceOrFollowsAPark(long outageMillis) {
        closeWithIsolatedBattery(DEADLINE + outageMillis);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter");

        federation.runUntil(DEADLINE + 45_000);

        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_UNACKNOWLEDGED);
        assertThat(getPledge("east:smelter").getDeclineCause()).isEqualTo(DECLINE_CAUSE_STAND_DOWN);
    }

    @Test
    void expiresARoundThatParksUntilASilentPlantCouldNoLongerStandItDown() {
        closeWithIsolatedBattery(DEADLINE + 20_000);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_EXPIRED);
        assertThat(listEffects("east")).isEmpty();
        assertThat(listNotices()).isEmpty();
        assertThat(getHeldKw("east:smelter")).isZero();
    }

    /** A decision must precede {@code DEADLINE + 4_000} to leave time for a stand-down. */
    private static RoundTerms.Builder createShortLeadTerms() {
        return createRoundTerms(800)
                .setRequiredKw(800)
                .setGraceMillis(3_000)
                .setAcknowledgeWithinMillis(6_000)
                .setWindow(Window.newBuilder().setStartMillis(DEADLINE + 45_000).setEndMillis(DEADLINE + HOUR));
    }

    /** The battery's owner is isolated from the deadline until {@code reconnectMillis}. */
    private void closeWithIsolatedBattery(long reconnectMillis) {
        putResources(500, "east:smelter", "west:battery");
        openRound(ROUND, createShortLeadTerms());
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 400));
        submitAccepted(ROUND, "battery", createShared("west:battery", 400));
        federation.runUntil(DEADLINE - 1);
        federation.isolate("west", reconnectMillis);
        federation.runUntil(reconnectMillis + 1_000);
    }

    @Test
    void statesWhatRemainsAfterTheCallInTheNoticeOfACalledPledge() {
        putResources(700, "east:small", "east:large", "east:healthy", "north:peaker");
        openRound(ROUND, createCappedTerms().setMaxKw(800).setStandbyKw(200));
        submitAccepted(ROUND, "small", createFirm("east:small", 50));
        submitAccepted(ROUND, "large", createFirm("east:large", 700));
        submitAccepted(ROUND, "healthy", createFirm("east:healthy", 50));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("north:peaker", 200).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE + 300);

        respond(EFFECT_RESPONSE_DECLINED, "east:small");
        respond(EFFECT_RESPONSE_DECLINED, "east:large");
        federation.runFor(1_000);

        assertThat(federation.getOrganization("north").notices)
                .extracting(EffectNotice::getRemainingKw)
                .containsExactly(250L);
    }

    @Test
    void standsDownIfAnOwnerStaysSilent() {
        decideRound(createCappedTerms().setAcknowledgeWithinMillis(20_000).setRequiredKw(800));
        federation.isolate("west", DEADLINE + 60_000);
        acknowledgeCommitted();

        federation.runUntil(DEADLINE + 25_400);
        assertThat(getPledge("east:smelter").getDeclineCause()).isEqualTo(DECLINE_CAUSE_STAND_DOWN);
        federation.runUntil(DEADLINE + 60_100);

        assertThat(getPledge("west:battery").getDeclineCause()).isEqualTo(DECLINE_CAUSE_UNACKNOWLEDGED);
    }

    @Test
    void callsThePledgeThatKeepsRequiredKwIfACheaperOneWouldExcludeIt() {
        putResources(500, "east:smelter", "east:hydro", "north:peaker", "west:diesel");
        openRound(ROUND, createCappedTerms().setMaxKw(800).setStandbyKw(450).setRequiredKw(700));
        submitAccepted(ROUND, "smelter", createFirm("east:smelter", 400));
        submitAccepted(ROUND, "hydro", createFirm("east:hydro", 400));
        submitAccepted(
                ROUND,
                "diesel",
                createFirm("west:diesel", 100).setPricePerMwh(50).setStandby(true));
        submitAccepted(
                ROUND,
                "peaker",
                createFirm("north:peaker", 350).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE + 300);

        respond(EFFECT_RESPONSE_DECLINED, "east:smelter");

        assertThat(getRound(ROUND).getStandDown().getReason()).isEmpty();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(750);
    }

    @Test
    void assuresNothingAfterAStandDownWhileTheHomeIsUnreachable() {
        decideRound(createCappedTerms());
        federation.runFor(20_000);
        acknowledgeCommitted();
        endRound(WINDOW_START + 60_000);
        federation.runUntil(WINDOW_START);
        federation.isolate("home", WINDOW_START + 120_000);

        federation.runUntil(WINDOW_START + 59_999);
        assertThat(getRound("west", ROUND).getAssuredKw()).isEqualTo(800);
        federation.runFor(1);

        assertThat(getRound("west", ROUND).getAssuredKw()).isZero();
    }

    @Test
    void standsDownIfOnlyTheOwnerThatTimedOutHasStandby() {
        decideRound(
                createCappedTerms()
                        .setAcknowledgeWithinMillis(20_000)
                        .setRequiredKw(800)
                        .setStandbyKw(100)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(DEADLINE + 70_000)
                                .setEndMillis(DEADLINE + 200_000)),
                createFirm("west:diesel", 200));
        federation.pause("west", DEADLINE + 100_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter", "east:hydro");

        federation.runUntil(DEADLINE + 70_000);

        assertThat(listNotices())
                .extracting(EffectNotice::getEffectId, EffectNotice::getCause)
                .contains(
                        tuple("east:smelter", DECLINE_CAUSE_STAND_DOWN), tuple("east:hydro", DECLINE_CAUSE_STAND_DOWN));
    }

    @Test
    void callsTheStandbyOfAnOwnerOnceItAnswersTheTimeout() {
        decideRound(
                createCappedTerms().setAcknowledgeWithinMillis(20_000).setStandbyKw(100),
                createFirm("west:diesel", 200));
        federation.pause("west", DEADLINE + 100_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:smelter", "east:hydro");

        federation.runUntil(DEADLINE + 99_000);
        assertThat(getRound(ROUND).getCalledKw()).isZero();
        federation.runUntil(DEADLINE + 101_000);

        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "west:peaker");
    }

    private ApiError endRound(long atMillis) {
        ApiError refusal = getRefusal(federation.execute("home", NIGHT_SHIFT, createEnd(ROUND, atMillis)));
        federation.runFor(REPLY_MILLIS);
        return refusal;
    }
}
