package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Event;
import dev.troth.proto.LockState;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of energy budgets, and the locks that compete for one. */
class BudgetTest extends ResourceScenario {
    BudgetTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @Test
    void acceptsUnchangedLimitsOnceADeclinedCommitmentIsPruned() {
        putAccepted(ADMIN, createDailyTerms(80));
        commitPower(createWindow(1, 2), 40);
        commitPower(createWindow(5, 6), 40);
        federation.execute("east", AGENT, createResponse("east:pledge-1", EFFECT_RESPONSE_DECLINED));
        putAccepted(ADMIN, createDailyTerms(40));
        federation.runUntil(START + 3 * HOUR);

        putAccepted(ADMIN, createDailyTerms(40).clearAgents());
    }

    @Test
    void lowersABudgetToWhatIsNotDeclinedAfterThePruning() {
        putAccepted(ADMIN, createDailyTerms(100));
        commitPower(createWindow(1, 2), 30);
        commitPower(createWindow(1, 2), 10);
        commitPower(createWindow(5, 6), 40);
        federation.execute("east", AGENT, createResponse("east:pledge-1", EFFECT_RESPONSE_DECLINED));
        federation.runUntil(START + 3 * HOUR);
        federation.storeCheckpoints();

        assertThat(tryPut(ADMIN, createDailyTerms(49)).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        putAccepted(ADMIN, createDailyTerms(70));
        assertThat(listRemainingKwh()).as("declined energy stays consumed").containsExactly(0L);
        putAccepted(AGENT, createDailyTerms(50));
    }

    @Test
    void lowersABudgetByWhatIsDeclinedOnceItsCommitmentIsPruned() {
        putAccepted(ADMIN, createDailyTerms(100));
        commitPower(createWindow(1, 2), 30);
        commitPower(createWindow(1, 2), 10);
        federation.runUntil(START + 3 * HOUR);
        federation.storeCheckpoints();
        for (int count = 0; count < 2; count++) {
            federation.execute("east", AGENT, createResponse("east:pledge-1", EFFECT_RESPONSE_DECLINED));
        }

        assertThat(listRemainingKwh()).as("declined energy stays consumed").containsExactly(60L);
        assertThat(tryPut(ADMIN, createDailyTerms(9)).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        putAccepted(ADMIN, createDailyTerms(10));
    }

    @Test
    void refusesABudgetBelowACommitmentWhoseWindowHasEnded() {
        putAccepted(ADMIN, createDailyTerms(100));
        commitPower(createWindow(1, 2), 40);
        assertThat(tryPut(ADMIN, createDailyTerms(20)).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        federation.runUntil(START + 2 * HOUR + 1_000);

        assertThat(tryPut(ADMIN, createDailyTerms(39)).getMessage()).contains("energy_kwh=39", "home:round-0");
        federation.runUntil(START + 3 * HOUR);
        assertThat(tryPut(AGENT, createDailyTerms(39)).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        putAccepted(ADMIN, createDailyTerms(40).setCapacityKw(1));
        federation.runUntil(START + 25 * HOUR);
        putAccepted(ADMIN, createDailyTerms(20));
    }

    /** West's two rounds can lock 40 kWh together, and the unrelated one needs 0.11 kWh. */
    @ParameterizedTest
    @CsvSource({
        "100000, ROUND_STATUS_FINALIZED, ABORT_REASON_UNSPECIFIED",
        "41, ROUND_STATUS_FINALIZED, ABORT_REASON_UNSPECIFIED",
        "40, ROUND_STATUS_ABORTED, ABORT_REASON_EXPIRED"
    })
    void waitsForAPausedHomeInAnotherWindowOnlyIfEnergyIsScarce(
            long energyKwh, RoundStatus status, AbortReason reason) {
        putAccepted(ADMIN, createDailyTerms(energyKwh));
        putResources(2, "north:plant");
        for (String name : List.of("locked", "queued")) {
            String roundId = "west:" + name;
            openRound(
                    roundId, createRoundTerms(41).setWindow(createWindow(5, 6)).setGraceMillis(60_000));
            submitAccepted(roundId, name, createShared(BATTERY, 40));
            submitAccepted(roundId, name, createFirm("north:plant", 1));
        }
        openRound(
                "home:unrelated",
                createRoundTerms(40)
                        .setDeadlineMillis(DEADLINE + 2_000)
                        .setWindow(createWindowAtOffsets(15_000, 25_000)));
        submitAccepted("home:unrelated", "unrelated", createShared(BATTERY, 40));

        // West's rounds stay undecided until its own pause, because they wait for north.
        federation.pause("north", DEADLINE + 2_000);
        federation.runUntil(DEADLINE + 1_000);
        federation.pause("west", DEADLINE + 60_000);
        federation.runUntil(DEADLINE + 20_000);

        assertThat(getRound("home:unrelated"))
                .extracting(Round::getStatus, Round::getAbortReason)
                .containsExactly(status, reason);
    }

    /** The round with the lowest priority locks first, because the other home is paused. */
    @ParameterizedTest
    @CsvSource({"80, 0", "79, 1"})
    void recallsALockInAnotherWindowOnlyIfEnergyIsScarce(long energyKwh, int expectedRecallCount) {
        putAccepted(ADMIN, createDailyTerms(energyKwh));
        putResources(3, "north:plant");
        for (String roundId : List.of("home:first", "home:second", "west:other")) {
            String name = Identifiers.getName(roundId);
            Window window = name.equals("other") ? createWindow(1, 2) : createWindow(5, 6);
            openRound(roundId, createRoundTerms(41).setWindow(window).setGraceMillis(60_000));
            submitAccepted(roundId, name, createShared(BATTERY, 40));
            submitAccepted(roundId, name, createFirm("north:plant", 1));
        }

        federation.pause("north", DEADLINE + 10_000);
        federation.pause("home", DEADLINE + 2_000);
        federation.runUntil(DEADLINE + 9_000);

        assertThat(federation.getOrganization("east").events)
                .map(Event::getEscrow)
                .filteredOn(event -> (event.getPledgeName().equals("other")
                                && event.getLockChanged().getState() == LockState.LOCK_STATE_RECALLED)
                        || (event.getRoundId().equals("west:other")
                                && event.getGrantReported().getKeepKw()
                                        < event.getGrantReported().getGrantedKw())
                        || (event.getPoolChanged().getHomeId().equals("west")
                                && event.getPoolChanged().getReported().hasAvailable()
                                && !event.getPoolChanged().getReported().hasAttainable()))
                .hasSize(expectedRecallCount);
    }

    private static ResourceTerms.Builder createDailyTerms(long energyKwh) {
        return createTerms(createBudget(createWindow(0, 24), energyKwh));
    }
}
