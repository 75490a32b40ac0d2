package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.ApiError;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Command;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.EscrowInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Rules.class)
class CapacityTest extends Scenario {
    private static final String PLANT = "east:plant";

    CapacityTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void openRounds() {
        putResources(40, PLANT);
        openRound("home:a", createRoundTerms(10).setWindow(createWindow(1, 3)));
        openRound("home:b", createRoundTerms(10).setWindow(createWindow(2, 4)));
        openRound("home:c", createRoundTerms(10).setWindow(createWindow(3, 5)));
    }

    @Test
    void escrowsHalfOpenWindows() {
        submitAccepted("home:a", "a", createFirm(PLANT, 40));

        ApiError refusal = getRefusal(submitPledge("home:b", "b", createFirm(PLANT, 1)));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(refusal.getMessage()).contains("home:a", "SHARED");
        submitAccepted("home:c", "c", createFirm(PLANT, 40));
    }

    @Test
    void refusesADelayedPutAfterALaterOne() {
        Command.Builder raise = Requests.createPut(PLANT, createResourceTerms(50)).toBuilder();
        raise.getPutResourceBuilder().setIfVersion(getResource(PLANT).getVersion());
        federation.execute("east", Requests.ADMIN, raise.build());
        assertThat(federation.execute("east", Requests.ADMIN, raise.build()))
                .isInstanceOf(CommandResult.OfResource.class);
        putResources(40, PLANT);

        ApiError refusal = getRefusal(federation.execute("east", Requests.ADMIN, raise.build()));

        assertThat(refusal.getMessage()).isEqualTo("if_version=1, but resource east:plant has version 3");
        assertThat(getResource(PLANT).getTerms().getCapacityKw()).isEqualTo(40);
    }

    @Test
    void followsTheSchedule() {
        putResource(
                PLANT,
                createResourceTerms(40)
                        .addSchedule(CapacityStep.newBuilder()
                                .setWindow(createWindow(1, 2))
                                .setCapacityKw(10)));

        assertThat(getRefusal(submitPledge("home:a", "a", createFirm(PLANT, 11)))
                        .getMessage())
                .contains("10 kW is free");
        submitAccepted("home:b", "b", createFirm(PLANT, 40));
    }

