package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.Escrow;
import dev.troth.proto.ResourceTerms;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResourceDeletionTest extends ResourceScenario {
    ResourceDeletionTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @BeforeEach
    void putBattery() {
        putAccepted(ADMIN, createBudgetedTerms());
    }

    @Test
    void hidesTheResourceAndRefusesItsPledges() {
        assertThat(deleteBattery(AGENT, 1).getCode()).isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(deleteBattery(ADMIN, 0).getCode()).isEqualTo(ERROR_CODE_INVALID_ARGUMENT);
        assertThat(deleteBattery(ADMIN, 1).getMessage()).isEmpty();
        assertThat(deleteBattery(ADMIN, 1).getMessage()).as("a retry").isEmpty();
        federation.storeCheckpoints();

        assertThat(getResource(BATTERY).getDeleted()).isTrue();
        assertThat(federation
                        .getOrganization("east")
                        .getQueries()
                        .listResources("", 10)
                        .getResourcesList())
                .isEmpty();
        assertThat(tryCommit(createWindow(1, 2), 1).getCode()).isEqualTo(ERROR_CODE_NOT_FOUND);
        assertThat(tryPut(AGENT, createTerms()).getCode()).isEqualTo(ERROR_CODE_PERMISSION_DENIED);
    }

    @Test
    void letsNoDelayedRequestUndoALaterOne() {
        deleteBattery(ADMIN, 1);

        assertThat(putBatteryAtVersion(0).getMessage()).endsWith("is deleted, and has version 2");
        assertThat(putBatteryAtVersion(2).getMessage()).isEmpty();
        assertThat(deleteBattery(ADMIN, 1).getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
    }

    @ParameterizedTest
    @EnumSource(names = {"ESCROW_FIRM", "ESCROW_SHARED"})
    void refusesWhileTheResourceIsPledgedOrCommitted(Escrow escrow) {
        String roundId = openRound(createWindow(1, 2), 1_000);
        submitAccepted(roundId, "p", createFirm(BATTERY, 1).setEscrow(escrow));
        assertThat(deleteBattery(ADMIN, 1).getMessage()).contains("is pledged or committed", roundId);

        federation.runUntil(START + HOUR);
        assertThat(deleteBattery(ADMIN, 1).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);

        federation.runUntil(START + 2 * HOUR);
        assertThat(deleteBattery(ADMIN, 1).getMessage()).isEmpty();
    }

    @Test
    void keepsDeclinedCapacityConsumed() {
        commitPower(createWindow(1, 2), 30);
        federation.execute("east", AGENT, createResponse("east:pledge-1", EffectResponse.EFFECT_RESPONSE_DECLINED));
        assertThat(deleteBattery(ADMIN, 1).getMessage()).isEmpty();
        federation.storeCheckpoints();
        putBatteryAtVersion(2);

        assertThat(tryCommit(createWindow(1, 2), 11).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        commitPower(createWindow(1, 2), 10);
    }

    /** The commitment is pruned before the deletion at hour 3, and after that at hour 2. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void keepsEnergyConsumed(int deletionHour) {
        commitPower(createWindow(1, 2), 30);
        federation.runUntil(START + deletionHour * HOUR);
        assertThat(deleteBattery(ADMIN, 1).getMessage()).isEmpty();
        federation.runUntil(START + 4 * HOUR);
        federation.storeCheckpoints();
        putBatteryAtVersion(2);

        assertThat(tryCommit(createWindow(5, 6), 21).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        commitPower(createWindow(5, 6), 20);
    }

    @Test
    void deletesBesideTheEmptyGrantOfAParkedRound() {
        putResources(80, "west:plant");
        openRound("home:peak", createRoundTerms(80));
        submitAccepted("home:peak", "p", createShared(BATTERY, 40));
        submitAccepted("home:peak", "p", createFirm("west:plant", 80));
        federation.pause("west", DEADLINE + 60_000);
        federation.runUntil(DEADLINE + 8_000);
        assertThat(deleteBattery(ADMIN, 1).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        federation.execute("east", AGENT, createResponse("east:p", EffectResponse.EFFECT_RESPONSE_DECLINED));
        federation.runFor(5_000);

        assertThat(deleteBattery(ADMIN, 1).getMessage()).isEmpty();

        federation.storeCheckpoints();
        federation.runUntil(DEADLINE + 120_000);
        assertThat(getRound("east", "home:peak").getCommittedKw()).isEqualTo(80);
        assertThat(listEffects("east")).isEmpty();
        assertThat(federation.getOrganizations())
                .allMatch(each -> each.listInvalidMessageReasons().isEmpty());
    }

    @Test
    void keepsADeclinedGrantConsumedThroughADeletion() {
        putResources(80, "west:plant");
        openRound("home:peak", createRoundTerms(80));
        submitAccepted("home:peak", "p", createShared(BATTERY, 30));
        submitAccepted("home:peak", "p", createFirm("west:plant", 80));
        federation.pause("west", DEADLINE + 60_000);
        federation.runUntil(DEADLINE + 500);
        federation.isolate("home", DEADLINE + 5_000);
        federation.execute("east", AGENT, createResponse("east:p", EffectResponse.EFFECT_RESPONSE_DECLINED));

        assertThat(deleteBattery(ADMIN, 1).getMessage()).isEmpty();

        federation.storeCheckpoints();
        federation.runUntil(DEADLINE + 120_000);
        putBatteryAtVersion(2);
        assertThat(tryCommit(createWindow(1, 2), 11).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        commitPower(createWindow(1, 2), 10);
    }

    private ApiError deleteBattery(Caller caller, long version) {
        return getRefusal(federation.execute(
                "east",
                caller,
                Command.newBuilder()
                        .setDeleteResource(DeleteResourceRequest.newBuilder()
                                .setName("battery")
                                .setIfVersion(version))
                        .build()));
    }

    private ApiError putBatteryAtVersion(long version) {
        Command.Builder put = createPut(BATTERY, createBudgetedTerms()).toBuilder();
        put.getPutResourceBuilder().setIfVersion(version);
        return getRefusal(federation.execute("east", ADMIN, put.build()));
    }

    private static ResourceTerms.Builder createBudgetedTerms() {
        return createTerms(
                EnergyBudget.newBuilder().setPeriod(createWindow(0, 24)).setEnergyKwh(50));
    }
}
