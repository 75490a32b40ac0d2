package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_RETIRED;
import static dev.troth.proto.Disposition.DISPOSITION_ABANDONED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_CLOSE;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_END_OF_EPOCH;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_PARTLY_ABANDONED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Command;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Event;
import dev.troth.proto.Retirement;
import dev.troth.proto.Round;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetirementTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long FOREVER = START + 1_000 * HOUR;

    @BeforeEach
    void openRoundWithResources() {
        putResources(100, "home:plant", "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(50));
    }

    @Test
    void abandonsTheRoundOfALostHomeAndKeepsItsHoldsConsumed() {
        submitAccepted(ROUND, "accepted", createFirm("east:plant", 60));
        federation.isolate("home", FOREVER);
        submitPledge(ROUND, "pending", createFirm("east:plant", 30));
        submitPledge(ROUND, "ungranted", createShared("east:plant", 10));

        retireOrganization("east", "home");

        assertThat(getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
        assertThat(getPledge("east:accepted").getDisposition()).isEqualTo(DISPOSITION_ABANDONED);
        assertThat(getPledge("east:pending").getRefusal().getCode()).isEqualTo(ERROR_CODE_NOT_FOUND);
        assertThat(getRefusal(submitPledge(ROUND, "late", createFirm("east:plant", 1)))
                        .getMessage())
                .contains("abandoned");
        openRound("east:other", createRoundTerms(10));
        assertThat(getRefusal(submitPledge("east:other", "large", createFirm("east:plant", 11)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        submitAccepted("east:other", "small", createFirm("east:plant", 10));
    }

    /** 0.4.0 logs this event, so its logs replay only if the changed answer leaves the event as it is. */
    @Test
    void logsTheReleasedRefusalOfAnAbandonedWithdrawal() {
        submitAccepted(ROUND, "accepted", createFirm("east:plant", 60));
        federation.isolate("home", FOREVER);
        Command withdrawal = createWithdraw(ROUND, "accepted");
        federation.execute("east", ADMIN, withdrawal);
        retireOrganization("east", "home");

        CommandResult repeat = federation.execute("east", ADMIN, withdrawal);

        assertThat(getRefusal(repeat).getCode()).isEqualTo(ERROR_CODE_NOT_FOUND);
        assertThat(federation.getOrganization("east").events)
                .filteredOn(event -> event.getOrganization().hasCommandRefused())
                .map(event -> event.getOrganization().getCommandRefused().getRefusal())
                .containsExactly(ApiErrors.create(
                        ERROR_CODE_INVALID_STATE, "round home:peak is abandoned, because its home is retired"));
    }

    @Test
    void warnsAMemberThatHasTheOutcomeWhenAnotherAbandonsTheRound() {
        finalizeWithoutReachingWest();
        federation.isolate("home", FOREVER);

        retireOrganization("west", "home");
        federation.runFor(120_000);

        assertThat(getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(listEffects("west")).isEmpty();
        assertThat(getRound("east", ROUND).getAbandonedByList()).containsExactly("west");
        EffectWarning warning = federation.getOrganization("east").warnings.getLast();
        assertThat(warning.getReason()).isEqualTo(WARNING_REASON_PARTLY_ABANDONED);
        assertThat(warning.getUnconfirmedOrganizationsList()).containsExactly("west");
    }

    @Test
    void cancelsTheEffectOfARetiredParticipantThatReturns() {
        finalizeWithoutReachingWest();

        retireOrganization("home", "west");
        assertThat(getRound(ROUND).getSettled()).isTrue();
        assertThat(getPledge("east:dependent").getConditionLost()).isTrue();
        federation.runFor(120_000);

        assertThat(getPledge("west:base").getDeclineCause()).isEqualTo(DECLINE_CAUSE_RETIRED);
        assertThat(retireOrganization("west", "home").getReason())
                .as("the end of the stream has retired the home")
                .isEmpty();
    }

    @Test
    void keepsAnAcknowledgedEffectOfARetiredParticipant() {
        finalizeWithoutReachingWest();
        federation.execute("east", AGENT, createResponse("east:dependent", EFFECT_RESPONSE_ACKNOWLEDGED));
        federation.runFor(REPLY_MILLIS);

        retireOrganization("home", "east");
        federation.runFor(10_000);

        assertThat(getRound(ROUND).getRetiredParticipantsList()).containsExactly("east");
        assertThat(getRound(ROUND).hasRemainingKw()).isFalse();
        assertThat(getPledge("east:dependent").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(getRound("east", ROUND).getHomeUnreachable()).isTrue();
    }

    @Test
    void warnsOfAnUnacknowledgedEffectOfARetiredParticipantInASettledRound() {
        settleWithDependentAcknowledged();
        federation.isolate("west", FOREVER);

        retireOrganization("home", "west");
        federation.runFor(120_000);

        assertThat(federation.getOrganization("east").warnings)
                .extracting(EffectWarning::getReason)
                .containsExactly(WARNING_REASON_CONDITION_AT_RISK);
    }

    @Test
    void warnsTheDependentIfARetiredParticipantDeclinesAnAcknowledgedEffect() {
        settleWithDependentAcknowledged();
        federation.execute("west", AGENT, createResponse("west:base", EFFECT_RESPONSE_ACKNOWLEDGED));
        federation.runFor(10_000);
        retireOrganization("home", "west");

        federation.execute("west", AGENT, createResponse("west:base", EFFECT_RESPONSE_DECLINED));
        federation.runFor(120_000);

        assertThat(getPledge("west:base").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
        assertThat(getRound(ROUND).getAssuredKw()).isZero();
        assertThat(federation.getOrganization("east").notices).isEmpty();
        assertThat(federation.getOrganization("east").warnings)
                .extracting(EffectWarning::getReason)
                .containsExactly(WARNING_REASON_CONDITION_AT_RISK);
    }

    @Test
    void sendsNothingToARetiredOrganization() {
        federation.isolate("north", FOREVER);
        retireOrganization("home", "north");

        openRound("home:later", createRoundTerms(10));
        federation.runUntil(DEADLINE + HOUR);

        assertThat(federation
                        .getOrganization("home")
                        .sent
                        .get("north")
                        .getLast()
                        .getControl())
                .isEqualTo(STREAM_CONTROL_CLOSE);
        assertThat(getRound("east", "home:later").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
    }

    @Test
    void refusesAnAudienceThatNamesARetiredOrganization() {
        retireOrganization("home", "north");

        CommandResult result = federation.execute(
                "home", OPERATOR, createOpen("home:named", createRoundTerms(10).addAudience("north")));

        assertThat(getRefusal(result).getMessage()).isEqualTo("audience names the retired organization north");
    }

    @Test
    void keepsNoRoundOnTheRulesOfARetiredOrganization() {
        var mixed = new TestFederation(1, Rules.VERSION_3, "home");
        TestOrganization home = mixed.getOrganization("home");
        home.upgradeHeights.put(Rules.VERSION_4, 0L);
        mixed.execute("home", OPERATOR, createOpen("home:before", createRoundTerms(10)));
        int sentCount = home.sent.get(TestFederation.SCRIPTED).size();

        mixed.execute("home", ADMIN, createRetire(TestFederation.SCRIPTED));
        mixed.execute("home", OPERATOR, createOpen("home:later", createRoundTerms(10)));

        assertThat(home.query(queries -> queries.listRounds(false, "", 2)).getRoundsList())
                .extracting(Round::getRulesVersion)
                .containsExactly(3, 4);
        mixed.runUntil(DEADLINE + HOUR);
        assertThat(home.sent.get(TestFederation.SCRIPTED)).hasSize(sentCount);
    }

    @Test
    void tellsAStoppedBystanderEveryOutcome() {
        federation.pause("north", DEADLINE + HOUR);
        List<String> roundIds =
                IntStream.range(0, 3_000).mapToObj(index -> "home:r" + index).toList();
        federation.executeCommands(
                "home",
                OPERATOR,
                roundIds.stream()
                        .map(id -> createOpen(id, createRoundTerms(10)))
                        .toList());

        federation.runUntil(DEADLINE + HOUR + 10_000);

        assertThat(roundIds).allMatch(id -> getRound("north", id).getStatus() == ROUND_STATUS_ABORTED);
    }

    @Test
    void spreadsTheAbandonmentOfManyRoundsOverBlocks() {
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, 2_500)
                        .mapToObj(index -> createOpen("home:r" + index, createRoundTerms(10)))
                        .toList());
        federation.runFor(1_000);

        retireOrganization("north", "home");

        List<Long> heights = federation.getOrganization("north").events.stream()
                .filter(event -> event.getParticipation().hasOutcomeApplied())
                .map(Event::getHeight)
                .toList();
        assertThat(heights).hasSize(2_501);
        assertThat(Set.copyOf(heights)).hasSize(3);
    }

    @Test
    void sendsTheEndOfAKeyEpochToAPeerThatIsStillRetiring() {
        // Signing a receipt for each round would take most of the time.
        federation.forwardsOutcomes = false;
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, 2_500)
                        .mapToObj(index -> createOpen("home:r" + index, createRoundTerms(10)))
                        .toList());
        federation.runFor(1_000);
        Command change = Command.newBuilder()
                .setChangeKeySet(OrganizationTest.createKeySet(1))
                .build();

        federation.executeCommands("north", ADMIN, List.of(createRetire("home"), change));
        federation.runFor(10_000);

        assertThat(federation.getOrganization("north").sent.get("home"))
                .extracting(StreamMessage::getControl)
                .endsWith(STREAM_CONTROL_END_OF_EPOCH, STREAM_CONTROL_CLOSE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "home"})
    void refusesADeliveryReportThatCannotReachTheHomeButNotARepeat(String retiredId) {
        submitAccepted(ROUND, "p", createFirm("east:plant", 60));
        federation.runUntil(START + 2 * HOUR);
        assertThat(reportDelivery(5, 0)).isInstanceOf(CommandResult.OfPledge.class);

        retireOrganization("east", retiredId);

        assertThat(getRefusal(reportDelivery(7, 1)).getMessage()).contains("cannot be reported to its home");
        assertThat(reportDelivery(5, 0)).isInstanceOf(CommandResult.OfPledge.class);
        assertThat(getPledge("east:p").getDeliveredKwh()).isEqualTo(5);
    }

    @Test
    void leavesOnlyAfterItsLastWindow() {
        submitAccepted(ROUND, "p", createFirm("east:plant", 60));
        assertThat(retireOrganization("east", "east").getWaitingFor()).contains("the pledges to round " + ROUND);
        assertThat(getRefusal(submitPledge(ROUND, "new", createFirm("east:plant", 1)))
                        .getMessage())
                .contains("is leaving");
        assertThat(getPledge("east:new").getStatus()).isEqualTo(PLEDGE_STATUS_REFUSED);
        assertThat(getRefusal(federation.execute("east", OPERATOR, createOpen("east:r", createRoundTerms(1))))
                        .getMessage())
                .contains("is leaving");
        federation.runUntil(DEADLINE + 1_000);
        assertThat(retireOrganization("east", "east").getWaitingFor()).contains("the last delivery window");
        federation.runUntil(START + 2 * HOUR);

        assertThat(retireOrganization("east", "east").getState()).isEqualTo(RETIREMENT_STATE_RETIRED);

        assertThat(listEffects("east")).hasSize(1);
        assertThat(retireOrganization("west", "east").getState()).isEqualTo(RETIREMENT_STATE_RETIRED);
        assertThat(retireOrganization("east", "west").getState()).isEqualTo(RETIREMENT_STATE_RETIRED);
    }

    @Test
    void refusesAnOperatorAndAnUnknownOrganization() {
        assertThat(getRefusal(federation.execute("home", OPERATOR, createRetire("east")))
                        .getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(getRefusal(federation.execute("home", ADMIN, createRetire("south")))
                        .getCode())
                .isEqualTo(ERROR_CODE_NOT_FOUND);
    }

    /** West is cut off for a minute from the instant of the decision. */
    private void finalizeWithoutReachingWest() {
        submitDependentPledges();
        federation.runUntil(DEADLINE - 1);
        while (getRound(ROUND).getStatus() != ROUND_STATUS_FINALIZED) {
            federation.runFor(1);
        }
        federation.isolate("west", DEADLINE + 60_000);
        federation.runFor(REPLY_MILLIS);
        assertThat(listEffects("east")).hasSize(1);
        assertThat(listEffects("west")).isEmpty();
    }

    private void settleWithDependentAcknowledged() {
        submitDependentPledges();
        federation.runUntil(DEADLINE + 3_000);
        federation.execute("east", AGENT, createResponse("east:dependent", EFFECT_RESPONSE_ACKNOWLEDGED));
        assertThat(getRound(ROUND).getSettled()).isTrue();
    }

    private void submitDependentPledges() {
        submitAccepted(ROUND, "base", createFirm("west:plant", 30));
        submitAccepted(ROUND, "dependent", createFirm("east:plant", 30).setCondition(requirePledge("west:base")));
    }

    private CommandResult reportDelivery(long deliveredKwh, int ifVersion) {
        Command.Builder command = Command.newBuilder();
        command.getReportDeliveryBuilder()
                .setEffectId("east:p")
                .setDeliveredKwh(deliveredKwh)
                .setIfVersion(ifVersion);
        return federation.execute("east", AGENT, command.build());
    }

    private Retirement retireOrganization(String organizationId, String retiredId) {
        CommandResult result = federation.execute(organizationId, ADMIN, createRetire(retiredId));
        federation.runFor(REPLY_MILLIS);
        return ((CommandResult.OfRetirement) result).retirement();
    }
}