    @Test
    void addsSharedPledgesWithinARoundButNotAcrossRounds() {
        submitAccepted("home:a", "a1", createShared(PLANT, 20));
        submitAccepted("home:a", "a2", createShared(PLANT, 10));
        submitAccepted("home:b", "b1", createShared(PLANT, 25));

        assertThat(getRefusal(submitPledge("home:a", "a3", createShared(PLANT, 11)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(getRefusal(submitPledge("home:b", "b2", createFirm(PLANT, 11)))
                        .getMessage())
                .contains("10 kW is free", "home:a");
        submitAccepted("home:c", "c1", createFirm(PLANT, 15));
        assertThat(getResource(PLANT).getEscrowList())
                .extracting(
                        EscrowInterval::getWindow,
                        EscrowInterval::getFirmKw,
                        EscrowInterval::getSharedKw,
                        EscrowInterval::getFreeKw)
                .containsExactly(
                        tuple(createWindow(1, 2), 0L, 30L, 10L),
                        tuple(createWindow(2, 3), 0L, 30L, 10L),
                        tuple(createWindow(3, 4), 15L, 25L, 0L),
                        tuple(createWindow(4, 5), 15L, 0L, 25L));
    }

    @Test
    void ignoresASharedPledgeThatCanNoLongerFit() {
        openRound("home:later", createRoundTerms(10).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted("home:a", "a", createShared(PLANT, 30));
        submitAccepted("home:later", "displaced", createShared(PLANT, 30));
        federation.runUntil(DEADLINE + 200);

        submitAccepted("home:later", "rest", createFirm(PLANT, 10));

        federation.runUntil(DEADLINE + 10_200);
        assertThat(getPledge("east:displaced").getTakenByList()).contains("home:a");
        assertThat(getPledge("east:rest").getCommittedKw()).isEqualTo(10);
    }

    @Test
    void marksOnlyTheSharedPledgeThatTheHomeCannotSelect() {
        openRound("home:later", createRoundTerms(10).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted("home:a", "a", createShared(PLANT, 20));
        submitAccepted("home:later", "first", createShared(PLANT, 15));
        submitAccepted("home:later", "second", createShared(PLANT, 12));
        openRound("home:last", createRoundTerms(10).setDeadlineMillis(DEADLINE + 20_000));
        submitAccepted("home:last", "large", createShared(PLANT, 21));
        federation.runUntil(DEADLINE + 200);

        assertThat(getResource(PLANT).getHoldersList())
                .filteredOn(EscrowHolder::getExceedsCapacity)
                .extracting(EscrowHolder::getPledgeId)
                .containsExactly("east:large");
    }

    @Test
    void startsARunningIntervalAtTheBlockTime() {
        submitAccepted("home:a", "a", createFirm(PLANT, 10));
        long middleMillis = createWindow(2, 3).getStartMillis();
        federation.runUntil(middleMillis);
        putResources(1, "east:other");

        assertThat(getResource(PLANT).getEscrow(0).getWindow().getStartMillis()).isGreaterThanOrEqualTo(middleMillis);
    }

    @Test
    void lowersCapacityOnlyAfterADeclineWhichFreesNothing() {
        openRound("home:later", createRoundTerms(10).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted("home:a", "a", createFirm(PLANT, 40));
        assertThat(getRefusal(putResource(PLANT, createResourceTerms(39))).getMessage())
                .contains("home:a");
        federation.runUntil(DEADLINE + 200);
        assertThat(getRefusal(putResource(PLANT, createResourceTerms(39))).getCode())
                .isEqualTo(ERROR_CODE_CAPACITY_IN_USE);

        federation.execute("east", AGENT, createResponse("east:a", EFFECT_RESPONSE_DECLINED));

        assertThat(getRefusal(submitPledge("home:later", "again", createFirm(PLANT, 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(putResource(PLANT, createResourceTerms(1))).isInstanceOf(CommandResult.OfResource.class);
    }

    /** With 4 names for each, the votes and the outcome of the largest round would not fit in a slice. */
    @Test
    void namesOnlyOneHolderAfterTenThousandTakenPledges() {
        int pledgeCount = 10_100;
        String fleet = "east:fleet";
        putResources(4L * pledgeCount, fleet);
        openRound("home:last", createRoundTerms(1).setDeadlineMillis(DEADLINE + 1_000));
        for (int index = 0; index < 4; index++) {
            String roundId = "home:" + String.valueOf(index).repeat(64);
            openRound(roundId, createRoundTerms(1));
            submitAccepted(roundId, "holder" + index, createShared(fleet, pledgeCount));
        }
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, pledgeCount)
                        .mapToObj(index -> createSubmit("home:last", "p" + index, createShared(fleet, 1)))
                        .toList());

        federation.runUntil(DEADLINE + 2_000);

        assertThat(getPledge("east:p9999").getTakenByList()).hasSize(4);
        assertThat(getPledge("east:p10000").getTakenByList()).hasSize(1);
        assertThat(federation.getOrganization("east").sent.get("home"))
                .flatMap(message -> message.getVotes().getTakenList())
                .filteredOn(vote -> vote.getTakenByCount() == 1)
                .hasSize(initialRules.has(Feature.GRANT_CLOSING) ? 0 : 100);
    }

    @Test
    void refusesToRaiseASharedPledgeThatNoLongerFits() {
        putResources(84, PLANT);
        submitAccepted("home:a", "original", createShared(PLANT, 34));
        submitAccepted("home:b", "firm", createFirm(PLANT, 33));
        putResources(41, PLANT);

        ApiError refusal = getRefusal(
                submitPledge("home:a", "raised", createShared(PLANT, 37).setReplaces("east:original")));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(refusal.getMessage()).contains("needs 37 kW", "8 kW is free");
        submitAccepted("home:a", "lowered", createShared(PLANT, 8).setReplaces("east:original"));
    }

    @Test
    void escrowsEnergyTogetherWithPower() {
        putDailyEnergyBudget(100);
        submitAccepted("home:a", "a", createFirm(PLANT, 40));

        assertThat(getRefusal(submitPledge("home:c", "c1", createFirm(PLANT, 11)))
                        .getMessage())
                .contains("10 kW is free", "energy", "home:a");
        submitAccepted("home:c", "c2", createFirm(PLANT, 10));
    }

    @Test
    void reportsTheRemainingEnergyUntilItsPeriodEnds() {
        putDailyEnergyBudget(100);
        submitAccepted("home:a", "a", createFirm(PLANT, 30));
        submitAccepted("home:c", "c", createShared(PLANT, 15));
        assertThat(getResource(PLANT).getEnergyBalances(0).getRemainingKwh()).isEqualTo(40);

        federation.runUntil(START + 10 * HOUR);
        assertThat(getResource(PLANT).getEnergyBalances(0).getRemainingKwh()).isEqualTo(10);

        federation.runUntil(START + 25 * HOUR);
        putDailyEnergyBudget(200);
        assertThat(getResource(PLANT).getEnergyBalancesList()).isEmpty();
    }

    @Test
    void locksSharedEnergyForOneOfTwoDisjointWindows() {
        putDailyEnergyBudget(100);
        submitAccepted("home:a", "a", createShared(PLANT, 40));
        submitAccepted("home:c", "c", createShared(PLANT, 40));

        federation.runUntil(DEADLINE + 500);

        assertThat(getPledge("east:a").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
        assertThat(getPledge("east:c").getTakenByList()).containsExactly("home:a");
    }

    @Test
    void prunesPastCommitmentsWithoutCountingThemTwice() {
        long healMillis = START + 10 * HOUR;
        openRound("west:stalled", createRoundTerms(10).setWindow(createWindow(1, 3)));
        submitAccepted("home:a", "a", createShared(PLANT, 40));
        submitAccepted("west:stalled", "s", createShared(PLANT, 40));
        federation.pause("west", healMillis);
        federation.runUntil(healMillis - 1);
        federation.storeCheckpoints();
        assertThat(countCommitmentRows())
                .as("a live pledge still competes with the commitment")
                .isOne();

        federation.runUntil(healMillis + 500);
        federation.storeCheckpoints();

        assertStalledPledgeIsNotCommitted();
        assertThat(countCommitmentRows()).isZero();
        openRound(
                "home:retroactive",
                createRoundTerms(10).setDeadlineMillis(START + 11 * HOUR).setWindow(createWindow(2, 12)));
        assertThat(getRefusal(submitPledge("home:retroactive", "r", createFirm(PLANT, 40)))
                        .getMessage())
                .contains("past commitment");
    }

    @Test
    void prunesTheCommitmentsThatAStalledPledgeDoesNotCompeteWith() {
        long healMillis = START + 10 * HOUR;
        openRound("west:stalled", createRoundTerms(10).setWindow(createWindow(1, 3)));
        submitAccepted("home:b", "overlapping", createShared(PLANT, 20));
        submitAccepted("home:c", "later", createShared(PLANT, 20));
        submitAccepted("west:stalled", "s", createShared(PLANT, 40));
        federation.pause("west", healMillis);
        federation.runUntil(healMillis - 1);
        federation.storeCheckpoints();

        assertThat(listEffects("east")).hasSize(2);
        assertThat(countCommitmentRows()).isOne();
        federation.runUntil(healMillis + 500);
        assertStalledPledgeIsNotCommitted();
    }

    private void assertStalledPledgeIsNotCommitted() {
        assertThat(getPledge("east:s").getDisposition())
                .isEqualTo(
                        initialRules.has(Feature.WINDOW_EXPIRY)
                                ? DISPOSITION_ROUND_ABORTED
                                : DISPOSITION_CAPACITY_TAKEN);
    }

    private int countCommitmentRows() {
        List<CommitmentRow> rows = new ArrayList<>();
        Table.COMMITMENT.scanRows(federation.getOrganization("east").store, CommitmentRow.parser(), rows::add);
        return rows.size();
    }

    private void putDailyEnergyBudget(long energyKwh) {
        putResource(
                PLANT,
                createResourceTerms(40)
                        .addEnergyBudgets(EnergyBudget.newBuilder()
                                .setPeriod(createWindow(0, 24))
                                .setEnergyKwh(energyKwh)));
    }
}
